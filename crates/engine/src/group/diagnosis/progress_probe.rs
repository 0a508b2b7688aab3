//! Asks a member's [neighbours](watch) how far they have got, once a call has waited long.
//!
//! In an all-reduce everybody waits for everybody, so missing pieces and votes point at nobody. The
//! question also brings together members whose calls differ so much that they would never exchange a piece.
//!
//! A question says how long the call has been waited for, and by a member that had been idle for how long. One that
//! comes late to the call goes by those figures and not its own, and one that has yet to make it passes the question on.
//! So every member that is late is seen to be, and from the same moment.
//!
//! Pieces take other paths than votes, so it also asks the member that has owed an acknowledgement for longest.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use graywire_plan::Member;
use graywire_wire::Time;

use super::self_test::SelfTest;
use super::watch;
use crate::Cause;
use crate::entry::{Stall, StallKind, encode};
use crate::first_cause::{Holdup, Told};
use crate::group::context::SendContext;
use crate::group::executor::{Executor, PendingCall};
use crate::group::membership::Membership;
use crate::intervals::{Intervals, LATE_FRACTION, OVERDUE_FRACTION, length, overlap, tick};
use crate::message::MessageKind;

/// What a member gives for its idle time if its own stall made its last call end late. An answer can carry no more.
pub(super) const STALLED: Duration = Duration::from_millis(u32::MAX as u64);

/// The first that is known to have made some call.
#[derive(Clone, Copy, Default)]
struct FirstCaller {
    number: u64,
    called_at: Time,
    /// How long it had been free to.
    idle: Duration,
}

#[derive(Default)]
pub(crate) struct ProgressProbe {
    asked_at: Time,
    /// When it last answered without having been asked.
    volunteered_at: Time,
    /// Of the latest call that it has been asked about.
    first_caller: FirstCaller,
    neighbours: BTreeMap<Member, CallProgress>,
    /// Those whose questions have yet to be answered.
    pub askers: Vec<Member>,
    /// Whether an answer has come since the holdup was last worked out.
    pub has_news: bool,
    /// When this member's join or latest collective committed, unless its calls have since failed.
    pub free_since: Option<Time>,
    /// When it made the latest collective that has committed.
    pub last_called_at: Time,
}

#[derive(Default)]
struct CallProgress {
    silence: Intervals,
    /// Of the call that it was last asked about.
    question: FirstCaller,
    /// When it last kept this member waiting, though it was free to call.
    lateness: Range<Time>,
    /// Until when it had been free for no longer than the first caller was.
    excused_until: Time,
    /// Whether it was late only because its own stall had held up its last call.
    was_stalled: bool,
    /// Whether it has made the call since.
    has_called: bool,
    /// What it last said was wrong in its server, and when. It may not get to tell the log itself.
    told: Option<(Stall, Time)>,
    /// What it said had kept it away, when it was last late.
    excuse: Option<Holdup>,
    /// Whom it was last waiting for in this communicator.
    holdup: Option<Holdup>,
}

impl ProgressProbe {
    pub fn next_wake(&self, calls: &Executor, membership: &Membership) -> Time {
        calls.pending().next().map_or(Time::NEVER, |(number, oldest)| {
            // One that has kept others waiting finds out soon whether somebody is later still.
            let first = self.first_caller(number, oldest);
            let is_late = self.asked_at < oldest.called_at
                && oldest.called_at - first.called_at > oldest.deadline / OVERDUE_FRACTION;
            let usual = watch::next_question(membership, oldest, self.asked_at);
            if is_late { usual.min(oldest.called_at + tick(oldest.deadline)) } else { usual }
        })
    }

