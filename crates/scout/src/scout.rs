//! Works in rounds: each weighs what has come back, and queues the next probes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use graywire_detect::Finding;
use graywire_plan::Layout;
use graywire_transport::{Config, Endpoint};
use graywire_wire::{Direction, Frame, Rank, Symptom, Time, Verdict};

use crate::cadence::{Cadence, Pace};
use crate::court::Court;
use crate::hail::{HAIL_BYTES, Hail};
use crate::panel;
use crate::signal::{Echo, Probe, Signal, Size};
use crate::silence::Silence;
use crate::witness::{Fate, Witness};

/// Full-size probes cost real bandwidth, so traffic must lose two frames this close to call for them.
const SECOND_LOSS_WITHIN: Duration = Duration::from_millis(50);
/// Bounds the queues of answers, whatever is replayed at this NIC.
const MOST_QUEUED: usize = 4096;

/// One NIC's detector, for fabrics whose switches say nothing.
pub struct Scout {
    config: Config,
    layout: Arc<Layout>,
    cadence: Cadence,
    witnesses: Vec<Witness>,
    court: Court,
    silence: Silence,
    round_at: Time,
    beat_at: Time,
    /// Rotates the witness of a heartbeat, and the route of a hail.
    turn: usize,
    /// The transport's count of frames, now and at the last round.
    traffic: [u64; 2],
    traffic_lost_at: Option<Time>,
    /// How many probes each asker has had echoed.
    heard: BTreeMap<Rank, u16>,
    /// For each size, the witnesses still to be probed in this round.
    probes: [VecDeque<usize>; 2],
    answers: VecDeque<(Rank, Signal)>,
    local: VecDeque<(Rank, [u8; HAIL_BYTES])>,
}

impl Scout {
    /// `cross_rail` says whether NICs at different places in their servers can reach each other.
    pub fn new(config: Config, layout: Arc<Layout>, cross_rail: bool, now: Time) -> Self {
        let cadence = Cadence::new(&config, &layout);
        let witnesses = panel::witnesses(&layout, config.rank, cross_rail);
        Self {
            round_at: if witnesses.is_empty() { Time::NEVER } else { now },
            court: Court::new(&config, cadence.tuning, now),
            config,
            layout,
            cadence,
            witnesses,
            silence: Silence::default(),
            beat_at: now,
            turn: 0,
            traffic: [0; 2],
            traffic_lost_at: None,
            heard: BTreeMap::new(),
            probes: Default::default(),
            answers: VecDeque::new(),
            local: VecDeque::new(),
        }
    }

    /// Takes what the transport has seen since the last call.
    pub fn observe(&mut self, now: Time, transport: &mut Endpoint) {
        self.traffic[0] = transport.counters().frames_sent;
        while let Some((peer, lost)) = transport.poll_loss() {
            let earlier = self.traffic_lost_at.replace(now);
            self.suspect(now, Size::Small, peer);
            if lost > 1 || earlier.is_some_and(|at| now - at < SECOND_LOSS_WITHIN) {
                self.suspect(now, Size::Full, peer);
            }
        }
    }

    /// Learns that a NIC is, or is no longer, known to be sick or gone, and so no use as a witness.
    pub fn set_excluded(&mut self, nic: Rank, excluded: bool) {
        if let Some(witness) = self.witnesses.iter_mut().find(|it| it.rank == nic) {
            witness.excluded = excluded;
        }
    }

    /// Takes the PHY's word that the carrier is down. Only probes can bring the link back.
    pub fn handle_carrier_loss(&mut self) {
        self.court.convict(Finding::dead(Symptom::NoCarrier, Direction::Both));
    }

    /// Learns that frames reached this host and found no room, which is no fault of the link's.
    pub fn handle_overflow(&mut self) {
        self.witnesses.iter_mut().for_each(Witness::excuse);
    }

