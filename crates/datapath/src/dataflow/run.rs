//! One share of a collective's dataflow graph, in progress at one member.
//!
//! Each task counts the inputs that it still lacks, and is queued when none is left. A task's *pace*,
//! its [`FlowClass`], says what else it must wait for: nothing, a local peer's credit, or room in the
//! network's window.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use graywire_plan::{Action, FlowClass, Input, Member, Task};
use graywire_sum::{Packing, Reduction};
use graywire_wire::Rank;

use super::directory::{Directory, Name};
use super::results::ResultBuffer;
use crate::compute::{Claim, DeviceMemory, Halt, Job, JobId, Product, Reach, Source};
use crate::garbage::Garbage;
use crate::loan::Pieces;
use crate::members::Members;
use crate::offer::{Hold, Offer, Offered, Unread};

/// What all the shares of a call have in common.
#[derive(Clone)]
pub(crate) struct Terms {
    pub signature: u64,
    pub reduction: Reduction,
    pub input: Claim,
    /// The same input, if pieces of it need not be copies.
    pub lent: Option<Bytes>,
    pub device: Option<Arc<dyn DeviceMemory>>,
    /// Whether the call is so small that it may leave rails idle.
    pub is_small: bool,
    /// Whether it has so much for each link that a slow one would have a queue.
    pub is_long: bool,
    /// Whether results may [overwrite](Claim::overwrite) the input as they come.
    pub overwrites: bool,
}

/// A task's product, where it is an operand.
pub(super) struct Piece {
    pub product: Product,
    /// The local peer that staged it, and is owed credit once it is used.
    pub staged_by: Option<Member>,
    /// Whose input it is, if it is plain elements that will be summed.
    pub origin: Member,
}

/// What became of a piece that arrived.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Arrival {
    Accepted,
    Duplicate,
    /// No task wants it, or not at that length.
    Foreign,
}

/// Why a task made no piece.
pub(super) enum Setback {
    /// Its collective will never finish here.
    Malformed,
    /// Its call has ended.
    Recalled,
    /// These members' offered slices could not be read, and the task now waits for them as pieces.
    Unreadable(Vec<(Member, Unread)>),
}

/// The place for one piece.
enum PieceSlot {
    /// An operand of this task.
    Awaited {
        task: u32,
        bytes: usize,
        takes_partial: bool,
        is_free: bool,
    },
    Filled(Piece),
    Offered(Offered),
    Used,
}

pub(crate) struct Run {
    pub terms: Terms,
    /// Each with the first of its slots. The paced ones come last, and [go first](Self::shed).
    tasks: Vec<(Task, usize)>,
    /// In the order of the tasks, so that pieces which come at about the same time lie together.
    slots: Vec<PieceSlot>,
    /// Each piece's slot.
    places: Directory<u32>,
    /// The pieces that are only to be kept, each with its bytes in the output until it has come. Most
    /// tasks are no more than that, and need not be run.
    finals: Directory<Range<usize>>,
    /// How many pieces each task still waits for.
    missing: Vec<u32>,
    /// For each pace, the tasks that come next: all the paced ones in order, and the free that are ready.
    queues: [VecDeque<usize>; 3],
    /// `None` if the plan came in parts, which mixes the paced tasks with the others.
    free_tasks: Option<usize>,
    size: usize,
    unfinished: usize,
    /// How many of those are only pieces to keep.
    awaited_finals: usize,
    begun_bytes: usize,
    pub results: ResultBuffer,
}

impl Run {
    pub fn new(tasks: Vec<Task>, terms: Terms) -> Self {
        let finals = tasks.iter().filter(|task| is_final(task)).count();
        let count = tasks.iter().flat_map(pieces).count() - finals;
        let results = ResultBuffer::over(terms.overwrites.then(|| terms.input.clone()));
        let mut run = Self {
            terms,
            tasks: Vec::with_capacity(tasks.len() - finals),
            slots: Vec::with_capacity(count),
            places: Directory::with_room_for(count),
            finals: Directory::with_room_for(finals),
            missing: Vec::with_capacity(tasks.len() - finals),
            queues: Default::default(),
            free_tasks: None,
            size: tasks.len() + count,
            unfinished: tasks.len(),
            awaited_finals: finals,
            begun_bytes: 0,
            results,
        };
        run.results.expect(tasks.iter().filter(|task| task.keep.is_some()).count());
        let mut paced = Vec::with_capacity(tasks.len() - finals);
        for task in tasks {
            match task.pace {
                FlowClass::Free => run.add(task),
                FlowClass::Stage | FlowClass::Feed => paced.push(task),
            }
        }
        run.free_tasks = Some(run.tasks.len());
        paced.into_iter().for_each(|task| run.add(task));
        run
    }

