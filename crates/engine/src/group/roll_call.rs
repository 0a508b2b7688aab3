//! Finds out who is holding a collective up.
//!
//! In an all-reduce everybody waits for everybody, so missing pieces and votes point at nobody. A member
//! that has waited long asks its neighbours in the tree how far they have got. That also brings together
//! members whose calls differ so much that they would never exchange a piece.

use std::collections::btree_map::{BTreeMap, Entry};
use std::time::Duration;

use graywire_plan::Member;
use graywire_wire::Time;

use super::executor::Pending;
use super::roster::{Pen, Roster};
use crate::entry::Complaint;
use crate::mail::Note;
use crate::outcome::Tree;

const LONGEST_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct RollCall {
    last_round: Time,
    /// When each question that is still open was put.
    asked: BTreeMap<Member, Time>,
    /// The number that each neighbour was last asked about, and whether it said it had not got there.
    late: BTreeMap<Member, (u64, bool)>,
}

fn interval(oldest: &Pending) -> Duration {
    (oldest.deadline / 8).clamp(Duration::from_millis(1), LONGEST_INTERVAL)
}

impl RollCall {
    pub fn next_wake(&self, oldest: &Pending) -> Time {
        self.last_round.max(oldest.called_at) + interval(oldest)
    }

    pub fn ask(&mut self, number: u64, oldest: &Pending, tree: &Tree, pen: &mut Pen<'_>) {
        let now = pen.effects.now;
        if now < self.next_wake(oldest) {
            return;
        }
        self.last_round = now;
        for neighbour in tree.neighbours() {
            if let Entry::Vacant(question) = self.asked.entry(neighbour) {
                question.insert(now);
                let known = self.late.entry(neighbour).or_default();
                *known = (number, *known == (number, true));
                pen.say(neighbour, Note::Ask { number, signature: oldest.stamp.signature });
            }
        }
    }

    pub fn handle_answer(&mut self, from: Member, called: u64) {
        self.asked.remove(&from);
        if let Some((number, is_late)) = self.late.get_mut(&from) {
            *is_late = called <= *number;
        }
    }

    /// The neighbour to blame for the oldest call, if there is one.
    pub fn accusation(
        &self,
        now: Time,
        number: u64,
        oldest: &Pending,
        roster: &Roster,
    ) -> Option<Complaint> {
        let is_silent = |member: &Member| {
            self.asked.get(member).is_some_and(|&at| now - at > interval(oldest) / 2)
        };
        // When several servers fall silent at once and none answers, it is this one that is cut off.
        let remote = || self.late.keys().filter(|&&member| !roster.is_local(member));
        let is_cut_off = remote().count() > 1 && remote().all(is_silent);
        let silent = is_cut_off.then_some(roster.me).or(self.asked.keys().copied().find(is_silent));
        let late = self.late.iter().find(|&(_, &answer)| answer == (number, true));
        (silent.map(|member| Complaint::Silent(roster.rank_of(member))))
            .or(late.map(|(&member, _)| Complaint::Late(roster.rank_of(member))))
    }
}