    /// Takes a `Scout` frame.
    pub fn handle_frame(&mut self, now: Time, frame: &Frame<'_>) {
        if frame.destination != self.config.rank || self.answers.len() >= MOST_QUEUED {
            return;
        }
        match Signal::parse(&self.config.key, frame) {
            Some(Signal::Probe(probe)) => {
                let heard = self.heard.entry(frame.source).or_default();
                *heard = heard.wrapping_add(1);
                let echo = Echo { probe, heard: *heard, marked: frame.congested };
                self.answers.push_back((frame.source, Signal::Echo(echo)));
            }
            Some(Signal::Echo(echo)) if echo.probe.incarnation == self.config.incarnation => {
                let witness = self.witnesses.iter_mut().find(|it| it.rank == frame.source);
                if let Some(took) = witness.and_then(|it| it.hear(now, &echo, frame.congested)) {
                    self.silence.handle_echo(now, took);
                    self.court.credit(now);
                }
            }
            Some(Signal::Hail(hail)) => self.handle_local(now, hail),
            _ => {}
        }
    }

    /// Takes what another scout of this server gave out by [`poll_local`](Self::poll_local).
    pub fn handle_local(&mut self, now: Time, hail: [u8; HAIL_BYTES]) {
        let mut hail = Hail::from_bytes(hail);
        hail.answered |= hail.witness == self.config.rank;
        if hail.asker != self.config.rank {
            self.forward(hail);
        } else if hail.incarnation == self.config.incarnation
            && self.silence.handle_answer(now, &hail, &self.cadence)
        {
            self.court.convict(Finding::dead(Symptom::Silent, Direction::Both));
        }
    }

    /// Writes the next frame and returns its destination and length. Full-size probes are made only
    /// if the link is `spare`.
    pub fn poll_frame(&mut self, now: Time, spare: bool, out: &mut [u8]) -> Option<(Rank, usize)> {
        if now >= self.next_round() {
            self.silence.stalls.note(now, now - self.next_round());
            self.round_at = now + self.run_round(now);
        }
        let (to, signal) = self.answers.pop_front().or_else(|| self.next_probe(now, spare))?;
        let padded = match signal {
            Signal::Probe(probe) | Signal::Echo(Echo { probe, .. }) => probe.size == Size::Full,
            Signal::Hail(_) => false,
        };
        let least_bytes = if padded { self.cadence.full_bytes } else { 0 };
        Some((to, signal.write(&self.config.key, self.config.rank, to, least_bytes, out)))
    }

    /// The next thing to pass to another scout of this server. Call it after `poll_frame` too.
    pub fn poll_local(&mut self) -> Option<(Rank, [u8; HAIL_BYTES])> {
        self.local.pop_front()
    }

    /// The next verdict.
    pub fn poll_verdict(&mut self) -> Option<Verdict> {
        self.court.poll_verdict()
    }

    /// When `poll_frame` next has something to do, if the link stays `spare` or not.
    pub fn next_wake(&self, spare: bool) -> Time {
        let [small, full] = &self.probes;
        if self.answers.is_empty() && small.is_empty() && (full.is_empty() || !spare) {
            self.next_round()
        } else {
            Time::ZERO
        }
    }

    fn next_round(&self) -> Time {
        match self.silence.rounds() {
            0 => self.round_at.min(self.silence.alarm_at(&self.cadence)),
            _ => self.round_at,
        }
    }

    /// Returns the time until the next.
    fn run_round(&mut self, now: Time) -> Duration {
        self.probes.iter_mut().for_each(VecDeque::clear);
        self.weigh(now);
        if now >= self.silence.alarm_at(&self.cadence) {
            self.ask_everybody(now);
            return self.silence.count_round(&self.cadence);
        }
        if now >= self.beat_at {
            // Each witness in turn, so that one who was mute is heard when it is back.
            self.turn += 1;
            self.probes[Size::Small as usize].push_back(self.turn % self.witnesses.len());
            self.beat_at = now + self.cadence.heartbeat;
        }
        let Some(pace) = self.choose_pace() else {
            return self.beat_at - now;
        };
        let mut jury = self.court.jurors();
        if jury.is_empty() {
            jury = self.jury(now);
        }
        jury.retain(|&index| self.witnesses[index].unanswered() < self.cadence.most_unanswered);
        // A batch for a witness that is behind would prove nothing, and add to what holds it up.
        let behind =
            jury.extract_if(.., |&mut index| self.witnesses[index].is_behind(now, &self.cadence));
        self.probes[Size::Small as usize].extend(behind);
        // Every full-size probe brings a small one with it.
        for step in 0..pace.small.max(pace.full) {
            let size = if step < pace.full { Size::Full } else { Size::Small };
            self.probes[size as usize].extend(&jury);
        }
        pace.interval
    }

