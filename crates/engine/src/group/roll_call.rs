//! Finds out who is holding a collective up.
//!
//! In an all-reduce everybody waits for everybody, so missing pieces and votes point at nobody. A member
//! that has waited long asks its neighbours in the tree how far they have got. That also brings together
//! members whose calls differ so much that they would never exchange a piece.
//!
//! Whoever used up a call's time may be back when it runs out. So a member remembers how long each
//! neighbour has kept it waiting, and how long it was itself not running.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use graywire_plan::Member;
use graywire_wire::Time;

use super::executor::Pending;
use super::roster::{Pen, Roster};
use crate::entry::{Complaint, View};
use crate::mail::Note;
use crate::outcome::Tree;

const LONGEST_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct RollCall {
    last_round: Time,
    neighbours: BTreeMap<Member, Neighbour>,
    /// When this member should have called the roll, and did not run.
    absence: Spells,
    /// Who held up the last call that took long, and when its deadline is. Should that call commit just
    /// as another member gives up on it, the next one fails in its stead.
    grudge: Option<(Complaint, Time)>,
}

#[derive(Default)]
struct Neighbour {
    /// When the question that is still open was put.
    asked_at: Option<Time>,
    /// The number that it was last asked about, and whether it said it had not got there.
    late: (u64, bool),
    /// When it last said so of any number.
    late_at: Time,
    silence: Spells,
}

/// Stretches of time, in order, each from and until.
#[derive(Default)]
struct Spells(VecDeque<(Time, Time)>);

fn interval(oldest: &Pending) -> Duration {
    (oldest.deadline / 8).clamp(Duration::from_millis(1), LONGEST_INTERVAL)
}

/// A wait that is longer than this is no accident of scheduling.
fn tolerance(oldest: &Pending) -> Duration {
    interval(oldest) / 2
}

/// Whether a delay that is over was long enough to be blamed for a missed deadline.
fn is_grave(delay: Duration, oldest: &Pending) -> bool {
    delay >= oldest.deadline / 8
}

impl RollCall {
    pub fn next_wake(&self, oldest: &Pending) -> Time {
        self.last_round.max(oldest.called_at) + interval(oldest)
    }

    /// Notices a pause of this member's own, during which the others' silence proves nothing.
    pub fn wake(&mut self, now: Time, oldest: &Pending) {
        let due = self.next_wake(oldest);
        if now - due > tolerance(oldest) {
            self.absence.add(due, now, oldest);
            self.last_round = now - interval(oldest);
            for neighbour in self.neighbours.values_mut() {
                neighbour.asked_at = neighbour.asked_at.and(Some(now));
            }
        }
    }

    pub fn ask(&mut self, number: u64, oldest: &Pending, tree: &Tree, pen: &mut Pen<'_>) {
        let now = pen.effects.now;
        if now < self.next_wake(oldest) {
            return;
        }
        self.last_round = now;
        if now - oldest.called_at >= oldest.deadline / 2 {
            let due = oldest.called_at + oldest.deadline;
            self.grudge = self.accusation(now, number, oldest, pen.roster).map(|it| (it, due));
        }
        for member in tree.neighbours() {
            let neighbour = self.neighbours.entry(member).or_default();
            if neighbour.asked_at.is_none() {
                neighbour.asked_at = Some(now);
                neighbour.late = (number, neighbour.late == (number, true));
                pen.say(member, Note::Ask { number, signature: oldest.stamp.signature });
            }
        }
    }

    pub fn handle_answer(
        &mut self,
        now: Time,
        from: Member,
        called: u64,
        oldest: Option<&Pending>,
    ) {
        if let Some(oldest) = oldest {
            self.wake(now, oldest);
        }
        let Some(neighbour) = self.neighbours.get_mut(&from) else { return };
        if let Some((asked_at, oldest)) = neighbour.asked_at.take().zip(oldest) {
            neighbour.silence.add(asked_at, now, oldest);
        }
        neighbour.late.1 = called <= neighbour.late.0;
        if neighbour.late.1 {
            neighbour.late_at = now;
        }
    }

