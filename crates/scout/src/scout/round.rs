//! Works in rounds: each weighs what has come back, and queues the next probes.

use std::collections::VecDeque;
use std::iter::repeat_n;
use std::time::Duration;

use graywire_wire::{Direction, Rank, Time};

use super::Scout;
use crate::cadence::Pace;
use crate::court::Complaint;
use crate::hail::Hail;
use crate::panel;
use crate::signal::{Probe, Purpose, Signal, Size};
use crate::silence::Scope;
use crate::trial::Trial;
use crate::watch::Duty;
use crate::witness::{Fate, Vantage, Witness};

/// After a round in which every juror owed too many answers.
const LEAST_WAIT: Duration = Duration::from_micros(100);

/// A probe that is still to be sent in this round.
#[derive(Clone, Copy)]
pub(super) struct Order {
    witness: usize,
    purpose: Purpose,
    focus: Direction,
    path: u8,
}

impl Order {
    fn new(witness: usize, purpose: Purpose) -> Self {
        Self { witness, purpose, focus: Direction::Both, path: 0 }
    }
}

impl Scout {
    pub(super) fn next_round(&self) -> Time {
        let cadence = &self.cadence;
        let alarms =
            self.silences.iter().map(|it| it.next_round(cadence).min(it.next_knock(cadence)));
        alarms.fold(self.round_at, Time::min)
    }

    /// Whether nobody has answered for so long that rounds send nothing, until somebody does.
    pub(super) fn is_alarmed(&self, now: Time) -> bool {
        now >= self.silences[Scope::Everybody as usize].alarm_at(&self.cadence)
    }

    pub(super) fn run_timers(&mut self, now: Time) {
        let stall = now - self.next_round();
        if now >= self.round_at {
            // A late round does not put off the next, or a busy machine would thin the evidence.
            let due = self.round_at;
            let interval = self.run_round(now);
            self.round_at = (due + interval).max(now + interval / 4);
        }
        for index in 0..self.silences.len() {
            self.silences[index].stalls.note(now, stall);
            if now >= self.silences[index].next_round(&self.cadence) {
                let round = self.silences[index].count_round(now, &self.cadence);
                self.ask_everybody(now, self.silences[index].scope, round);
            }
            if now >= self.silences[index].next_knock(&self.cadence) {
                let round = self.silences[index].count_knock(now, &self.cadence);
                self.knock(self.silences[index].scope, round);
            }
        }
    }

    /// Returns the time until the next.
    fn run_round(&mut self, now: Time) -> Duration {
        self.probes.iter_mut().for_each(VecDeque::clear);
        self.weigh(now);
        self.traffic.want_quiet(now, self.court.awaits_quiet());
        let Duty { pace, purpose, is_done } = self.watch.begin_round(now, &self.cadence);
        if self.is_alarmed(now) {
            return self.cadence.patrol.interval;
        }
        if now >= self.beat_at {
            // Each witness in turn, so that one who was mute is heard when it is back.
            self.turn = (self.turn + 1) % self.witnesses.len();
            self.probes[Size::Small as usize].push_back(Order::new(self.turn, purpose));
            self.beat_at = now + self.cadence.patrol.interval;
        }
        if self.court.is_sitting() {
            self.examine(now, self.pace_of_trials(now))
        } else if !self.court.is_fit() {
            self.patrol(now, self.cadence.probation, Purpose::Evidence)
        } else if is_done {
            pace.interval
        } else {
            self.patrol(now, pace, purpose)
        }
    }

    fn pace_of_trials(&self, now: Time) -> Pace {
        let Self { court, cadence, .. } = self;
        let is_idle = !court.is_urgent() && now >= self.traffic.hushed_until();
        let can_sweep = court.trial(Size::Small).is_some() && !court.is_cramped();
        match cadence.unmarked {
            Some(unmarked) if is_idle && court.is_fit() => unmarked.blinded,
            _ if is_idle => cadence.probation,
            Some(unmarked) if can_sweep => unmarked.sweep,
            Some(unmarked) if court.awaits_quiet() => unmarked.confirmation,
            _ if court.has_lead() => cadence.pursuit,
            _ => cadence.trial,
        }
    }