    pub fn advance(&mut self, calls: &Executor, context: &mut SendContext<'_>) {
        let now = context.effects.now;
        let oldest =
            calls.pending().next().filter(|_| self.next_wake(calls, context.membership) <= now);
        let Some((number, call @ &PendingCall { called_at, deadline, digest, .. })) = oldest else {
            return;
        };
        let overdue = (now - called_at >= deadline / OVERDUE_FRACTION).then_some(deadline);
        context.effects.overdue = overdue.or(context.effects.overdue);
        let debtor = overdue.and(context.effects.unacknowledged);
        let debtor = debtor.and_then(|it| context.membership.member_of(it));
        let members = watch::neighbours(context.membership).into_iter().chain(debtor);
        let question = MessageKind::Ask { number, signature: digest.signature, overdue };
        self.ask(members, question, self.first_caller(number, call), deadline, true, context);
    }

    /// Takes a question, and passes it on if this member has not made the call either, or those beyond it would be
    /// asked by nobody. Says whether the asker has made it.
    pub fn handle_question(
        &mut self,
        from: Member,
        question: MessageKind,
        body: &[u8],
        calls: &Executor,
        context: &mut SendContext<'_>,
    ) -> bool {
        self.askers.push(from);
        let (MessageKind::Ask { number, overdue, .. }, Ok((waited, idle, has_called))) =
            (question, postcard::from_bytes::<(Duration, _, _)>(body))
        else {
            return false;
        };
        let (known, now) = (self.first_caller, context.effects.now);
        if number > known.number || number == known.number && now - waited < known.called_at {
            self.first_caller = FirstCaller { number, called_at: now - waited, idle };
        }
        let is_idle = calls.pending().next().is_none() && calls.next_number() <= number;
        let pause = |deadline: Duration| match context.membership.has_relays() {
            true => (deadline / OVERDUE_FRACTION).saturating_sub(tick(deadline)),
            false => tick(deadline),
        };
        if let Some(deadline) = overdue.filter(|&it| is_idle && self.asked_at + pause(it) <= now) {
            let others = watch::neighbours(context.membership).into_iter().filter(|&it| it != from);
            let first = FirstCaller { number, called_at: now - waited, idle };
            self.ask(others, question, first, deadline, false, context);
        }
        has_called
    }

    /// Has the neighbours answered as if they had asked, once between two of its own questions. In
    /// a large communicator those are too seldom to carry a name across the tree in time.
    pub(super) fn volunteer(&mut self, now: Time, membership: &Membership) {
        if membership.has_relays() && self.volunteered_at < self.asked_at {
            self.volunteered_at = now;
            self.askers.extend(watch::neighbours(membership));
            self.askers.sort_unstable();
            self.askers.dedup();
        }
    }

    /// Asks those of these members that owe no answer.
    fn ask(
        &mut self,
        members: impl Iterator<Item = Member>,
        question: MessageKind,
        first: FirstCaller,
        deadline: Duration,
        has_called: bool,
        context: &mut SendContext<'_>,
    ) {
        let now = context.effects.now;
        let body = Bytes::from(encode(&(now - first.called_at, first.idle, has_called)));
        self.asked_at = now;
        for member in members {
            let neighbour = self.neighbours.entry(member).or_default();
            if neighbour.silence.begin(now + tick(deadline)) {
                neighbour.question = first;
                context.send(member, question, body.clone());
            }
        }
    }

    fn first_caller(&self, number: u64, own: &PendingCall) -> FirstCaller {
        let (heard, called_at) = (self.first_caller, own.called_at);
        if heard.number == number && heard.called_at < called_at {
            return heard;
        }
        FirstCaller { number, called_at, idle: called_at - self.free_since.unwrap_or(called_at) }
    }

    /// When the call that this member was last asked about was first made.
    pub(super) fn asked_since(&self) -> Time {
        self.first_caller.called_at
    }

    /// That call's number.
    pub(super) fn asked_about(&self) -> u64 {
        self.first_caller.number
    }

