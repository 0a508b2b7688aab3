//! What a prober does in a silence, and what passes between the probers of a server.

use std::time::Duration;

use graywire_detect::Finding;
use graywire_wire::{Direction, Symptom, Time};

use super::{MOST_QUEUED, Prober};
use crate::liveness_check::LivenessCheck;
use crate::session::Session;
use crate::signal::{LIVENESS_CHECK_BYTES, Purpose, Signal, Size};
use crate::targets::{EACH_KIND, TARGETS};
use crate::tolerance::ROUND;

/// From this round of a silence on, a long rail asks other rails too.
const BYSTANDER_ROUND: usize = 6;

impl Prober {
    /// Takes what another prober of this server gave out by [`poll_local`](Self::poll_local).
    pub fn handle_local(&mut self, now: Time, bytes: [u8; LIVENESS_CHECK_BYTES]) {
        if let Some((kinds, spent)) = self.judge.siblings.handle_report(bytes, &self.map) {
            self.judge.budget.charge(spent);
            self.judge.budget.gauge.set_usual(self.judge.siblings.usual_cost());
            self.judge.open_controls(now, kinds);
            self.judge.reconsider(now);
            if !self.is_on_duty() && self.judge.has_work() {
                self.resume_rounds(now + ROUND);
            }
            return Size::BOTH
                .into_iter()
                .filter(|_| kinds > 0)
                .for_each(|size| self.hurry(now, size));
        }
        let mut check = LivenessCheck::from_bytes(bytes);
        if check.reflector == self.config.rank {
            (check.answered, check.is_deaf) = (true, self.hearing.nics(now) == 0);
        }
        if check.asker != self.config.rank {
            self.forward(check);
        } else if check.incarnation == self.config.incarnation
            && !(check.is_deaf && self.hearing.nics(now) > 1 && !self.judge.has_loopback())
            && let scope = check.scope(self.map.nics()) as usize
            && let Some(silence) = self.silences.get_mut(scope)
            && let Some(session) = self.judge.sessions.iter().find(|it| it.nic == check.reflector)
        {
            silence.checks.note_answer(now, &check);
            // Checks cross other links, so if most are lost then so may the probes be, by no fault of this one.
            let is_jammed = self.config.rate.is_none()
                && (silence.checks.are_mostly_lost() || self.judge.siblings.are_jammed());
            if !is_jammed && silence.handle_answer(now, &check, session.server) {
                self.judge.fail(Finding::dead(Symptom::Silent, Direction::Both));
            }
        }
    }

    /// Asks several reflectors and checks that they are running, when nobody has echoed for a while.
    pub(super) fn run_alarms(&mut self, now: Time, lateness: Duration) {
        let (asker, incarnation) = (self.config.rank, self.config.incarnation);
        for index in 0..self.silences.len() {
            let pace = self.judge.budget.pace_of_silence();
            let Some((round, only)) = self.silences[index].poll(now, lateness, pace) else {
                continue;
            };
            let (scope, count) = (self.silences[index].scope, self.judge.sessions.len());
            // The best reflector is in every round, and the others take turns.
            let (bystanders, mut asked): (Vec<_>, Vec<_>) = (0..count)
                .filter(|&it| scope.includes(self.judge.sessions[it].location))
                .partition(|&it| self.judge.sessions[it].is_bystander);
            if let Some(only) = only {
                asked.retain(|&it| [asker, only].contains(&self.judge.sessions[it].nic));
                asked.truncate(1);
            } else if self.silences[index].is_unheard(now) {
                let turn = round.checked_rem(asked.len());
                asked = Vec::from_iter(turn.map(|it| asked[it]));
            } else if let [_, others @ ..] = &mut asked[..] {
                others.rotate_left(round * TARGETS % others.len().max(1));
            }
            // Most silences are a queue's, and end within a few rounds.
            let is_long =
                only.is_none() && round >= BYSTANDER_ROUND && self.silences[index].is_pressing(now);
            let bystander =
                bystanders.into_iter().cycle().nth(round % EACH_KIND).filter(|_| is_long);
            for (target, attempt) in
                asked.into_iter().take(1 + TARGETS).chain(bystander).zip(round..)
            {
                self.send(
                    now,
                    target,
                    (Size::Small, Purpose::Evidence, Direction::Both),
                    1,
                    round as u8,
                );
                self.judge.budget.spend(Size::Small, 1);
                let Session { nic: reflector, is_excluded, is_last_resort, .. } =
                    self.judge.sessions[target];
                // The silence of one that may have no route says nothing.
                let is_witness = !is_excluded && !is_last_resort && reflector != asker;
                let place = LivenessCheck::place_for(
                    self.map.nics(),
                    [self.nic, reflector],
                    scope,
                    attempt,
                );
                if let Some(place) = place.filter(|_| only.is_none() && is_witness) {
                    let check = LivenessCheck {
                        asker,
                        reflector,
                        place,
                        answered: false,
                        is_deaf: false,
                        incarnation,
                        sent: now,
                    };
                    self.silences[index].checks.note_sent(&check);
                    self.judge.budget.spend(Size::Small, 1);
                    self.forward(check);
                }
            }
        }
        self.tell_spending(now);
    }

    fn forward(&mut self, check: LivenessCheck) {
        let Some(to) = check.next_hop(&self.map, self.config.rank) else { return };
        let layout = self.map.nics();
        if layout.server_of(self.map.nic_of(to)) != layout.server_of(self.nic) {
            self.outbox.push_back((to, 0, Signal::LivenessCheck(check.to_bytes()), check.sent));
        } else if self.local.len() < MOST_QUEUED {
            self.local.push_back((to, check.to_bytes()));
        }
    }
}