    /// Queues a round of probes for the open trials, and returns its length.
    fn examine(&mut self, now: Time, pace: Pace) -> Duration {
        let is_ready = |index: usize| self.witnesses[index].is_ready(now, &self.cadence);
        let mut counts = [pace.small, pace.full];
        // A run of losses confirms nothing unless the probe that ends it follows closely.
        let (purpose, nudge_probes) = if self.court.awaits_quiet() {
            (Purpose::Confirmation, 4)
        } else {
            (Purpose::Evidence, 1)
        };
        // Small probes confirm soonest, and full-size ones beside them might fill a queue.
        let is_small_enough = self.court.trial(Size::Small).is_some_and(Trial::awaits_quiet);
        for size in [Size::Full, Size::Small].into_iter().skip(is_small_enough.into()) {
            let Some(trial) = self.court.trial(size) else { continue };
            let order = |witness| Order { focus: trial.focus(), ..Order::new(witness, purpose) };
            let ready = trial.jury().filter(|&index| is_ready(index));
            let owed: usize = ready.map(|index| self.witnesses[index].unanswered()).sum();
            // One juror who waits for a core must not take all the room.
            let has_room = |index: usize| {
                is_ready(index) && self.witnesses[index].unanswered() < pace.most_owed_by_one
            };
            let examinee = trial.examinee(has_room).filter(|_| owed < pace.most_unanswered);
            let is_stuck =
                |&index: &usize| Some(index) != examinee && self.witnesses[index].needs_nudge(now);
            let nudge = |witness| repeat_n(order(witness), nudge_probes);
            self.probes[Size::Small as usize].extend(trial.jury().filter(is_stuck).flat_map(nudge));
            let Some(witness) = examinee else { continue };
            let count = counts[size as usize];
            self.probes[size as usize].extend(repeat_n(order(witness), count));
            // Every full-size probe brings a small one with it.
            counts[Size::Small as usize] -= count;
        }
        let is_waiting = counts[Size::Small as usize] == pace.small;
        if is_waiting { pace.interval.max(LEAST_WAIT) } else { pace.interval }
    }

    /// Queues a round of probes for a link that is not on trial, and returns its length.
    fn patrol(&mut self, now: Time, pace: Pace, purpose: Purpose) -> Duration {
        // Whoever has the heartbeat is woken anyway.
        let mut candidates = [self.turn].into_iter().chain(0..self.witnesses.len());
        let witness = candidates.find(|&index| {
            let witness = &self.witnesses[index];
            self.speaks_for_link(index)
                && witness.is_ready(now, &self.cadence)
                && !(witness.excluded && self.court.is_fit())
        });
        if let Some(witness) = witness {
            for (probes, count) in self.probes.iter_mut().zip([pace.small - pace.full, pace.full]) {
                probes.extend(repeat_n(Order::new(witness, purpose), count));
            }
        }
        pace.interval
    }

    fn speaks_for_link(&self, witness: usize) -> bool {
        witness == 0 || self.witnesses[0].vantage != Vantage::Mirror
    }

    /// Gives the court the fate of every probe that has one.
    fn weigh(&mut self, now: Time) {
        for index in 0..self.witnesses.len() {
            while let Some(probe) = self.witnesses[index].settle(now, &self.cadence) {
                self.court.hear(index, probe);
                let direction = match probe.fate {
                    Fate::Lost { direction, .. } => direction,
                    Fate::Unexplained => probe.focus,
                    Fate::Clean | Fate::Doubtful => continue,
                };
                if self.speaks_for_link(index) {
                    self.follow_up(now, probe.size, index, direction);
                }
            }
        }
        // A juror that has been found sick since the trial opened would not be chosen now.
        let is_fit = self.court.is_fit();
        let has_acquitted = self.court.deliberate(now, &self.cadence, |index| {
            let juror = &self.witnesses[index];
            juror.is_mute(now, &self.cadence) || (juror.excluded && is_fit)
        });
        if has_acquitted && is_fit {
            self.watch.note_acquittal(now, &self.cadence);
        }
        for size in self.court.unproven() {
            self.open_trial(now, size, None);
        }
    }