    /// A stall that was over by then has cost the open calls nothing. One in the last call may have, since the others
    /// can have seen that commit and gone on.
    pub(super) fn stalls_matter_from(&self, calls: &Executor) -> Time {
        let oldest = calls.pending().next().map_or(calls.next_number(), |it| it.0);
        let first = self.first_caller;
        self.last_called_at.min(if first.number >= oldest { first.called_at } else { Time::NEVER })
    }

    /// Answers the questions that have come, and tells of the `worst` in this server and of the `holdup`.
    pub(super) fn answer(
        &mut self,
        idle: Duration,
        worst: Option<Stall>,
        holdup: Option<Holdup>,
        calls: &Executor,
        context: &mut SendContext<'_>,
    ) {
        let (called, has_holdup) = (calls.next_number(), holdup.is_some());
        let body = Bytes::from(match holdup {
            Some(holdup) => encode(&(worst, holdup.tell(context.effects.now))),
            None => worst.as_ref().map(encode).unwrap_or_default(),
        });
        for to in self.askers.drain(..) {
            context.send(to, MessageKind::Answer { called, idle, has_holdup }, body.clone());
        }
    }

    pub fn handle_answer(
        &mut self,
        from: Member,
        answer: MessageKind,
        body: &[u8],
        context: &SendContext<'_>,
    ) {
        let MessageKind::Answer { called, idle, has_holdup } = answer else { return };
        let (now, membership) = (context.effects.now, context.membership);
        let Some(neighbour) = self.neighbours.get_mut(&from) else { return };
        let FirstCaller { number, called_at, idle: usual } = neighbour.question;
        neighbour.silence.end(now);
        let (stall, holdup): (Option<Stall>, Option<Told>) = match has_holdup {
            true => {
                postcard::from_bytes(body).map_or((None, None), |(stall, it)| (stall, Some(it)))
            }
            false => (postcard::from_bytes(body).ok(), None),
        };
        neighbour.told = stall.map(|stall| (stall, now));
        let holdup = holdup.filter(|it| membership.is_of_job(&it.cause));
        let holdup = holdup.map(|it| Holdup::heard(it, now));
        match called <= number && !idle.is_zero() {
            true => neighbour.excuse = holdup,
            false => neighbour.holdup = holdup,
        }
        self.has_news = true;
        neighbour.has_called = called > number;
        if called <= number {
            neighbour.was_stalled = idle >= STALLED;
            neighbour.lateness = called_at.max(now - idle)..now;
            neighbour.excused_until = now - idle.saturating_sub(usual);
        }
    }

    /// Each neighbour's lateness, put down to whatever kept it away, and whom each is waiting for.
    pub(super) fn holdups(&self, membership: &Membership) -> impl Iterator<Item = Holdup> {
        let me = membership.rank_of(membership.me);
        self.neighbours.iter().flat_map(move |(&member, it)| {
            let own = Cause::Late(membership.culprit(membership.rank_of(member)));
            let during = it.lateness.clone();
            let late = match it.excuse.clone() {
                Some(excuse) if excuse.via.contains(&me) => Holdup { cause: own, during, ..excuse },
                Some(excuse) => Holdup { during, ..excuse },
                None => Holdup::new(own, during),
            };
            [late].into_iter().chain(it.holdup.clone())
        })
    }

    /// How long each neighbour was late or silent during `window`, and what it told of other members.
    pub(super) fn stalls(
        &self,
        window: &Range<Time>,
        deadline: Duration,
        own: &SelfTest,
        membership: &Membership,
    ) -> impl DoubleEndedIterator<Item = Stall> {
        self.neighbours.iter().flat_map(move |(&member, it)| {
            let waited = overlap(&it.lateness, window);
            let late = length(&overlap(&waited, &(it.excused_until..Time::NEVER)));
            // An earlier call's stall counts for less once it is made up for, since others may still be behind.
            let late = match late {
                _ if late < deadline / LATE_FRACTION => Duration::ZERO,
                _ if it.was_stalled && it.has_called => late / 2,
                _ => late,
            };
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
