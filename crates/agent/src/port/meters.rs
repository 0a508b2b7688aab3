//! The two counts of the direction in which a port sends, and one round of reading them.
//!
//! Probes keep their order with the query, are counted exactly, and condemn by themselves. Traffic is counted
//! by colour, or failing that by the two interfaces. While one core of the receiver falls behind, its frames
//! are missing just as if they were lost, and interfaces differ in what they call a frame. So a loss of traffic
//! condemns at once only if probes are being lost too. Otherwise it must outlast any backlog. It then condemns
//! if it was counted by colours, and if not, the counters are taken to be wrong.

use graywire_detect::Score;
use serde::Serialize;

use super::config::PortConfig;
use super::device::Sent;
use crate::Counts;
use crate::meter::{Change, Meter, Reading, sample};

/// Each lost probe is remembered for so many probes, and up to six are.
const PROBES_PER_LOSS: u16 = 3072;
const MOST_REMEMBERED: u16 = 6 * PROBES_PER_LOSS;
/// More than three bear out a loss of traffic.
const CORROBORATION: u16 = 3 * PROBES_PER_LOSS;
/// So many rounds in which traffic is lost, with no missing frame arriving, outlast a backlog. Every eighth
/// round takes one away.
const PERSISTENT_ROUNDS: u8 = 80;
const LONGEST_GAP_ROUNDS: u8 = 3;

/// A link that is known to lose more than this is taken out, since too few probes can be sent to see
/// it go on to 0.5% in time. It returns below three quarters of it.
const CREPT_PPM: u32 = 2000;

/// One loss among more frames of traffic than this is a twentieth of a fault, and no reason for probes.
const FRAMES_PER_DOUBT: u64 = 4000;

/// Whether so many frames are too large a share of that round's traffic to be a healthy link's loss.
pub fn is_much(frames: u32, round: &Round) -> bool {
    u64::from(frames) * FRAMES_PER_DOUBT > round.traffic.frames.into()
}

/// What a verdict rests on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Evidence {
    /// The agent's own probes.
    #[default]
    Probes,
    /// Traffic, counted by colour.
    Colours,
    /// Traffic, counted by the two interfaces.
    Counters,
    /// The NIC's counts of corrupt frames.
    NicErrors,
    /// Queries go unanswered, though the neighbour is running.
    Silence,
    /// There is no carrier.
    Carrier,
    /// The agent at the other end says so.
    Neighbour,
    /// Another system says so.
    Submitted,
    /// A switch's count of corrupt frames, by gNMI.
    SwitchErrors,
    /// The difference between a switch's count of frames, by gNMI, and the other end's.
    SwitchCounters,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Meters {
    probe_score: Score,
    traffic_score: Score,
    traffic: Meter,
    /// The probes that have been sent, less those that are accounted for as lost.
    probes_due: u32,
    round_probes: u16,
    probe_losses: u16,
    /// The counts of each colour sent, or the interface's and 0, as they were just before this round's query.
    sent_before: [u32; 2],
    /// The difference between the two ends' counts of each colour, when it was last read at rest.
    colour_deficits: [u32; 2],
    /// Digests of the counts of discards at both ends, and of buffers that were not counted.
    discards: u16,
    uncounted: u8,
    /// A bit for each colour that has been read at rest.
    colours_read: u8,
    lossy_rounds: u8,
    /// Rounds since traffic was last lost. Behind a queue a colour is read only every few, so a short gap is no lull.
    clean_rounds: u8,
    /// How this round's traffic is counted and how the last round's was, by whether that is by colour.
    by_colour: bool,
    was_by_colour: Option<bool>,
    /// Whether the interfaces' counters have shown a loss that the probes refuted.
    pub counters_disagree: bool,
}

/// What a round showed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Round {
    pub probes: Change,
    pub traffic: Change,
    /// The coloured frames that were sent before the query, and have not arrived. A loss shows here
    /// two rounds before it does in `traffic`, but so does a frame that the query overtook.
    pub glance: Change,
    pub by_colour: bool,
    pub is_excused: bool,
    /// By how much the two counts of probes differ, even if that is excused.
    pub missing_probes: u32,
    /// Whether it took the link out of service.
    pub has_condemned: bool,
    /// Which colours had no frame sent during the round.
    pub at_rest: [bool; 2],
}

impl Meters {
    pub fn begin(&mut self, probes: u32, sent: &Sent, is_colouring: bool) {
        (self.probes_due, self.round_probes) =
            (self.probes_due.wrapping_add(probes), probes as u16);
        let colours = sent.colours.filter(|_| is_colouring);
        (self.by_colour, self.sent_before) =
            (colours.is_some(), colours.unwrap_or([sent.frames, 0]));
    }

    pub fn end(&mut self, received: &Counts, sent: &Sent, has_rested: bool) -> Round {
        let (discards, by_colour) =
            (received.discards.wrapping_add(sent.discards) as u16, self.by_colour);
        let is_excused =
            self.was_by_colour.replace(by_colour) != Some(by_colour) || self.discards != discards;
        self.discards = discards;
        let mut round = Round { by_colour, is_excused, ..Round::default() };
        let missing = std::mem::replace(&mut self.probes_due, received.probes)
            .wrapping_sub(received.probes) as i32;
        round.missing_probes = missing.unsigned_abs();
        if !is_excused {
            let (lost, late) = (missing.max(0) as u32, missing.min(0).unsigned_abs());
            round.probes = Change { frames: self.round_probes.into(), lost, late };
        }
        if by_colour {
            self.read_colours(received, sent, &mut round);
            if has_rested {
                self.traffic.repeat();
            }
        } else if !self.counters_disagree {
            let (sent_before, received, sent_after) =
                (self.sent_before[0], received.frames, sent.frames);
            round.traffic =
                self.traffic.add(Reading { sent_before, received, sent_after, is_excused });
        }
        for (score, change) in
            [(&mut self.probe_score, round.probes), (&mut self.traffic_score, round.traffic)]
        {
            if change.late > 0 {
                *score = Score::default();
            }
            score.add(sample(change.frames, change.lost));
        }
        round
    }

