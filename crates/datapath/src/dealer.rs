//! The first thread's part in one epoch's calls. It gives them their plans, deals the tasks to the
//! workers, and runs the first share of each as a worker would.
//!
//! Only that share can be planned in parts, offer its input to local peers, or gather its result as it comes.

use bytes::Bytes;
use graywire_multipath::Class;
use graywire_plan::{Collective, Cursor, Member, Planner, Shape, Task};
use graywire_sum::Reduction;
use graywire_transport::Block;

use crate::buffers::DeviceMemory;
use crate::compute::{Finished, fill};
use crate::dataflow::{Bandwidths, Dataflow, ResultBuffer, Run, ShareProgress, Terms};
use crate::garbage::Garbage;
use crate::links::Budget;
use crate::loan::{Loan, Pieces};
use crate::message::{DataKind, Label, encode};
use crate::offer::{self, LEAST_OFFERED_BYTES, Unread, base_of};
use crate::orders::Share;
use crate::output::Context;
use crate::resources::Resources;
use crate::shared_buffer::SharedBuffer;

/// Calls are planned only this many tasks ahead of the one that is being fed. A step's plans would
/// otherwise take megabytes and be out of the cache when used, and none could follow a re-plan.
const PLANNED_AHEAD_TASKS: usize = 1000;
/// A call with less than this for each owner is not cut into channels, and so uses one rail.
const SMALL_CALL_BYTES: usize = 8 << 10;
/// A call with this much for each rank of a server would queue for a millisecond at 1 Gbit/s.
const LONG_CALL_BYTES: usize = 128 << 10;
/// A smaller result may well stay in the cache until it has committed.
const LEAST_OVERWRITTEN_BYTES: usize = 1 << 20;
/// In a larger job than this, a channel has two levels, and so fewer owners than servers.
const MOST_OWNERS: usize = 32;

/// A call that has only some parts of its plan.
struct Draft {
    /// The engine's own share.
    run: Box<Run>,
    /// Each worker's.
    dealt: Vec<Vec<Task>>,
    cursor: Cursor,
}

/// What the data path is told of a call that has no outcome yet.
pub struct OpenCall<'a> {
    /// What moves where. Its turn is the call's number.
    pub shape: Shape,
    /// The arithmetic.
    pub reduction: Reduction,
    /// A digest of the call. A piece with another digest is of a call that does not match.
    pub signature: u64,
    /// The caller's.
    pub buffers: &'a Loan,
}

/// One epoch's calls, at the engine's thread. They are numbered in order, from 1.
pub struct Dealer {
    resources: Resources,
    dataflow: Dataflow,
    draft: Option<Box<Draft>>,
    wants_replan_in: u64,
}

impl Dealer {
    /// One that has had no call.
    pub fn new(resources: Resources) -> Self {
        let dataflow = Dataflow::new(&resources.network);
        Self { resources, dataflow, draft: None, wants_replan_in: 0 }
    }

    /// Has a new dealer number its calls from `first`.
    pub fn skip_to(&mut self, first: u64) {
        self.dataflow.skip_to(first);
    }

    /// Takes the first call that is not [planned](Self::planned) to need no plan. Returns a member that has sent a
    /// piece of it all the same.
    pub fn pass(&mut self) -> Option<Member> {
        self.dataflow.pass()
    }

    /// Frees the room that it has grown.
    pub fn shed(&mut self) {
        self.dataflow.shed();
    }

    /// Whether it has no planned call and no piece.
    pub fn is_empty(&self) -> bool {
        self.dataflow.is_empty()
    }

    /// Frees what is left at the end of an epoch.
    pub fn discard(self, garbage: &mut Garbage) {
        self.dataflow.discard(garbage);
    }

    /// The first number that has yet to have its whole plan.
    pub fn planned(&self) -> u64 {
        self.dataflow.planned()
    }

    /// Whether that call has some parts of its plan.
    pub fn is_planning(&self) -> bool {
        self.draft.is_some()
    }

    /// Whether its planning has yet to begin, and either this member or a local peer will soon need it.
    pub fn wants_plan(&self) -> bool {
        !self.is_planning() && self.dataflow.wants_plan(PLANNED_AHEAD_TASKS)
    }

    /// At member 0, the latest call in which a server's remaining links were full and the plan did
    /// not spare that server, or else 0.
    pub fn wants_replan_in(&self) -> u64 {
        self.wants_replan_in
    }

    /// How many pieces of a call's result are still to come to this thread from other members.
    pub fn awaited_pieces(&self, number: u64) -> usize {
        self.dataflow.get(number).map_or(0, Run::awaited_pieces)
    }

