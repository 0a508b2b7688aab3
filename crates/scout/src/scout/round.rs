//! Works in rounds: each weighs what has come back, and queues the next probes.

use std::collections::VecDeque;
use std::iter::repeat_n;
use std::time::Duration;

use graywire_wire::{Rank, Time};

use super::Scout;
use crate::cadence::{Cadence, Pace};
use crate::hail::Hail;
use crate::panel;
use crate::signal::{Probe, Purpose, Signal, Size};
use crate::silence::Scope;
use crate::trial::Trial;
use crate::witness::{Fate, Vantage, Witness};

/// A NIC is at work for this long after its last payload, and then rests.
const AT_WORK_FOR: Duration = Duration::from_millis(100);

/// A probe that is still to be sent in this round.
#[derive(Clone, Copy)]
pub(super) struct Order {
    witness: usize,
    purpose: Purpose,
    path: u8,
}

impl Scout {
    pub(super) fn next_round(&self) -> Time {
        let alarms = self.silences.iter().map(|silence| silence.next_round(&self.cadence));
        alarms.fold(self.round_at, Time::min)
    }

    pub(super) fn run_timers(&mut self, now: Time) {
        let stall = now - self.next_round();
        if now >= self.round_at {
            self.round_at = now + self.run_round(now);
        }
        for index in 0..self.silences.len() {
            self.silences[index].stalls.note(now, stall);
            if now >= self.silences[index].next_round(&self.cadence) {
                let round = self.silences[index].count_round(now, &self.cadence);
                self.ask_everybody(now, self.silences[index].scope, round);
            }
        }
    }

    /// Returns the time until the next.
    fn run_round(&mut self, now: Time) -> Duration {
        self.probes.iter_mut().for_each(VecDeque::clear);
        self.weigh(now);
        self.traffic.want_quiet(now, self.court.awaits_quiet());
        let traffic_frames = self.frames_sent[0] - self.frames_sent[1];
        self.frames_sent[1] = self.frames_sent[0];
        if traffic_frames > 0 {
            self.at_work_until = now + AT_WORK_FOR;
        }
        if now >= self.silences[Scope::Everybody as usize].alarm_at(&self.cadence) {
            return self.cadence.patrol.interval;
        }
        let Cadence { patrol, rest, probation, trial, pursuit, confirmation, .. } = self.cadence;
        let (patrol, purpose) = if now < self.at_work_until {
            (patrol, Purpose::Patrol)
        } else {
            (rest, Purpose::Rest)
        };
        if now >= self.beat_at {
            // Each witness in turn, so that one who was mute is heard when it is back.
            self.turn = (self.turn + 1) % self.witnesses.len();
            let beat = Order { witness: self.turn, purpose, path: 0 };
            self.probes[Size::Small as usize].push_back(beat);
            self.beat_at = now + self.cadence.patrol.interval;
        }
        if let Some(confirmation) = confirmation.filter(|_| self.court.awaits_quiet()) {
            let has_prospects = self.court.is_urgent() || now < self.traffic.hushed_until();
            self.examine(now, if has_prospects { confirmation } else { probation })
        } else if self.court.is_urgent() {
            self.examine(now, if self.court.has_lead() { pursuit } else { trial })
        } else if self.court.is_sitting() {
            self.examine(now, probation)
        } else if !self.court.is_fit() {
            self.patrol(now, probation, Purpose::Evidence)
        } else if traffic_frames >= self.cadence.ample_frames as u64 {
            patrol.interval
        } else {
            self.patrol(now, patrol, purpose)
        }
    }

