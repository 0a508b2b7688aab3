//! Gives calls their plans, deals the tasks to the workers, and offers inputs to local peers.

use graywire_plan::{Collective, Cursor, Member, Planner, Task};

use super::{Budget, Executor, PendingCall};
use crate::compute::{DeviceMemory, fill};
use crate::entry::encode;
use crate::group::bandwidths::Bandwidths;
use crate::group::context::SendContext;
use crate::group::membership::{Members, Membership};
use crate::group::offer::{self, InputLease, LEAST_OFFERED_BYTES, Unread, base_of};
use crate::group::results::ResultBuffer;
use crate::group::run::{Run, Terms};
use crate::message::{Label, MessageKind};
use crate::worker::Share;
use crate::{Call, SharedBuffer};

/// Calls are planned only this many tasks ahead of the one that is being fed. A step's plans would
/// otherwise take megabytes and be out of the cache when used, and none could follow a re-plan.
const PLANNED_AHEAD_TASKS: usize = 1000;
/// A call with less than this for each owner is not cut into channels, and so uses one rail.
const SMALL_CALL_BYTES: usize = 8 << 10;
/// A smaller result may well stay in the cache until it has committed.
const LEAST_OVERWRITTEN_BYTES: usize = 1 << 20;
/// In a larger job than this, a channel has two levels, and so fewer owners than servers.
const MOST_OWNERS: usize = 32;

/// A call that has only some parts of its plan.
pub(super) struct Draft {
    /// The engine's own share.
    pub run: Box<Run>,
    /// Each worker's.
    dealt: Vec<Vec<Task>>,
    cursor: Cursor,
}

impl Executor {
    /// The first number whose planning has not begun.
    pub fn next_unplanned(&self) -> u64 {
        self.dataflow.planned() + u64::from(self.is_planning())
    }

    /// Whether a call has only some parts of its plan.
    pub fn is_planning(&self) -> bool {
        self.draft.is_some()
    }

    /// Whether a call's planning can begin, and either this member or a local peer will soon need it.
    pub fn wants_plan(&self) -> bool {
        self.get(self.dataflow.planned()).is_some()
            && !self.is_planning()
            && self.dataflow.wants_plan(PLANNED_AHEAD_TASKS)
    }

    /// Writes the next part of the oldest plan that is not whole. Unless that is the last, it ends the
    /// turn. Otherwise it returns the shares that are for workers, each with its worker.
    pub fn plan(
        &mut self,
        (planner, workers): (&mut Planner, usize),
        budget: &mut Budget,
        context: &mut SendContext<'_>,
    ) -> Vec<(usize, Share)> {
        let number = self.dataflow.planned();
        let (draft, me) = (self.draft.take(), context.membership.me);
        let Some(pending) = self.get(number) else { return Vec::new() };
        let call = if pending.call.is_rendezvous() { &Call::RENDEZVOUS } else { &pending.call };
        let is_rooted = call.elements * call.dtype.bytes() < self.rooted_bytes;
        let mut shape = call.shape(context.membership, if is_rooted { 0 } else { number });
        // A scale model runs the plan of what it stands for.
        shape.element_bytes = self.resources.network.scale.grow(shape.element_bytes);
        // To hold an offered slice, as of a GPU's memory, would be to copy it.
        let may_hold = budget.has_fast_links
            && self.readers.is_empty()
            && pending.buffers.alone(|it| it.device().is_none()) == Some(true);
        let start = Cursor::dealing(1 + workers).holding(may_hold);
        let cursor = draft.as_ref().map_or(start, |it| it.cursor);
        let (mut tasks, rest) = planner.plan_part(me, &shape, cursor);
        let (run, mut dealt) = draft.map_or((None, Vec::new()), |it| (Some(it.run), it.dealt));
        for task in tasks.extract_if(.., |task| task.share > 0) {
            dealt.resize_with(workers, Vec::new);
            dealt[usize::from(task.share) - 1].push(task);
        }
        let run = match run {
            Some(mut run) => {
                self.offer(
                    number,
                    (run.lease.as_ref(), run.terms.device.as_deref()),
                    &mut tasks,
                    context,
                );
                run.extend(tasks);
                run
            }
            None => self.begin_run(
                pending,
                call,
                tasks,
                dealt.is_empty() && (rest.is_none() || workers == 0),
                context,
            ),
        };
        let bandwidths = Bandwidths::of(planner, me);
        if let Some(cursor) = rest {
            self.dataflow.suit(bandwidths);
            (self.draft, budget.work_bytes) = (Some(Box::new(Draft { run, dealt, cursor })), 0);
            return Vec::new();
        }
        let shares = dealt.into_iter().enumerate().filter(|(_, tasks)| !tasks.is_empty());
        let share = |tasks| Share {
            number,
            tasks,
            terms: run.terms.clone(),
            bandwidths: bandwidths.clone(),
        };
        let shares = Vec::from_iter(shares.map(|(worker, tasks)| (worker, share(tasks))));
        let pending = &mut self.pending[(number - self.first) as usize];
        pending.workers = shares.iter().map(|&(worker, _)| worker).collect();
        pending.unfinished_shares = 1 + shares.len();
        self.dataflow.suit(bandwidths);
        self.dataflow.add(number, run);
        shares
    }