    /// Takes a member's message. `find` gives the call of a number, if that is open.
    pub fn handle<'a>(
        &mut self,
        (from, kind, body): (Member, DataKind, Bytes),
        find: impl FnOnce(u64) -> Option<OpenCall<'a>>,
        context: &mut Context<'_>,
    ) {
        match kind {
            DataKind::MissesLink { number } => {
                self.wants_replan_in = self.wants_replan_in.max(number)
            }
            DataKind::Unreadable { number } => {
                find(number).inspect(|call| self.send_unread(from, number, call, &body, context));
            }
            _ => self.dataflow.handle(from, kind, body, context),
        }
    }

    /// Takes the end of a job that did not finish at once.
    pub fn handle_finished(&mut self, finished: Finished, context: &mut Context<'_>) {
        self.dataflow.handle_finished(finished, context);
    }

    /// Runs this thread's shares until none can go on or the budget is spent.
    pub fn work(&mut self, budget: &mut Budget, context: &mut Context<'_>) {
        self.dataflow.work(budget, context);
    }

    /// The next news of this thread's shares.
    pub fn poll_progress(&mut self) -> Option<ShareProgress> {
        self.dataflow.poll_progress()
    }

    /// Ends a call that has its outcome, and returns as much of this thread's part of the result as
    /// there is. For a shared buffer that is the block which takes the input's place.
    pub fn end(&mut self, number: u64, garbage: &mut Garbage) -> (Pieces, Option<Box<dyn Block>>) {
        let draft = self.draft.take_if(|_| number == self.dataflow.planned()).map(|it| it.run);
        let Some(mut run) = self.dataflow.remove(number).or(draft) else {
            return Default::default();
        };
        let whole = run.results.whole.take();
        (run.end(garbage), whole)
    }

    /// Writes the next part of the plan of the first `call` that is not [planned](Self::planned).
    /// Unless that is the last, it ends the turn. Otherwise it returns the shares that are for
    /// workers, each with its worker.
    pub fn plan(
        &mut self,
        mut call: OpenCall<'_>,
        (planner, workers): (&mut Planner, usize),
        budget: &mut Budget,
        context: &mut Context<'_>,
    ) -> Option<Vec<(usize, Share)>> {
        let (number, draft, me) = (self.planned(), self.draft.take(), context.members.me);
        let (shape, network) = (&mut call.shape, &self.resources.network);
        if shape.elements * shape.element_bytes < network.sizes().rooted_bytes {
            shape.turn = 0;
        }
        if budget.misses_link && draft.is_none() && !planner.knows_of_faults() {
            match me {
                0 => self.wants_replan_in = self.wants_replan_in.max(number),
                _ => context.say(0, DataKind::MissesLink { number }),
            }
        }
        // A scale model runs the plan of what it stands for.
        shape.element_bytes = network.scale.grow(shape.element_bytes);
        // To hold an offered slice, as of a GPU's memory, would be to copy it.
        let may_hold = budget.has_fast_links
            && !self.resources.neighbours.is_model()
            && call.buffers.alone(|it| it.device().is_none()) == Some(true);
        let start = Cursor::dealing(1 + workers).holding(may_hold);
        let cursor = draft.as_ref().map_or(start, |it| it.cursor);
        let (mut tasks, rest) = planner.plan_part(me, &call.shape, cursor);
        let (run, mut dealt) = draft.map_or((None, Vec::new()), |it| (Some(it.run), it.dealt));
        for task in tasks.extract_if(.., |task| task.share > 0) {
            dealt.resize_with(workers, Vec::new);
            dealt[usize::from(task.share) - 1].push(task);
        }
        let run = match run {
            Some(mut run) => {
                self.offer(&call, run.terms.device.as_deref(), &mut tasks, context);
                run.extend(tasks);
                run
            }
            None => self.begin_run(&call, tasks, context),
        };
        let bandwidths = Bandwidths::of(planner, me);
        if let Some(cursor) = rest {
            self.dataflow.suit(bandwidths);
            (self.draft, budget.work_bytes) = (Some(Box::new(Draft { run, dealt, cursor })), 0);
            return None;
        }
        let shares = dealt.into_iter().enumerate().filter(|(_, tasks)| !tasks.is_empty());
        let share = |tasks| Share {
            number,
            tasks,
            terms: run.terms.clone(),
            bandwidths: bandwidths.clone(),
        };
        let shares = Vec::from_iter(shares.map(|(worker, tasks)| (worker, share(tasks))));
        self.dataflow.suit(bandwidths);
        self.dataflow.add(number, run);
        Some(shares)
    }

    /// Makes the run of the engine's own share, from the first part of its plan.
    fn begin_run(
        &self,
        call: &OpenCall<'_>,
        mut tasks: Vec<Task>,
        context: &mut Context<'_>,
    ) -> Box<Run> {
        let OpenCall { reduction, signature, buffers, .. } = *call;
        let (resources, members) = (&self.resources, context.members);
        let ([input_bytes, output_bytes], scale) = (buffers.lengths(), resources.network.scale);
        let is_all_reduce = call.shape.collective == Collective::AllReduce;
        let swap = || buffers.alone(|it| it.as_shared().map(SharedBuffer::lend)).flatten();
        let swapped = is_all_reduce.then(swap).flatten();
        let is_swapped = swapped.is_some();
        // Only neighbours get pieces of these calls' inputs, and they sum them before they vote.
        let is_summed_here = (is_all_reduce || call.shape.collective == Collective::ReduceScatter)
            && members.local().len() > 1;
        let lent =
            swapped.or_else(|| buffers.alone(|it| is_summed_here.then(|| it.lend_input()))??);
        let device = buffers.alone(|it| it.device()).flatten();
        self.offer(call, device.as_deref(), &mut tasks, context);
        let owners = MOST_OWNERS.min(members.layout.servers() as usize);
        // Local peers may read the input where it lies, and they share one copy of a result.
        let overwrites = is_all_reduce
            && output_bytes >= LEAST_OVERWRITTEN_BYTES
            && resources.options.processor_bound
            && members.local().len() == 1
            && buffers.work_in_place();
        let terms = Terms {
            overwrites,
            signature,
            reduction,
            input: buffers.claim().clone(),
            lent,
            is_small: scale.grow(input_bytes.max(output_bytes)) < owners * SMALL_CALL_BYTES,
            is_long: input_bytes.max(output_bytes) / members.local().len() >= LONG_CALL_BYTES,
            device,
        };
        let mut run = Box::new(Run::new(tasks, terms));
        if is_swapped {
            // The workers' parts of the result are written there after the commit.
            run.results = ResultBuffer::gathered_in(resources.heap.allocate(output_bytes));
        }
        run
    }

    /// Takes out of `tasks` those that a `device` or a scale model lets peers do by reading.
    fn offer(
        &self,
        call: &OpenCall<'_>,
        device: Option<&dyn DeviceMemory>,
        tasks: &mut Vec<Task>,
        context: &mut Context<'_>,
    ) {
        let neighbours = &self.resources.neighbours;
        let is_readable = || call.buffers.alone(|it| neighbours.is_readable(it.input()));
        if device.is_none() && !(neighbours.is_model() && is_readable() == Some(true)) {
            return;
        }
        let Some(base) = call.buffers.alone(|it| base_of(it)) else { return };
        let least_bytes = self.resources.network.scale.shrink(LEAST_OFFERED_BYTES);
        let takes = |peer, bytes| match device {
            None => bytes >= least_bytes,
            Some(_) => neighbours.has_mapped_device(context.members.rank_of(peer)),
        };
        let input = (base, device.is_some());
        let kind = DataKind::Offer { number: self.planned(), signature: call.signature };
        for (peer, offer) in offer::offer(tasks, input, call.reduction.dtype.bytes(), takes) {
            let body = encode(&offer);
            let body = match device {
                None => body.into(),
                Some(it) => it.attach_input(fill(self.resources.heap.allocate(body.len()), &body)),
            };
            context.send(peer, kind, body);
        }
    }

    /// Sends a peer, as a piece, the offered slice that `body` says it could not read.
    fn send_unread(
        &self,
        to: Member,
        number: u64,
        &OpenCall { buffers, signature, .. }: &OpenCall<'_>,
        body: &[u8],
        context: &mut Context<'_>,
    ) {
        if let Ok((tag, address, bytes)) = postcard::from_bytes::<Unread>(body)
            && let Some(reading) = buffers.claim().read()
            && let Some(base) = reading.look(base_of)
            && let Some(start) = (address as usize).checked_sub(base)
            && buffers.lengths()[0].checked_sub(start).is_some_and(|rest| bytes <= rest)
            && let Some(slice) = reading.input_at(start..start + bytes, &mut vec![0; bytes])
        {
            let label =
                Label { number, signature, tag, partial: false, staged: false, compressed: false };
            let piece = fill(self.resources.heap.allocate(bytes), slice);
            context.send_piece(to, label, piece, Class::Bulk);
        }
    }
}