    fn choose_pace(&mut self) -> Option<Pace> {
        let traffic_frames = self.traffic[0] - self.traffic[1];
        self.traffic[1] = self.traffic[0];
        if self.court.is_urgent() {
            let Pace { interval, small, full } =
                if self.court.has_lead() { self.cadence.pursuit } else { self.cadence.trial };
            let tried = |size, count| if self.court.is_trying(size) { count } else { 0 };
            Some(Pace { interval, small: tried(Size::Small, small), full: tried(Size::Full, full) })
        } else if self.court.is_fit() && self.court.jurors().is_empty() {
            self.cadence.patrol.filter(|pace| traffic_frames < (pace.small * panel::JURY) as u64)
        } else {
            Some(self.cadence.probation)
        }
    }

    /// Gives the court the fate of every probe that has one.
    fn weigh(&mut self, now: Time) {
        for index in 0..self.witnesses.len() {
            while let Some((size, fate)) = self.witnesses[index].settle(now, &self.cadence) {
                self.court.hear(index, size, fate);
                if matches!(fate, Fate::Lost { .. }) {
                    self.suspect(now, size, self.witnesses[index].rank);
                }
            }
        }
        // A juror that has been found sick since the trial opened would not be chosen now.
        let is_fit = self.court.is_fit();
        self.court.deliberate(now, |index| {
            let juror = &self.witnesses[index];
            juror.is_mute(now, &self.cadence) || (juror.excluded && is_fit)
        });
        for size in self.court.unproven() {
            self.open_trial(now, size, None);
        }
    }

    fn suspect(&mut self, now: Time, size: Size, accuser: Rank) {
        let known_sick = self.witnesses.iter().any(|it| it.rank == accuser && it.excluded);
        if !(known_sick && self.court.is_fit()) && self.court.would_hear(now, size, accuser) {
            self.open_trial(now, size, Some(accuser));
        }
    }

    fn open_trial(&mut self, now: Time, size: Size, accuser: Option<Rank>) {
        let jury = self.jury(now);
        // One juror cannot say which end is at fault, so it must do only where there is no other.
        let available = self.witnesses.iter().filter(|it| !it.excluded).count();
        if jury.len() >= available.clamp(1, 2) || !self.court.is_fit() && !jury.is_empty() {
            self.court.open(size, accuser, &jury);
            self.round_at = self.round_at.min(now + self.cadence.trial.interval);
        }
    }

    fn jury(&self, now: Time) -> Vec<usize> {
        panel::jury(now, &self.cadence, &self.witnesses, !self.court.is_fit())
    }

    fn ask_everybody(&mut self, now: Time) {
        self.probes[Size::Small as usize].extend(0..self.witnesses.len());
        self.turn += 1;
        let (asker, incarnation) = (self.config.rank, self.config.incarnation);
        let fit = self.witnesses.iter().filter(|it| !it.excluded);
        let hailed: Vec<_> = fit.map(|it| it.rank).take(panel::JURY).collect();
        for (witness, attempt) in hailed.into_iter().zip(self.turn..) {
            if let Some(place) = Hail::place_for(&self.layout, asker, witness, attempt) {
                self.forward(Hail {
                    asker,
                    witness,
                    place,
                    answered: false,
                    incarnation,
                    sent: now,
                });
            }
        }
    }

    fn forward(&mut self, hail: Hail) {
        let Some(to) = hail.next_hop(&self.layout, self.config.rank) else {
            return;
        };
        if self.layout.server_of(to) != self.layout.server_of(self.config.rank) {
            self.answers.push_back((to, Signal::Hail(hail.to_bytes())));
        } else if self.local.len() < MOST_QUEUED {
            self.local.push_back((to, hail.to_bytes()));
        }
    }

    fn next_probe(&mut self, now: Time, spare: bool) -> Option<(Rank, Signal)> {
        let [small, full] = &mut self.probes;
        let (index, size) = match small.pop_front() {
            Some(index) => (index, Size::Small),
            None if spare => (full.pop_front()?, Size::Full),
            None => return None,
        };
        // If every full-size probe is lost, only the answer to a small one behind it can show that.
        small.extend((size == Size::Full).then_some(index));
        let witness = &mut self.witnesses[index];
        let number = witness.send(now, size);
        self.silence.handle_probe(now);
        Some((
            witness.rank,
            Signal::Probe(Probe { incarnation: self.config.incarnation, number, size }),
        ))
    }
}