    fn read_colours(&mut self, received: &Counts, sent: &Sent, round: &mut Round) {
        let uncounted = received.uncounted as u8;
        if std::mem::replace(&mut self.uncounted, uncounted) != uncounted || round.is_excused {
            // What is excused may be of either colour, so both must be read again.
            self.colours_read = 0;
        }
        let Some((sent, received)) = sent.colours.zip(received.colours) else { return };
        let is_excused = self.colours_read != 0b11;
        if !is_excused {
            let [sent, received] = [self.sent_before, received].map(|[a, b]| a.wrapping_add(b));
            round.glance = self.traffic.glance(sent, received);
        }
        for colour in 0..2 {
            round.at_rest[colour] = sent[colour] == self.sent_before[colour];
            if round.at_rest[colour] {
                self.colour_deficits[colour] = sent[colour].wrapping_sub(received[colour]);
                self.colours_read |= 1 << colour;
            }
        }
        if self.colours_read == 0b11 && round.at_rest.contains(&true) {
            let [sent, deficit] = [sent, self.colour_deficits].map(|[a, b]| a.wrapping_add(b));
            let received = sent.wrapping_sub(deficit);
            round.traffic = self.traffic.add(Reading {
                sent_before: sent,
                received,
                sent_after: sent,
                is_excused,
            });
        }
    }

    /// Ends round number `number`. On a verdict, gives the share lost in millionths.
    pub fn examine(
        &mut self,
        number: u32,
        round: &Round,
        config: &PortConfig,
    ) -> Option<(Evidence, u32)> {
        let Round { probes, traffic, .. } = round;
        let remembered = self.probe_losses.saturating_sub(probes.frames as u16);
        self.probe_losses = match probes.late {
            0 => (remembered + probes.lost.min(2) as u16 * PROBES_PER_LOSS).min(MOST_REMEMBERED),
            _ => 0,
        };
        let is_borne_out = self.probe_losses > CORROBORATION || config.probes_per_s == 0;
        let spanned = self.clean_rounds + 1;
        self.clean_rounds = if traffic.lost == 0 { spanned.min(LONGEST_GAP_ROUNDS) } else { 0 };
        let rounds = self.lossy_rounds.saturating_add(if traffic.lost > 0 { spanned } else { 0 });
        self.lossy_rounds = match traffic.late > 0 || is_borne_out {
            true => 0,
            false => {
                rounds.min(2 * PERSISTENT_ROUNDS).saturating_sub(number.is_multiple_of(8).into())
            }
        };
        let persists = self.lossy_rounds >= PERSISTENT_ROUNDS;
        let by_probes = self.probe_score.tick(number, PortConfig::PROBE_THRESHOLD);
        let by_probes = by_probes.or(self.probe_score.mild_loss_ppm().filter(|&it| it > CREPT_PPM));
        let by_traffic =
            self.traffic_score.tick(number, config.tuning.threshold).and_then(|loss_ppm| {
                if round.by_colour {
                    return (is_borne_out || persists).then_some((Evidence::Colours, loss_ppm));
                }
                self.counters_disagree |= persists;
                is_borne_out.then_some((Evidence::Counters, loss_ppm))
            });
        // Traffic is of the size that matters, and there is more of it.
        by_traffic.or(by_probes.map(|loss_ppm| (Evidence::Probes, loss_ppm)))
    }

    /// Lets probes settle a case against traffic that has left the link.
    pub fn pool(&mut self, round: &Round) {
        let shortfall = round.probes.frames.saturating_sub(round.traffic.frames);
        self.traffic_score.add(sample(shortfall, 0));
    }

    /// Whether enough probes are lost, and a verdict only waits for any that are late.
    pub fn is_settling(&self, config: &PortConfig) -> bool {
        // A case at the threshold may sink below it, and only suspicion would bring the probes back.
        self.probe_score.height() + u32::from(config.suspects_all())
            > PortConfig::PROBE_THRESHOLD.into()
    }

    /// How far the case that rests on probes has grown.
    pub fn height(&self) -> u32 {
        self.probe_score.height()
    }

    /// Whether a round has ended since it began, or since the last excuse.
    pub fn has_baseline(&self) -> bool {
        self.was_by_colour.is_some()
    }

    /// Leaves the open round out, since what it loses is already explained.
    pub fn excuse(&mut self) {
        self.was_by_colour = None;
    }

    /// What it says against its siblings. One short outage, which may strike them all, says nothing.
    pub fn suspicion(&self) -> u32 {
        let height = if self.probe_losses > CORROBORATION { self.probe_score.height() } else { 0 };
        height.saturating_sub(1).min(PortConfig::MOST_SUSPICION)
    }

    /// Whether the open round counts traffic by the interfaces' counters.
    pub fn wants_frames(&self) -> bool {
        !self.by_colour
    }

    /// Whether that round leaves a loss to be looked into. A fast link loses a frame in most.
    pub fn has_doubt(&self, round: &Round) -> bool {
        round.probes.lost > 0
            || is_much(round.traffic.lost.saturating_add(self.traffic.missing()), round)
    }

    /// Whether no loss is waiting to be explained.
    pub fn is_clear(&self) -> bool {
        let has_crept = self.probe_score.mild_loss_ppm() > Some(CREPT_PPM / 4 * 3);
        self.probe_score.is_clear() && self.traffic_score.is_clear() && !has_crept
    }
}