    /// Takes the next part of its plan, before any task has run.
    pub fn extend(&mut self, tasks: Vec<Task>) {
        self.free_tasks = None;
        self.size += tasks.len();
        self.unfinished += tasks.len();
        self.awaited_finals += tasks.iter().filter(|task| is_final(task)).count();
        tasks.into_iter().for_each(|task| self.add(task));
    }

    /// Returns as much of the result as it has.
    pub fn end(self, garbage: &mut Garbage) -> Pieces {
        garbage.add(self.tasks);
        garbage.add(self.slots);
        self.places.discard(garbage);
        self.finals.discard(garbage);
        self.results.into_pieces()
    }

    /// Frees all that it has.
    pub fn discard(self, garbage: &mut Garbage) {
        let result = self.end(garbage);
        garbage.add(result);
    }

    fn add(&mut self, task: Task) {
        let (index, first_slot) = (self.tasks.len(), self.slots.len());
        let element_bytes = self.terms.reduction.dtype.bytes();
        let (bytes, is_free) = (task.elements * element_bytes, task.pace == FlowClass::Free);
        if let Some(first) = task.keep.filter(|_| is_final(&task)) {
            let place = first * element_bytes..first * element_bytes + bytes;
            return pieces(&task).for_each(|name| self.finals.insert(name, place.clone()));
        }
        pieces(&task).zip(first_slot as u32..).for_each(|(name, at)| self.places.insert(name, at));
        let takes_partial = task.keep.is_none() || task.action != Action::Copy;
        let slot = |_| PieceSlot::Awaited { task: index as u32, bytes, takes_partial, is_free };
        self.slots.extend(pieces(&task).map(slot));
        let missing = self.slots.len() - first_slot;
        if !is_free || missing == 0 {
            self.queues[task.pace as usize].push_back(index);
        }
        self.missing.push(missing as u32);
        self.tasks.push((task, first_slot));
    }

    /// Whether any task of this pace is queued.
    pub fn has(&self, pace: FlowClass) -> bool {
        !self.queues[pace as usize].is_empty()
    }

    /// How large its plan is, in tasks and pieces.
    pub fn size(&self) -> usize {
        self.size
    }

    /// Frees the paced tasks once they have all run, and then the others. Those are most
    /// of its memory, and dozens of calls may be waiting for a slow server.
    pub fn shed(&mut self) {
        let is_pacing =
            self.has(FlowClass::Stage) || self.has(FlowClass::Feed) || self.begun_bytes > 0;
        let needed = match self.free_tasks.filter(|_| !is_pacing) {
            None => return,
            Some(_) if self.unfinished == self.awaited_finals => 0,
            Some(free_tasks) => free_tasks,
        };
        if let Some(&(_, first_slot)) = self.tasks.get(needed) {
            self.tasks = self.tasks.drain(..needed).collect();
            self.slots = self.slots.drain(..first_slot).collect();
        }
    }

    /// How many pieces of its result are still to come from other members.
    pub fn awaited_pieces(&self) -> usize {
        self.awaited_finals
    }

    pub fn is_finished(&self) -> bool {
        self.unfinished == 0
    }

    pub(super) fn accept(&mut self, from: Member, tag: u32, piece: Piece) -> Arrival {
        let plain_bytes = (!piece.product.partial).then_some(piece.product.bytes.len());
        match plain_bytes.and_then(|_| self.finals.get_mut((from, tag))) {
            None => {
                let place = self.place(from, tag);
                self.fill(place, plain_bytes, PieceSlot::Filled(piece))
            }
            Some(place) if place.start == place.end => Arrival::Duplicate,
            Some(place) if place.len() != piece.product.bytes.len() => Arrival::Foreign,
            Some(place) => {
                self.results.push(std::mem::take(place).start, piece.product.bytes);
                self.unfinished -= 1;
                self.awaited_finals -= 1;
                Arrival::Accepted
            }
        }
    }

