//! Gives calls their plans, and offers their inputs to local peers.

use std::sync::Arc;

use graywire_plan::{Collective, Member, Planner};

use super::{Budget, CallProgress, Executor, PendingCall};
use crate::entry::encode;
use crate::group::Resources;
use crate::group::membership::{Membership, SendContext};
use crate::group::offer::{InputLease, LEAST_OFFERED_BYTES, Unread};
use crate::group::product::share;
use crate::group::results::{LEAST_COMPACTED_BYTES, ResultBuffer};
use crate::group::run::Run;
use crate::message::{Label, MessageKind};
use crate::{Call, SharedBuffer};

/// Calls are planned only this many tasks ahead of the one that is being fed. A step's plans would
/// otherwise take megabytes and be out of the cache when used, and none could follow a re-plan.
const PLANNED_AHEAD_TASKS: usize = 1000;

impl Resources {
    /// Local peers share one copy of a result, which each would multiply by compacting it.
    fn result_buffer(&self, result_bytes: usize, membership: &Membership) -> ResultBuffer {
        let is_alone =
            membership.layout.members_of(membership.layout.server_of(membership.me)).len() == 1;
        match is_alone && self.options.processor_bound && result_bytes >= LEAST_COMPACTED_BYTES {
            true => ResultBuffer::compacted_in(Arc::clone(&self.heap)),
            false => ResultBuffer::default(),
        }
    }
}

impl Executor {
    /// The first number whose planning has not begun.
    pub fn next_unplanned(&self) -> u64 {
        self.planned + u64::from(self.is_planning())
    }

    /// Whether a call has only some parts of its plan.
    pub fn is_planning(&self) -> bool {
        self.get(self.planned).is_some_and(|pending| pending.run.is_some())
    }

    /// Whether a call's planning can begin, and either this member or a local peer will soon need it.
    pub fn wants_plan(&self) -> bool {
        self.get(self.planned).is_some_and(|pending| pending.run.is_none())
            && (self.planned <= self.latest_offer
                || self.runnable.tasks_ahead() < PLANNED_AHEAD_TASKS)
    }

    /// Writes the next part of the oldest plan that is not whole. Unless that is the last, it ends the turn.
    pub fn plan(
        &mut self,
        planner: &mut Planner,
        budget: &mut Budget,
        context: &mut SendContext<'_>,
    ) {
        let number = self.planned;
        let Some(pending) = self.pending.get_mut((number - self.first) as usize) else {
            return;
        };
        let call = if pending.call.is_rendezvous() { &Call::RENDEZVOUS } else { &pending.call };
        let is_rooted = call.elements * call.dtype.bytes() < self.rooted_bytes;
        let turn = if is_rooted { 0 } else { number };
        let mut shape = call.shape(context.membership, turn);
        // A scale model runs the plan of what it stands for.
        shape.element_bytes = self.resources.network.scale.grow(shape.element_bytes);
        let cursor = if pending.run.is_some() { self.cursor } else { Default::default() };
        let (mut tasks, rest) = planner.plan_part(context.membership.me, &shape, cursor);
        self.deferred.suit(planner, context.membership.me);
        let may_lend = pending.run.is_none()
            && pending.call.collective == Collective::AllReduce
            && !pending.call.is_rendezvous();
        let lent = pending.buffers.as_shared().filter(|_| may_lend).map(SharedBuffer::lend);
        let (input, signature) = (pending.buffers.input(), pending.digest.signature);
        let least_bytes = self.resources.network.scale.shrink(LEAST_OFFERED_BYTES);
        let may_offer = pending.run.is_none()
            && lent.is_none()
            && !self.readers.is_empty()
            && input.len() >= least_bytes
            && self.resources.neighbours.is_readable(input);
        let lease = may_offer.then(|| {
            let name = (context.membership.id, context.epoch, number, context.membership.me);
            InputLease::new(self.resources.key.tag("lease", &[&encode(&name)]))
        });
        if let Some(lease) = pending.run.as_ref().map_or(&lease, |run| &run.lease) {
            let takes = |peer, bytes| bytes >= least_bytes && self.readers.contains(&peer);
            for (peer, offer) in lease.offer(&mut tasks, input, call.dtype.bytes(), takes) {
                context.send(peer, MessageKind::Offer { number, signature }, encode(&offer).into());
            }
        }
        let run = if let Some(run) = &mut pending.run {
            run.extend(tasks);
            run
        } else {
            let results = match (&lent, pending.buffers.lengths()[1]) {
                (Some(_), bytes) => ResultBuffer::gathered_in(self.resources.heap.allocate(bytes)),
                (None, bytes) => self.resources.result_buffer(bytes, context.membership),
            };
            let mut run = Run::new(tasks, call.reduction(context.membership), lease, results);
            run.lent = lent;
            pending.run.insert(Box::new(run))
        };
        if let Some(cursor) = rest {
            (self.cursor, budget.work_bytes) = (cursor, 0);
            return;
        }
        self.runnable.kind(number, run);
        if run.is_finished() {
            self.progress.push_back(CallProgress::Held(number, pending.digest));
        }
        self.planned += 1;
    }

    /// Tells the local peers whose memory this rank can read that they need not stage for it.
    pub fn announce_reading(&self, context: &mut SendContext<'_>) {
        let Membership { layout, me, .. } = context.membership;
        for &peer in layout.members_of(layout.server_of(*me)) {
            if peer != *me && self.resources.neighbours.can_read(context.membership.rank_of(peer)) {
                context.say(peer, MessageKind::Reader);
            }
        }
    }

    pub fn handle_reader(&mut self, from: Member) {
        self.readers.insert(from);
    }

    /// Sends a peer the slice that it could not read, if the call stands, and offers that peer no more.
    pub fn handle_unreadable(
        &mut self,
        from: Member,
        number: u64,
        body: &[u8],
        context: &mut SendContext<'_>,
    ) {
        self.readers.remove(&from);
        if let Some(PendingCall { buffers, digest, .. }) = self.get(number)
            && let Ok((tag, address, bytes)) = postcard::from_bytes::<Unread>(body)
            && let Some(start) = (address as usize).checked_sub(buffers.input().as_ptr().addr())
            && buffers.input().get(start..).is_some_and(|rest| bytes <= rest.len())
            && let Some(slice) = buffers.input_at(start..start + bytes, &mut vec![0; bytes])
        {
            let label =
                Label { number, signature: digest.signature, tag, partial: false, staged: false };
            context.send(from, MessageKind::Piece(label), share(slice, &*self.resources.heap));
        }
    }
}
