//! Loss detection by the order of transmission, as in RACK (RFC 8985) but with no reordering window.
//!
//! Every transmission has a serial, and every acknowledgement echoes the latest to arrive. A path
//! keeps frames in order, so a segment is lost if it is still missing when a later transmission has
//! arrived. This one rule finds first losses, lost repairs and, given a probe, lost tails. No timer
//! ever declares a loss, so a peer that is merely descheduled is sent nothing twice.
//!
//! The two kinds of [`Recovery`] differ only in what follows: selective repeat sends that segment
//! again, and go-back-N sends everything from there on, since its receiver has kept none of it.

use std::collections::VecDeque;

use graywire_wire::Time;

use crate::ack::Ack;
use crate::outbox::SegmentRef;
use crate::{Queue, Recovery};

/// Serials are 16 bits on the wire, so fewer than that many may await an echo.
const MAX_TRANSMISSIONS: usize = 1 << 15;

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// Last sent with this serial.
    Flying(u64),
    /// Waiting to be sent.
    Due,
    /// The receiver has it, but lacks an earlier one.
    Held,
}

struct SentSegment {
    cut: SegmentRef,
    /// What it counts for against the window.
    weight_bytes: u32,
    state: State,
    was_lost: bool,
}

struct Transmission {
    place: u64,
    at: Time,
    departs: Time,
    ends_train: bool,
}

/// What one acknowledgement revealed.
#[derive(Default)]
pub(crate) struct AckSummary {
    /// How many messages are now delivered.
    pub delivered: usize,
    /// When the echoed frame was sent, unless this echo is old.
    pub echoed: Option<Time>,
    /// When it left the NIC.
    pub departed: Time,
    /// Segments found missing. Go-back-N learns of one for each rewind.
    pub lost: u32,
    pub lost_bytes: usize,
    /// How many of them were sent just after another of them.
    pub lost_in_runs: u32,
    /// Transmissions whose fate is now known, the lost ones included.
    pub retired: u32,
    /// The runs of several losses, and the losses that only followed from the first of a train.
    pub long_runs: u32,
    pub lost_with_trains: u32,
    /// Whether the echoed frame was the last of a train.
    pub ends_train: bool,
    /// Segments that were taken for lost, and have arrived before their repair could.
    pub late: u32,
}

/// A sender's record of one stream. A segment's *place* counts from the start of the stream.
#[derive(Default)]
pub(crate) struct Scoreboard {
    entries: VecDeque<SentSegment>,
    first_place: u64,
    log: VecDeque<Transmission>,
    first_serial: u64,
    /// Places to send again. Some may have been acknowledged since, but never the first.
    repairs: VecDeque<u64>,
    flying_bytes: usize,
    /// How often the oldest unacknowledged segment has been lost.
    setbacks: u32,
    /// The serial that follows the last train.
    trains_end: u64,
}

impl Scoreboard {
    /// The weight of what is presumed to be in the network.
    pub fn flying_bytes(&self) -> usize {
        self.flying_bytes
    }

    /// How often the oldest unacknowledged segment has been lost, though later frames arrived to say so.
    pub fn setbacks(&self) -> u32 {
        self.setbacks
    }

    /// Whether that segment is the first of its message.
    pub fn awaits_opening(&self) -> bool {
        self.entries.front().is_some_and(|entry| entry.cut.offset == 0)
    }

    /// The place of the oldest unacknowledged segment, and that of the next new one.
    pub fn places(&self) -> (u64, u64) {
        (self.first_place, self.first_place + self.entries.len() as u64)
    }

    /// The next segment to send again.
    pub fn repair(&self) -> Option<u64> {
        self.repairs.front().copied()
    }

    /// The segment whose fate would tell the most: the last that is flying.
    pub fn tail(&self) -> Option<u64> {
        let is_flying = |entry: &SentSegment| matches!(entry.state, State::Flying(_));
        Some(self.first_place + self.entries.iter().rposition(is_flying)? as u64)
    }

    /// Adds a segment, to be transmitted at once, and returns its place.
    pub fn push(&mut self, cut: SegmentRef, weight_bytes: usize) -> u64 {
        self.entries.push_back(SentSegment {
            cut,
            weight_bytes: weight_bytes as u32,
            state: State::Due,
            was_lost: false,
        });
        self.places().1 - 1
    }

    /// Records a transmission of the segment at `place`, and returns its cut and serial.
    pub fn transmit(&mut self, now: Time, departs: Time, place: u64) -> (SegmentRef, u16) {
        let serial = self.first_serial + self.log.len() as u64;
        self.log.push_back(Transmission { place, at: now, departs, ends_train: false });
        let index = (place - self.first_place) as usize;
        self.set_state(index, State::Flying(serial));
        self.prune_repairs();
        (self.entries[index].cut, serial as u16)
    }