    pub(super) fn accept_offer(&mut self, from: Member, owner: Rank, body: &Bytes) -> Arrival {
        let Ok(Offer { is_on_device, slices }) = postcard::from_bytes(body) else {
            return Arrival::Foreign;
        };
        let hold = if is_on_device { Hold::Offer(body.clone().into()) } else { Hold::Model(owner) };
        let arrivals = slices.into_iter().map(|(tag, address, bytes)| {
            let place = self.place(from, tag);
            self.fill(
                place,
                Some(bytes),
                PieceSlot::Offered(Offered { address, hold: hold.clone() }),
            )
        });
        arrivals.max().unwrap_or(Arrival::Foreign)
    }

    fn place(&mut self, from: Member, tag: u32) -> Option<u32> {
        self.places.get_mut((from, tag)).copied()
    }

    /// `plain_bytes` is the length of the contents, unless they are a partial sum.
    fn fill(
        &mut self,
        place: Option<u32>,
        plain_bytes: Option<usize>,
        contents: PieceSlot,
    ) -> Arrival {
        let Some(place) = place else {
            return Arrival::Foreign;
        };
        let Some(slot) = self.slots.get_mut(place as usize) else {
            return Arrival::Duplicate;
        };
        match *slot {
            PieceSlot::Awaited { task, bytes, takes_partial, is_free }
                if plain_bytes.map_or(takes_partial, |plain| plain == bytes) =>
            {
                *slot = contents;
                let missing = &mut self.missing[task as usize];
                *missing -= 1;
                if *missing == 0 && is_free {
                    self.queues[FlowClass::Free as usize].push_back(task as usize);
                }
            }
            PieceSlot::Awaited { .. } => return Arrival::Foreign,
            _ => return Arrival::Duplicate,
        }
        Arrival::Accepted
    }

    /// The next task of this pace, and whether all that it waits for is there.
    pub fn peek(&self, pace: FlowClass) -> Option<(&Task, bool)> {
        let &index = self.queues[pace as usize].front()?;
        let (task, _) = &self.tasks[index];
        let is_due = self.results.bytes() >= task.after_kept * self.terms.reduction.dtype.bytes();
        Some((task, is_due && self.missing[index] == 0))
    }

    /// Takes the task that [`peek`](Self::peek) showed to be ready, until it is [finished](Self::finish).
    pub(super) fn begin(&mut self, pace: FlowClass) -> Option<usize> {
        let index = self.queues[pace as usize].pop_front()?;
        self.begun_bytes += self.bytes_of(index);
        Some(index)
    }

    /// The size of the tasks that have begun and not finished.
    pub fn begun_bytes(&self) -> usize {
        self.begun_bytes
    }

    pub fn task(&self, index: usize) -> &Task {
        &self.tasks[index].0
    }

    pub fn bytes_of(&self, index: usize) -> usize {
        self.task(index).elements * self.terms.reduction.dtype.bytes()
    }

    /// Whether a task's piece is a copy for a local peer, which gives credit back for it.
    pub fn is_staged(&self, index: usize) -> bool {
        self.task(index).pace == FlowClass::Stage && self.terms.lent.is_none()
    }

    /// What must be computed for a task that has begun. `None` if its piece is there already.
    pub fn job(&self, id: JobId, members: &Members, packing: Packing) -> Option<Job> {
        let (Task { action, elements, keep, ref inputs, .. }, first_slot) = self.tasks[id.index];
        let (reduction, mut slots) = (self.terms.reduction, self.slots[first_slot..].iter());
        match (action, &inputs[..], slots.as_slice()) {
            // The rank that brings a result to its server puts that result on the device.
            _ if keep.is_some() && self.terms.device.is_some() => {}
            (Action::Copy, [Input::Piece { .. }], [PieceSlot::Filled(_), ..]) => return None,
            (Action::Copy, [Input::Own(_)], _) if self.terms.lent.is_some() => return None,
            _ => {}
        }
        let source = |input: &Input| match *input {
            Input::Own(first) => {
                Some(Source::Input(self.terms.input.clone(), self.range_of(first, elements)))
            }
            Input::Piece { .. } => match slots.next()? {
                PieceSlot::Filled(piece) => Some(Source::Piece(piece.product.clone())),
                PieceSlot::Offered(slice) => Some(Source::Offered(slice.clone())),
                PieceSlot::Awaited { .. } | PieceSlot::Used => None,
            },
        };
        // A job with no sources is malformed, as one that lacks any must be.
        let sources = inputs.iter().map(source).collect::<Option<_>>().unwrap_or_default();
        let (device, keep) = (self.terms.device.clone(), keep.map(|it| self.range_of(it, 0).start));
        let reach = |&to: &Member| match members.is_local(to) {
            _ if to == members.me => Reach::Own,
            true => Reach::Server,
            false => Reach::Network,
        };
        let reach = self.task(id.index).to.iter().map(reach).fold(Reach::Own, Ord::max);
        Some(Job { id, action, sources, elements, reduction, packing, reach, device, keep })
    }

