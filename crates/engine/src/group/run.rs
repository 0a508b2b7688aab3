//! One collective's dataflow graph, in progress at one member.
//!
//! Each task counts the inputs that it still lacks, and is queued when none is left. A task's *pace*,
//! its [`FlowClass`], says what else it must wait for: nothing, a local peer's credit, or room in the
//! network's window.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use graywire_plan::{Action, FlowClass, Input, Member, Task};
use graywire_sum::{Malformed, Operand, Packing, Reduction};
use graywire_wire::{Rank, prefetch};
use smallvec::SmallVec;

use super::Resources;
use super::directory::{Directory, Name};
use super::offer::{InputLease, Offer, Offered, Unread};
use super::product::make;
use super::results::{Pieces, ResultBuffer};
use crate::Buffers;
use crate::garbage::Garbage;

/// A task's product.
#[derive(Clone)]
pub(super) struct Piece {
    pub bytes: Bytes,
    pub partial: bool,
    /// The local peer that staged it, and is owed credit once it is used.
    pub staged_by: Option<Member>,
}

impl Piece {
    fn operand(&self) -> Operand<'_> {
        if self.partial { Operand::Partial(&self.bytes) } else { Operand::Raw(&self.bytes) }
    }
}

/// What became of a piece that arrived.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Arrival {
    Accepted,
    Duplicate,
    /// No task wants it, or not at that length.
    Foreign,
}

/// Why a task could not run.
pub(super) enum Halt {
    /// Its collective will never finish here.
    Malformed,
    /// These members' offered slices could not be read, and the task now waits for them as pieces.
    Unreadable(Vec<(Member, Unread)>),
}

