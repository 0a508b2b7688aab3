//! Asks a member's neighbours in the tree how far they have got, once a call has waited long.
//!
//! In an all-reduce everybody waits for everybody, so missing pieces and votes point at nobody. The
//! question also brings together members whose calls differ so much that they would never exchange a piece.
//!
//! Pieces take other paths than votes, so it also asks the member that has owed an acknowledgement for longest.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use graywire_plan::Member;
use graywire_wire::Time;

use super::intervals::{Intervals, OVERDUE_FRACTION, length, overlap, tick};
use super::self_test::SelfTest;
use crate::entry::{Stall, StallKind, encode};
use crate::group::executor::{Executor, PendingCall};
use crate::group::membership::{Membership, SendContext};
use crate::message::MessageKind;
use crate::outcome::Tree;

const LONGEST_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct ProgressProbe {
    asked_at: Time,
    neighbours: BTreeMap<Member, CallProgress>,
    /// Those whose questions have yet to be answered.
    pub askers: Vec<Member>,
    /// When this member's join or latest collective committed, unless its calls have since failed.
    pub free_since: Option<Time>,
}

#[derive(Default)]
struct CallProgress {
    silence: Intervals,
    /// The number of the call that it was last asked about, when this member made that, and how long it had been idle.
    question: (u64, Time, Duration),
    /// When it last kept this member waiting, though it was free to call.
    lateness: Range<Time>,
    /// Until when it had been free for no longer than this member was before calling.
    excused_until: Time,
    /// What it last said was wrong in its server, and when. It may not get to tell the log itself.
    told: Option<(Stall, Time)>,
}

impl ProgressProbe {
    pub fn next_wake(&self, calls: &Executor) -> Time {
        calls.pending().next().map_or(Time::NEVER, |(_, oldest)| {
            let interval = oldest.deadline / OVERDUE_FRACTION;
            self.asked_at.max(oldest.called_at)
                + interval.clamp(Duration::from_millis(1), LONGEST_INTERVAL)
        })
    }

    pub fn advance(&mut self, calls: &Executor, tree: &Tree, context: &mut SendContext<'_>) {
        let now = context.effects.now;
        let oldest = calls.pending().next().filter(|_| self.next_wake(calls) <= now);
        let Some((number, &PendingCall { called_at, deadline, digest, .. })) = oldest else {
            return;
        };
        self.asked_at = now;
        let overdue = (now - called_at >= deadline / OVERDUE_FRACTION).then_some(deadline);
        context.effects.overdue = overdue.or(context.effects.overdue);
        let debtor = overdue.and(context.effects.unacknowledged);
        for member in
            tree.neighbours().chain(debtor.and_then(|it| context.membership.member_of(it)))
        {
            let neighbour = self.neighbours.entry(member).or_default();
            if neighbour.silence.begin(now + tick(deadline)) {
                neighbour.question =
                    (number, called_at, called_at - self.free_since.unwrap_or(called_at));
                context
                    .say(member, MessageKind::Ask { number, signature: digest.signature, overdue });
            }
        }
    }

    /// Answers the questions that have come, and tells of the `worst` in this server.
    pub(super) fn answer(
        &mut self,
        idle: Duration,
        worst: Option<Stall>,
        calls: &Executor,
        context: &mut SendContext<'_>,
    ) {
        let body = worst.map(|it| Bytes::from(encode(&it))).unwrap_or_default();
        for to in self.askers.drain(..) {
            context.send(
                to,
                MessageKind::Answer { called: calls.next_number(), idle },
                body.clone(),
            );
        }
    }

    pub fn handle_answer(
        &mut self,
        now: Time,
        from: Member,
        called: u64,
        idle: Duration,
        body: &[u8],
    ) {
        let Some(neighbour) = self.neighbours.get_mut(&from) else { return };
        let (number, called_at, own_idle) = neighbour.question;
        neighbour.silence.end(now);
        neighbour.told = postcard::from_bytes(body).ok().map(|stall| (stall, now));
        if called <= number {
            neighbour.lateness = called_at.max(now - idle)..now;
            neighbour.excused_until = now - idle.saturating_sub(own_idle);
        }
    }

    /// How long each neighbour was late or silent during `window`, and what it told of other members.
    pub(super) fn stalls(
        &self,
        window: &Range<Time>,
        own: &SelfTest,
        membership: &Membership,
    ) -> impl DoubleEndedIterator<Item = Stall> {
        self.neighbours.iter().flat_map(move |(&member, it)| {
            let waited = overlap(&it.lateness, window);
            let late = length(&overlap(&waited, &(it.excused_until..Time::NEVER)));
            let told = it.told.filter(|it| membership.member_of(it.0.rank).is_some()).map(
                |(stall, at)| Stall {
                    lasted: length(&overlap(&(at - stall.lasted..at), window)),
                    ..stall
                },
            );
            let seen = [
                (StallKind::Late, late),
                (StallKind::Behind, length(&waited) - late),
                (StallKind::Silent, own.while_running(&it.silence, window)),
            ];
            let rank = membership.rank_of(member);
            seen.map(|(kind, lasted)| Stall { rank, kind, lasted }).into_iter().chain(told)
        })
    }
}