    /// Makes the run of the engine's own share, from the first part of its plan.
    fn begin_run(
        &self,
        pending: &PendingCall,
        call: &Call,
        mut tasks: Vec<Task>,
        is_only_share: bool,
        context: &mut SendContext<'_>,
    ) -> Box<Run> {
        let Members { me, layout, .. } = &**context.membership;
        let (Membership { id, .. }, number) = (context.membership, self.dataflow.planned());
        let (resources, buffers) = (&self.resources, &pending.buffers);
        let ([input_bytes, output_bytes], scale) = (buffers.lengths(), resources.network.scale);
        let has_input = !pending.call.is_rendezvous();
        let may_lend = is_only_share && has_input && call.collective == Collective::AllReduce;
        let lend = || buffers.alone(|it| it.as_shared().map(SharedBuffer::lend)).flatten();
        let lent = may_lend.then(lend).flatten();
        let device = buffers.alone(|it| it.device()).flatten().filter(|_| has_input);
        let may_offer = lent.is_none()
            && device.is_none()
            && !self.readers.is_empty()
            && input_bytes >= scale.shrink(LEAST_OFFERED_BYTES)
            && buffers.alone(|it| resources.neighbours.is_readable(it.input())) == Some(true);
        let lease = may_offer.then(|| {
            let name = (id, context.epoch, number, me);
            InputLease::new(resources.key.tag("lease", &[&encode(&name)]))
        });
        self.offer(number, (lease.as_ref(), device.as_deref()), &mut tasks, context);
        let owners = MOST_OWNERS.min(layout.servers() as usize);
        // Local peers may read the input where it lies, and they share one copy of a result.
        let overwrites = call.collective == Collective::AllReduce
            && output_bytes >= LEAST_OVERWRITTEN_BYTES
            && resources.options.processor_bound
            && layout.members_of(layout.server_of(*me)).len() == 1
            && buffers.work_in_place();
        let terms = Terms {
            overwrites,
            signature: pending.digest.signature,
            reduction: call.reduction(context.membership),
            input: has_input.then(|| buffers.claim().clone()),
            is_small: scale.grow(input_bytes.max(output_bytes)) < owners * SMALL_CALL_BYTES,
            device,
        };
        let mut run = Box::new(Run::new(tasks, terms));
        if lent.is_some() {
            run.results = ResultBuffer::gathered_in(resources.heap.allocate(output_bytes));
        }
        (run.lease, run.lent) = (lease, lent);
        run
    }

    /// Takes out of `tasks` those that a `lease` or a `device` lets peers do by reading.
    fn offer(
        &self,
        number: u64,
        (lease, device): (Option<&InputLease>, Option<&dyn DeviceMemory>),
        tasks: &mut Vec<Task>,
        context: &mut SendContext<'_>,
    ) {
        let may_offer = lease.is_some() || device.is_some();
        let Some(pending) = self.get(number).filter(|_| may_offer) else { return };
        let Some(base) = pending.buffers.alone(|it| base_of(it)) else { return };
        let least_bytes = self.resources.network.scale.shrink(LEAST_OFFERED_BYTES);
        let takes = |peer, bytes| match device {
            None => bytes >= least_bytes && self.readers.contains(&peer),
            Some(_) => {
                self.resources.neighbours.has_mapped_device(context.membership.rank_of(peer))
            }
        };
        let (element_bytes, signature) = (pending.call.dtype.bytes(), pending.digest.signature);
        let input = (base, lease.map(InputLease::guard));
        for (peer, offer) in offer::offer(tasks, input, element_bytes, takes) {
            let body = encode(&offer);
            let body = match device {
                None => body.into(),
                Some(it) => it.attach_input(fill(self.resources.heap.allocate(body.len()), &body)),
            };
            context.send(peer, MessageKind::Offer { number, signature }, body);
        }
    }

    /// Tells the local peers whose memory this rank can read that they need not stage for it.
    pub fn announce_reading(&self, context: &mut SendContext<'_>) {
        let (layout, me) = (&context.membership.layout, &context.membership.me);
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
            && let Some(reading) = buffers.claim().read()
            && let Some(base) = reading.look(base_of)
            && let Some(start) = (address as usize).checked_sub(base)
            && buffers.lengths()[0].checked_sub(start).is_some_and(|rest| bytes <= rest)
            && let Some(slice) = reading.input_at(start..start + bytes, &mut vec![0; bytes])
        {
            let label =
                Label { number, signature: digest.signature, tag, partial: false, staged: false };
            let piece = fill(self.resources.heap.allocate(bytes), slice);
            context.send(from, MessageKind::Piece(label), piece);
        }
    }
}