    /// Queues a round of probes for the open trials, and returns its length.
    fn examine(&mut self, now: Time, pace: Pace) -> Duration {
        let is_ready = |index: usize| self.witnesses[index].is_ready(now, &self.cadence);
        let mut counts = [pace.small, pace.full];
        let purpose =
            if self.court.awaits_quiet() { Purpose::Confirmation } else { Purpose::Evidence };
        let order = |witness| Order { witness, purpose, path: 0 };
        // Small probes confirm soonest, and full-size ones beside them might fill a queue.
        let is_small_enough = self.court.trial(Size::Small).is_some_and(Trial::awaits_quiet);
        for size in [Size::Full, Size::Small].into_iter().skip(is_small_enough.into()) {
            let Some(trial) = self.court.trial(size) else { continue };
            let ready = trial.jury().filter(|&index| is_ready(index));
            let owed: usize = ready.map(|index| self.witnesses[index].unanswered()).sum();
            let examinee = trial.examinee(is_ready).filter(|_| owed < pace.most_unanswered);
            let is_stuck =
                |&index: &usize| Some(index) != examinee && self.witnesses[index].needs_nudge(now);
            self.probes[Size::Small as usize].extend(trial.jury().filter(is_stuck).map(order));
            let Some(witness) = examinee else { continue };
            let count = counts[size as usize];
            self.probes[size as usize].extend(repeat_n(order(witness), count));
            // Every full-size probe brings a small one with it.
            counts[Size::Small as usize] -= count;
        }
        pace.interval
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
                probes.extend(repeat_n(Order { witness, purpose, path: 0 }, count));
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
                if matches!(probe.fate, Fate::Lost { .. } | Fate::Unexplained)
                    && self.speaks_for_link(index)
                {
                    self.follow_up(now, probe.size, index);
                }
            }
        }
        // A juror that has been found sick since the trial opened would not be chosen now.
        let is_fit = self.court.is_fit();
        self.court.deliberate(now, &self.cadence, |index| {
            let juror = &self.witnesses[index];
            juror.is_mute(now, &self.cadence) || (juror.excluded && is_fit)
        });
        for size in self.court.unproven() {
            self.open_trial(now, size, None);
        }
    }

    /// Acts on a lost probe. The fault is as likely the witness's, so to tell it doubles what a patrol
    /// is worth.
    fn follow_up(&mut self, now: Time, size: Size, witness: usize) {
        self.traffic.note_loss(now, self.witnesses[witness].rank);
        let was_patrolling = self.court.is_fit() && !self.court.is_sitting();
        self.suspect(now, size, self.witnesses[witness].rank);
        if was_patrolling && self.court.is_sitting() {
            let warning = Order { witness, purpose: Purpose::Warning, path: 0 };
            self.probes[Size::Small as usize].push_back(warning);
        }
    }

    pub(super) fn suspect(&mut self, now: Time, size: Size, accuser: Rank) {
        let known_sick = self.witnesses.iter().any(|it| it.rank == accuser && it.excluded);
        if !(known_sick && self.court.is_fit()) && self.court.would_hear(now, size, accuser) {
            // What a mirror loses is nobody else's fault, so it is heard however often it speaks.
            self.open_trial(now, size, Some(accuser).filter(|&it| it != self.config.rank));
        }
    }

    fn open_trial(&mut self, now: Time, size: Size, accuser: Option<Rank>) {
        let jury = panel::jury(now, &self.cadence, &self.witnesses, !self.court.is_fit());
        if !jury.is_empty() {
            self.court.open(size, accuser, &jury);
            self.round_at = self.round_at.min(now + self.cadence.trial.interval);
        }
    }

    fn ask_everybody(&mut self, now: Time, scope: Scope, round: usize) {
        let (asker, incarnation) = (self.config.rank, self.config.incarnation);
        let asked = || (0..).zip(&self.witnesses).filter(|(_, it)| scope.includes(it.vantage));
        let ask = |(witness, _)| Order { witness, purpose: Purpose::Evidence, path: round as u8 };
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
        let (incarnation, number) =
            (self.config.incarnation, witness.send(now, size, self.traffic.is_busy(now)));
        let probe = Probe { incarnation, number, size, purpose: order.purpose };
        Some((witness.rank, order.path, Signal::Probe(probe)))
    }
}