    /// Learns that the transmissions so far end in a train.
    pub fn end_train(&mut self) {
        self.trains_end = self.first_serial + self.log.len() as u64;
        self.log.back_mut().into_iter().for_each(|it| it.ends_train = true);
    }

    /// The serial of the latest transmission.
    pub fn latest_serial(&self) -> u16 {
        ((self.first_serial + self.log.len() as u64) as u16).wrapping_sub(1)
    }

    /// Whether a segment that must be sent again is larger than this.
    pub fn is_repair_over(&self, bytes: usize) -> bool {
        let entry = |place: u64| &self.entries[(place - self.first_place) as usize];
        self.repair().is_some_and(|place| entry(place).cut.bytes as usize > bytes)
    }

    /// Whether so much has gone unanswered that serials would soon be ambiguous.
    pub fn is_exhausted(&self) -> bool {
        self.log.len() >= MAX_TRANSMISSIONS
    }

    /// Takes an acknowledgement of everything before `expected`, which lies within
    /// [`places`](Self::places).
    pub fn acknowledge(&mut self, expected: u64, ack: &Ack<'_>, recovery: Recovery) -> AckSummary {
        let mut news = AckSummary::default();
        let echoed = usize::from(ack.echo.wrapping_sub(self.first_serial as u16));
        let echoed_end = self.first_serial + self.log.get(echoed).map_or(0, |_| echoed as u64 + 1);
        while self.first_place < expected {
            news.late += self.hold(0, echoed_end);
            news.delivered += self.entries.take_next().map_or(0, |entry| entry.cut.last.into());
            (self.first_place, self.setbacks) = (self.first_place + 1, 0);
        }
        let count = self.entries.len();
        for index in ack.held_offsets().take_while(|&index| index < count) {
            news.late += self.hold(index, echoed_end);
        }
        if let Some(transmission) = self.log.get(echoed) {
            (news.echoed, news.departed) = (Some(transmission.at), transmission.departs);
            news.ends_train = transmission.ends_train;
            let mut run = 0;
            for _ in 0..=echoed {
                let lost_bytes = self.retire_transmission(recovery);
                let is_in_train = self.first_serial <= self.trains_end;
                run = if lost_bytes.is_some() { run + 1 } else { 0 };
                news.lost_in_runs += u32::from(run > 1);
                news.lost_with_trains += u32::from(run > 1 && is_in_train);
                news.long_runs += u32::from(run == 2 && !is_in_train);
                news.retired += 1;
                news.lost += u32::from(lost_bytes.is_some());
                news.lost_bytes += lost_bytes.unwrap_or(0);
            }
        }
        self.prune_repairs();
        news
    }

    /// Notes that the receiver has a segment, and counts it if it was wrongly taken for lost: no
    /// repair was among the serials before `echoed_end` (the Eifel detection of RFC 3522).
    fn hold(&mut self, index: usize, echoed_end: u64) -> u32 {
        let SentSegment { state, was_lost, .. } = self.entries[index];
        self.set_state(index, State::Held);
        let is_unrepaired = match state {
            State::Flying(serial) => serial >= echoed_end,
            State::Due => true,
            State::Held => false,
        };
        u32::from(was_lost && is_unrepaired)
    }

    /// Forgets the oldest transmission, which has had its chance, and returns its payload's size if it was lost.
    fn retire_transmission(&mut self, recovery: Recovery) -> Option<usize> {
        let Transmission { place, .. } = self.log.take_next()?;
        let flying = State::Flying(self.first_serial);
        self.first_serial += 1;
        if self.state_at(place) != Some(flying) {
            return None;
        }
        let (first, end) = self.places();
        self.setbacks = self.setbacks.saturating_add(u32::from(place == first));
        let again = match recovery {
            Recovery::Selective => place..place + 1,
            Recovery::GoBackN => {
                self.repairs.clear();
                first..end
            }
        };
        for place in again {
            self.set_state((place - first) as usize, State::Due);
            self.repairs.push_back(place);
        }
        let entry = &mut self.entries[(place - first) as usize];
        entry.was_lost = true;
        Some(entry.cut.bytes as usize)
    }

    fn prune_repairs(&mut self) {
        while self.repair().is_some_and(|place| self.state_at(place) != Some(State::Due)) {
            self.repairs.pop_front();
        }
    }

    fn state_at(&self, place: u64) -> Option<State> {
        let index = place.checked_sub(self.first_place)?;
        Some(self.entries.get(index as usize)?.state)
    }

    fn set_state(&mut self, index: usize, state: State) {
        let entry = &mut self.entries[index];
        if matches!(entry.state, State::Flying(_)) {
            self.flying_bytes -= entry.weight_bytes as usize;
        }
        if matches!(state, State::Flying(_)) {
            self.flying_bytes += entry.weight_bytes as usize;
        }
        entry.state = state;
    }
}