    /// Who was to blame for a call that may still be unfinished elsewhere.
    pub fn grudge(&self, now: Time) -> Option<Complaint> {
        self.grudge.filter(|&(_, due)| now < due).map(|(complaint, _)| complaint)
    }

    /// Who is to blame for the oldest call, if this member knows of anyone.
    pub fn accusation(
        &self,
        now: Time,
        number: u64,
        oldest: &Pending,
        roster: &Roster,
    ) -> Option<Complaint> {
        if is_grave(self.absence.since(oldest.called_at), oldest) {
            return Some(Complaint::Away);
        }
        self.silent(now, number, oldest, roster).or_else(|| {
            let lateness =
                |it: &Neighbour| (it.late == (number, true), it.late_at - oldest.called_at);
            let all = self.neighbours.iter().map(|(&member, it)| (lateness(it), member));
            let ((is_late, by), member) = all.rev().max_by_key(|&(lateness, _)| lateness)?;
            (is_late || is_grave(by, oldest)).then(|| Complaint::Late(roster.rank_of(member)))
        })
    }

    fn silent(
        &self,
        now: Time,
        number: u64,
        oldest: &Pending,
        roster: &Roster,
    ) -> Option<Complaint> {
        // If most were silent together, it is this member that was cut off, and made them late.
        let remote = || self.neighbours.iter().filter(|&(&member, _)| !roster.is_local(member));
        let silent = remote().filter(|(_, it)| is_grave(it.silence(now, oldest), oldest)).count();
        let was_cut_off = silent > 1 && 2 * silent > remote().count();
        // One that is silent still can be shown to be, and one of this server may be the others' courier.
        let suspects = self.neighbours.iter().rev().filter_map(|(&member, it)| {
            let (is_open, silence) = (it.open_wait(now, oldest).is_some(), it.silence(now, oldest));
            let weight = (is_open, roster.is_local(member), silence);
            // One that is back, and has still not made the call, is plainly late.
            let was_silent =
                is_grave(silence, oldest) && (it.late != (number, true) || was_cut_off);
            (is_open || was_silent).then_some((weight, member))
        });
        let ((_, is_local, worst), member) = suspects.max_by_key(|&(weight, _)| weight)?;
        let others =
            self.neighbours.iter().filter(|&(&it, _)| it != member && !roster.is_local(it));
        let mut others: Vec<_> = others.map(|(_, it)| it.silence(now, oldest)).collect();
        others.sort_unstable();
        // Those that answer by other NICs than the suspect would say nothing for this end of its path.
        let is_relayed = |member: &Member| roster.relayed.contains(member);
        let mut peers = self.neighbours.keys().filter(|&&it| it != member && !roster.is_local(it));
        let is_detoured = is_relayed(&member)
            || is_relayed(&roster.me)
            || !others.is_empty() && peers.all(is_relayed);
        let view = match others.get(others.len().saturating_sub(1) / 2) {
            _ if is_local => View::Clear,
            Some(&usual) if usual >= worst / 4 => View::Dark,
            _ if is_detoured => View::Detoured,
            Some(_) => View::Clear,
            None => View::Narrow,
        };
        Some(Complaint::Silent(roster.rank_of(member), view))
    }
}

impl Neighbour {
    /// How long the question that is still open has been, if that is too long.
    fn open_wait(&self, now: Time, oldest: &Pending) -> Option<Duration> {
        self.asked_at.map(|at| now - at).filter(|&wait| wait > tolerance(oldest))
    }

    /// For how much of the oldest call it has been silent.
    fn silence(&self, now: Time, oldest: &Pending) -> Duration {
        self.silence.since(oldest.called_at) + self.open_wait(now, oldest).unwrap_or_default()
    }
}

impl Spells {
    fn add(&mut self, from: Time, until: Time, oldest: &Pending) {
        while self.0.pop_front_if(|(_, until)| *until < oldest.called_at).is_some() {}
        self.0.extend((until - from > tolerance(oldest)).then_some((from, until)));
    }

    fn since(&self, start: Time) -> Duration {
        self.0.iter().map(|&(from, until)| until - from.max(start)).sum()
    }
}