    /// Acts on a lost probe. The fault is as likely the witness's, so to tell it doubles what a patrol
    /// is worth.
    fn follow_up(&mut self, now: Time, size: Size, witness: usize, direction: Direction) {
        let peer = self.witnesses[witness].rank;
        self.traffic.note_loss(now, peer);
        let was_patrolling = self.court.is_fit() && !self.court.is_sitting();
        self.suspect(now, size, Complaint { peer, direction });
        if was_patrolling && self.court.is_sitting() {
            let warning = Order { focus: direction, ..Order::new(witness, Purpose::Warning) };
            self.probes[Size::Small as usize].push_back(warning);
        }
    }

    pub(super) fn suspect(&mut self, now: Time, size: Size, complaint: Complaint) {
        let known_sick = self.witnesses.iter().any(|it| it.rank == complaint.peer && it.excluded);
        if !(known_sick && self.court.is_fit()) && self.court.admit(now, size, complaint) {
            // What a mirror loses is nobody else's fault, so it is heard however often it speaks.
            self.open_trial(now, size, Some(complaint).filter(|it| it.peer != self.config.rank));
        }
    }

    fn open_trial(&mut self, now: Time, size: Size, complaint: Option<Complaint>) {
        let mut jury = panel::jury(now, &self.cadence, &self.witnesses, !self.court.is_fit());
        // The other end of the loss is the least likely to acquit, and has a trial of its own to run.
        jury.sort_by_key(|&index| {
            complaint.is_some_and(|it| it.peer == self.witnesses[index].rank)
        });
        // Full-size probes fill their datagrams anyway, and a link must be cleared both ways to return.
        let can_focus =
            self.cadence.unmarked.is_some() && size == Size::Small && self.court.is_fit();
        let focus = complaint.filter(|_| can_focus).map_or(Direction::Both, |it| it.direction);
        if !jury.is_empty() {
            self.court.open(size, complaint, Trial::new(&jury, focus, &self.cadence));
            self.round_at = self.round_at.min(now + self.cadence.trial.interval);
        }
    }

    fn ask_everybody(&mut self, now: Time, scope: Scope, round: usize) {
        let (asker, incarnation) = (self.config.rank, self.config.incarnation);
        let asked = || (0..).zip(&self.witnesses).filter(|(_, it)| scope.includes(it.vantage));
        let ask =
            |(witness, _)| Order { path: round as u8, ..Order::new(witness, Purpose::Evidence) };
        self.probes[Size::Small as usize].extend(asked().map(ask));
        let fit = asked().map(|(_, it)| it).filter(|it| !it.excluded && it.rank != asker);
        let hails = fit.zip(round..).filter_map(|(&Witness { rank: witness, .. }, attempt)| {
            let place = Hail::place_for(&self.layout, [asker, witness], scope, attempt)?;
            Some(Hail { asker, witness, place, answered: false, incarnation, sent: now })
        });
        for hail in hails.take(panel::JURY).collect::<Vec<_>>() {
            self.forward(hail);
        }
    }

    fn knock(&mut self, scope: Scope, round: usize) {
        let suits = |it: &Witness| scope.includes(it.vantage) && !it.excluded;
        if let Some(witness) = self.witnesses.iter().position(suits) {
            let knock = Order { path: round as u8, ..Order::new(witness, Purpose::Evidence) };
            self.probes[Size::Small as usize].push_back(knock);
        }
    }

    pub(super) fn next_probe(&mut self, now: Time, spare: bool) -> Option<(Rank, u8, Signal)> {
        let [small, full] = &mut self.probes;
        let (order, size) = match small.pop_front() {
            Some(order) => (order, Size::Small),
            None if spare => (full.pop_front()?, Size::Full),
            None => return None,
        };
        // If every full-size probe is lost, only the answer to a small one behind it can show that.
        small.extend((size == Size::Full).then_some(order));
        let witness = &mut self.witnesses[order.witness];
        let begun = self.silences.iter_mut().filter(|it| it.scope.includes(witness.vantage));
        begun.for_each(|silence| silence.handle_probe(now));
        let Order { purpose, focus, path, .. } = order;
        let is_for_mirror = witness.vantage == Vantage::Mirror;
        let follows = self.speedometer.as_mut().is_some_and(|it| it.note_sent(now, is_for_mirror));
        let number = witness.send(now, size, focus, self.traffic.is_busy(now), follows);
        let probe = Probe { incarnation: self.config.incarnation, number, size, purpose, focus };
        Some((witness.rank, path, Signal::Probe(probe)))
    }
}
