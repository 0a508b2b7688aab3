//! Finds out who is holding a collective up.
//!
//! In an all-reduce everybody waits for everybody, so missing pieces and votes point at nobody. A member
//! that has waited long asks its neighbours in the tree how far they have got. That also brings together
//! members whose calls differ so much that they would never exchange a piece.
//!
//! Whoever used up a call's time may be back when it runs out, and the call that fails here may be the next
//! one. So a member tells of the whole of the last deadline, whatever calls it had under way.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use graywire_plan::Member;
use graywire_wire::Time;

use super::executor::{Executor, Pending};
use super::inquest::weight;
use super::roster::{Pen, Roster};
use crate::checkup::Checkup;
use crate::entry::{Complaint, Finding, Lapse};
use crate::mail::Note;
use crate::outcome::Tree;
use crate::spells::{GRAVE_FRACTION, Spells, allowance, length, overlap};

const LONGEST_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct RollCall {
    last_round: Time,
    neighbours: BTreeMap<Member, Neighbour>,
    /// When this member's join or latest collective committed.
    progress_at: Option<Time>,
    /// The worst of each kind, as of the last review.
    ailment: Option<Finding>,
    grievance: Option<Finding>,
    /// Whether the ailment is grave enough to complain of. A plea tells of the slightest.
    is_ailing: bool,
}

#[derive(Default)]
struct Neighbour {
    silence: Spells,
    /// The number of the call that it was last asked about, and when this member made that.
    question: (u64, Time),
    /// The call that it last said it had not made, unless it has made it since, and how long it had been idle.
    missing: Option<(u64, Duration)>,
    /// When it last kept this member waiting, though it was free to call.
    lateness: Range<Time>,
}

impl RollCall {
    pub fn next_wake(&self, oldest: &Pending) -> Time {
        let interval = oldest.deadline / GRAVE_FRACTION;
        self.last_round.max(oldest.called_at)
            + interval.clamp(Duration::from_millis(1), LONGEST_INTERVAL)
    }

    pub fn note_progress(&mut self, now: Time) {
        self.progress_at = Some(now);
    }

    pub fn ask(&mut self, number: u64, oldest: &Pending, tree: &Tree, pen: &mut Pen<'_>) {
        let (now, &Pending { called_at, deadline, stamp, .. }) = (pen.effects.now, oldest);
        if now < self.next_wake(oldest) {
            return;
        }
        self.last_round = now;
        let overdue = (now - called_at >= deadline / GRAVE_FRACTION).then_some(deadline);
        pen.effects.overdue = overdue.or(pen.effects.overdue);
        for member in tree.neighbours() {
            let neighbour = self.neighbours.entry(member).or_default();
            if neighbour.silence.begin(now + allowance(deadline)) {
                neighbour.question = (number, called_at);
                pen.say(member, Note::Ask { number, signature: stamp.signature, overdue });
            }
        }
    }

    /// A member that still waits for an earlier call, or for its join, is not idle.
    pub fn answer(&self, to: Member, calls: &Executor, pen: &mut Pen<'_>) {
        let free_since = self.progress_at.filter(|_| calls.pending().next().is_none());
        let idle = free_since.map(|since| pen.effects.now - since).unwrap_or_default();
        pen.say(to, Note::Answer { called: calls.next_number(), idle });
    }

    pub fn handle_answer(&mut self, now: Time, from: Member, called: u64, idle: Duration) {
        let Some(neighbour) = self.neighbours.get_mut(&from) else { return };
        let (number, called_at) = neighbour.question;
        neighbour.silence.end(now);
        neighbour.missing = (called <= number).then_some((number, idle));
        if called <= number {
            neighbour.lateness = called_at.max(now - idle)..now;
        }
    }

    /// Picks the worst that this member has seen in the last `deadline`, at home and abroad.
    pub fn review(
        &mut self,
        now: Time,
        deadline: Option<Duration>,
        calls: &Executor,
        checkup: &Checkup,
        roster: &Roster,
    ) {
        let deadline = deadline.unwrap_or(checkup.deadline());
        let (window, oldest) = (now - deadline..now, calls.pending().next().map(|it| it.0));
        let is_grave = |it: &Finding| it.lasted > deadline / GRAVE_FRACTION;
        let matters = |it: &Finding| it.lapse != Lapse::Dark || roster.layout.servers() > 1;
        let ailments = checkup.ailments(&window).filter(matters);
        self.ailment = ailments.max_by_key(|it| weight(it, roster));
        self.is_ailing = self.ailment.is_some_and(|it| is_grave(&it));

        let grievances = self.neighbours.iter().flat_map(|(&member, it)| {
            let late = match it.missing {
                Some((number, idle)) if Some(number) == oldest => idle.min(deadline),
                _ => length(&overlap(&it.lateness, &window)),
            };
            [(Lapse::Late, late), (Lapse::Silent, checkup.unexcused(&it.silence, &window))]
                .map(|(lapse, lasted)| Finding { rank: roster.rank_of(member), lapse, lasted })
        });
        self.grievance = grievances.rev().filter(is_grave).max_by_key(|it| weight(it, roster));
    }

    pub fn ailment(&self) -> Option<Finding> {
        self.ailment
    }

    pub fn complaint(&self) -> Option<Complaint> {
        let (ailment, grievance) = (self.ailment.filter(|_| self.is_ailing), self.grievance);
        ailment.or(grievance).map(|_| Complaint::HeldUp { ailment, grievance })
    }
}