impl From<Malformed> for Halt {
    fn from(_: Malformed) -> Self {
        Self::Malformed
    }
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

pub(super) struct Run {
    reduction: Reduction,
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
    /// Held for as long as peers may read the input.
    pub lease: Option<InputLease>,
    /// The input, if pieces of it need not be copies.
    pub lent: Option<Bytes>,
    pub results: ResultBuffer,
}

impl Run {
    pub fn new(
        tasks: Vec<Task>,
        reduction: Reduction,
        lease: Option<InputLease>,
        results: ResultBuffer,
    ) -> Self {
        let finals = tasks.iter().filter(|task| is_final(task)).count();
        let count = tasks.iter().flat_map(pieces).count() - finals;
        let mut run = Self {
            reduction,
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
            lease,
            lent: None,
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

    /// Ends its lease, and returns as much of the result as it has.
    pub fn end(self, garbage: &mut Garbage) -> Pieces {
        garbage.add(self.tasks);
        garbage.add(self.slots);
        self.places.discard(garbage);
        self.finals.discard(garbage);
        self.results.into_pieces()
    }

    fn add(&mut self, task: Task) {
        let (index, first_slot) = (self.tasks.len(), self.slots.len());
        let element_bytes = self.reduction.dtype.bytes();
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
        let is_pacing = self.has(FlowClass::Stage) || self.has(FlowClass::Feed);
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

    pub fn accept(&mut self, from: Member, tag: u32, piece: Piece) -> Arrival {
        let plain_bytes = (!piece.partial).then_some(piece.bytes.len());
        match plain_bytes.and_then(|_| self.finals.get_mut((from, tag))) {
            None => {
                let place = self.place(from, tag);
                self.fill(place, plain_bytes, PieceSlot::Filled(piece))
            }
            Some(place) if place.start == place.end => Arrival::Duplicate,
            Some(place) if place.len() != piece.bytes.len() => Arrival::Foreign,
            Some(place) => {
                self.results.push(std::mem::take(place).start, piece.bytes);
                self.unfinished -= 1;
                self.awaited_finals -= 1;
                Arrival::Accepted
            }
        }
    }

    pub fn accept_offer(&mut self, from: Member, owner: Rank, body: &[u8]) -> Arrival {
        let Ok(Offer { guard, slices }) = postcard::from_bytes(body) else {
            return Arrival::Foreign;
        };
        let arrivals = slices.into_iter().map(|(tag, address, bytes)| {
            let place = self.place(from, tag);
            self.fill(place, Some(bytes), PieceSlot::Offered(Offered { owner, address, guard }))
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
        let is_due = self.results.bytes() >= task.after_kept * self.reduction.dtype.bytes();
        Some((task, is_due && self.missing[index] == 0))
    }

    /// Runs the task that [`peek`](Self::peek) showed to be ready. `used` is told of each piece consumed.
    pub fn execute(
        &mut self,
        pace: FlowClass,
        packing: Packing,
        input: &dyn Buffers,
        resources: &Resources,
        scratch: &mut Vec<u8>,
        mut used: impl FnMut(&Piece),
    ) -> Result<(&Task, Piece), Halt> {
        let index = self.queues[pace as usize].pop_front().ok_or(Malformed)?;
        let (task, first_slot) = &self.tasks[index];
        let slots = &mut self.slots[*first_slot..][..pieces(task).count()];
        for slot in &*slots {
            if let PieceSlot::Filled(piece) = slot {
                prefetch(&piece.bytes[..]);
            }
        }
        let (mut filled, mut unread) = (slots.iter().enumerate(), Vec::new());
        let element_bytes = self.reduction.dtype.bytes();
        let bytes = task.elements * element_bytes;
        scratch.resize(scratch.len().max(task.inputs.len() * bytes), 0);
        let operands = task.inputs.iter().zip(scratch.chunks_mut(bytes)).map(|(source, room)| {
            if let Input::Own(first) = *source {
                let own =
                    input.input_at(first * element_bytes..first * element_bytes + bytes, room);
                return own.map(Operand::Raw).ok_or(Malformed);
            }
            match filled.next() {
                Some((_, PieceSlot::Filled(piece))) => Ok(piece.operand()),
                Some((place, PieceSlot::Offered(slice))) => {
                    let is_read = slice.fetch(&*resources.neighbours, room);
                    unread.extend((!is_read).then_some((place, slice.address)));
                    Ok(Operand::Raw(room))
                }
                _ => Err(Malformed),
            }
        });
        let operands: SmallVec<[_; 16]> = operands.collect::<Result<_, _>>()?;
        if !unread.is_empty() {
            drop(operands);
            return Err(self.await_again(index, &unread));
        }
        let is_passed_on = slots.len() == task.inputs.len()
            && slots.iter().all(|it| matches!(it, PieceSlot::Filled(_)));
        let mut product = match (task.action, &task.inputs[..], &self.lent) {
            (Action::Copy, ..) if is_passed_on => None,
            (Action::Copy, &[Input::Own(first)], Some(lent)) => {
                Some((lent.slice(first * element_bytes..first * element_bytes + bytes), false))
            }
            _ => Some(make(task, &operands, &self.reduction, packing, &*resources.heap)?),
        };
        drop(operands);

        for slot in slots {
            if let PieceSlot::Filled(piece) = std::mem::replace(slot, PieceSlot::Used) {
                used(&piece);
                product = product.or(Some((piece.bytes, piece.partial)));
            }
        }
        let (bytes, partial) = product.ok_or(Malformed)?;
        if let Some(first) = task.keep {
            self.results.push(first * element_bytes, bytes.clone());
        }
        self.unfinished -= 1;
        Ok((&self.tasks[index].0, Piece { bytes, partial, staged_by: None }))
    }

    /// Puts a task back, to wait for the slices at these places among its slots and these addresses.
    fn await_again(&mut self, index: usize, unread: &[(usize, u64)]) -> Halt {
        let (task, first_slot) = &self.tasks[index];
        let (bytes, is_free) =
            (task.elements * self.reduction.dtype.bytes(), task.pace == FlowClass::Free);
        self.missing[index] += unread.len() as u32;
        if !is_free {
            self.queues[task.pace as usize].push_front(index);
        }
        let wanted = unread.iter().filter_map(|&(place, address)| {
            self.slots[first_slot + place] =
                PieceSlot::Awaited { task: index as u32, bytes, takes_partial: false, is_free };
            pieces(task).nth(place).map(|(from, tag)| (from, (tag, address, bytes)))
        });
        Halt::Unreadable(wanted.collect())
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