    /// Notes whose inputs are at these `places` among those of a task that has yet to be finished.
    pub(super) fn note_not_finite(&self, index: usize, places: &[usize], members: &Members) {
        if places.is_empty() {
            return;
        }
        let (task, first_slot) = &self.tasks[index];
        let mut slots = self.slots[*first_slot..].iter();
        let origins = task.inputs.iter().map(|input| match *input {
            Input::Own(_) => members.me,
            Input::Piece { from, .. } => match slots.next() {
                Some(PieceSlot::Filled(piece)) => piece.origin,
                _ => from,
            },
        });
        let senders = origins.enumerate().filter(|it| places.contains(&it.0));
        self.terms.input.note_not_finite(senders.map(|it| members.rank_of(it.1)));
    }

    /// Ends a task with what came of its job, if it had one. `used` is told of each piece consumed.
    pub(super) fn finish(
        &mut self,
        index: usize,
        outcome: Result<Option<Product>, Halt>,
        mut used: impl FnMut(&Piece),
    ) -> Result<Product, Setback> {
        self.begun_bytes -= self.bytes_of(index);
        let mut product = outcome.map_err(|halt| match halt {
            Halt::Malformed => Setback::Malformed,
            Halt::Recalled => Setback::Recalled,
            Halt::Unreadable(sources) => self.await_again(index, &sources),
        })?;
        let (task, first_slot) = &self.tasks[index];
        for slot in &mut self.slots[*first_slot..][..pieces(task).count()] {
            if let PieceSlot::Filled(piece) = std::mem::replace(slot, PieceSlot::Used) {
                used(&piece);
                product = product.or(Some(piece.product));
            }
        }
        if let (None, &[Input::Own(first)], Some(lent)) =
            (&product, &task.inputs[..], &self.terms.lent)
        {
            let bytes = lent.slice(self.range_of(first, task.elements));
            product = Some(Product { bytes, partial: false });
        }
        let product = product.ok_or(Setback::Malformed)?;
        if let (Action::Copy, &[Input::Own(first)]) = (task.action, &task.inputs[..]) {
            self.results.note_copy(self.range_of(first, 0).start, &product.bytes);
        }
        if let Some(first) = task.keep {
            self.results.push(self.range_of(first, 0).start, product.bytes.clone());
        }
        self.unfinished -= 1;
        Ok(product)
    }

    /// The bytes of so many `elements`, from the `first` on.
    fn range_of(&self, first: usize, elements: usize) -> Range<usize> {
        let element_bytes = self.terms.reduction.dtype.bytes();
        first * element_bytes..(first + elements) * element_bytes
    }

    /// Puts a task back, to wait for the offered slices at these places among its inputs.
    fn await_again(&mut self, index: usize, sources: &[usize]) -> Setback {
        let (bytes, (task, first_slot)) = (self.bytes_of(index), &self.tasks[index]);
        let (is_free, mut wanted) = (task.pace == FlowClass::Free, Vec::new());
        let places = (0..task.inputs.len()).filter(|&it| !matches!(task.inputs[it], Input::Own(_)));
        for ((place, (from, tag)), slot) in
            places.zip(pieces(task)).zip(&mut self.slots[*first_slot..])
        {
            if let PieceSlot::Offered(Offered { address, .. }) = *slot
                && sources.contains(&place)
            {
                *slot =
                    PieceSlot::Awaited { task: index as u32, bytes, takes_partial: false, is_free };
                wanted.push((from, (tag, address, bytes)));
            }
        }
        self.missing[index] += wanted.len() as u32;
        if !is_free {
            self.queues[task.pace as usize].push_front(index);
        }
        Setback::Unreadable(wanted)
    }
}

/// The sender and tag of each piece that `task` takes.
fn pieces(task: &Task) -> impl Iterator<Item = Name> {
    task.inputs.iter().filter_map(|input| match *input {
        Input::Piece { from, tag } => Some((from, tag)),
        Input::Own(_) => None,
    })
}

/// Whether all that `task` does is keep one piece.
fn is_final(task: &Task) -> bool {
    (task.action, task.pace) == (Action::Copy, FlowClass::Free)
        && task.keep.is_some()
        && task.to.is_empty()
        && matches!(task.inputs[..], [Input::Piece { .. }])
}
