//! One collective's dataflow graph, in progress at one member.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use graywire_plan::{Action, Input, Member, Pace, Task};
use graywire_sum::{Malformed, Operand, Reduction};
use graywire_transport::Heap;
use graywire_wire::Rank;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::Kit;
use super::kept::Kept;
use super::offer::{LEAST_OFFERED_BYTES, Lease, Offer, Offered};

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

/// Why a task could not run. Its collective will never finish here.
pub(super) enum Halt {
    Malformed,
    /// A peer no longer stands by the input that it offered.
    Withdrawn,
}

impl From<Malformed> for Halt {
    fn from(_: Malformed) -> Self {
        Self::Malformed
    }
}

enum Slot {
    Awaited,
    Filled(Piece),
    Offered(Offered),
    Used,
}

pub(super) struct Run {
    reduction: Reduction,
    tasks: Vec<Task>,
    /// Each awaited piece, by sender and tag, with the task that it is for.
    slots: FxHashMap<(Member, u32), (usize, Slot)>,
    /// How many pieces each task still waits for.
    missing: Vec<u32>,
    /// For each pace, the tasks that come next: all the paced ones in order, and the free that are ready.
    queues: [VecDeque<usize>; 3],
    unfinished: usize,
    lease: Option<Lease>,
    pub kept: Kept,
}

impl Run {
    pub fn new(tasks: Vec<Task>, reduction: Reduction, kept: Kept) -> Self {
        let mut slots = FxHashMap::with_capacity_and_hasher(2 * tasks.len(), Default::default());
        let mut missing = vec![0; tasks.len()];
        let mut queues: [VecDeque<usize>; 3] = Default::default();
        for (index, task) in tasks.iter().enumerate() {
            for input in &task.inputs {
                if let Input::Piece { from, tag } = *input {
                    slots.insert((from, tag), (index, Slot::Awaited));
                    missing[index] += 1;
                }
            }
            if task.pace != Pace::Free || missing[index] == 0 {
                queues[task.pace as usize].push_back(index);
            }
        }
        Self {
            reduction,
            unfinished: tasks.len(),
            tasks,
            slots,
            missing,
            queues,
            lease: None,
            kept,
        }
    }

    pub fn is_finished(&self) -> bool {
        self.unfinished == 0
    }

    /// Finishes at once the tasks that would stage for `readers`, by making them offers.
    pub fn offer(
        &mut self,
        input: &[u8],
        lease: Lease,
        readers: &BTreeSet<Member>,
    ) -> BTreeMap<Member, Offer> {
        let (guard, element_bytes) =
            (self.lease.insert(lease).guard(), self.reduction.dtype.bytes());
        let mut offers = BTreeMap::new();
        self.queues[Pace::Stage as usize].retain(|&index| {
            let task = &self.tasks[index];
            let ([Input::Own(first)], [peer]) = (task.inputs.as_slice(), task.to.as_slice()) else {
                return true;
            };
            let bytes = task.elements * element_bytes;
            if bytes < LEAST_OFFERED_BYTES || !readers.contains(peer) || task.keep.is_some() {
                return true;
            }
            let address = input[first * element_bytes..][..bytes].as_ptr() as u64;
            let offer = offers.entry(*peer).or_insert(Offer { guard, slices: Vec::new() });
            offer.slices.push((task.tag, address, bytes));
            self.unfinished -= 1;
            false
        });
        offers
    }

    pub fn accept(&mut self, from: Member, tag: u32, piece: Piece) -> Arrival {
        let plain_bytes = (!piece.partial).then_some(piece.bytes.len());
        self.fill(from, tag, plain_bytes, Slot::Filled(piece))
    }

    pub fn accept_offer(&mut self, from: Member, owner: Rank, body: &[u8]) -> Arrival {
        let Ok(Offer { guard, slices }) = postcard::from_bytes(body) else {
            return Arrival::Foreign;
        };
        let arrivals = slices.into_iter().map(|(tag, address, bytes)| {
            self.fill(from, tag, Some(bytes), Slot::Offered(Offered { owner, address, guard }))
        });
        arrivals.max().unwrap_or(Arrival::Foreign)
    }

    /// `plain_bytes` is the length of the contents, unless they are a partial sum.
    fn fill(
        &mut self,
        from: Member,
        tag: u32,
        plain_bytes: Option<usize>,
        contents: Slot,
    ) -> Arrival {
        let Some((index, slot)) = self.slots.get_mut(&(from, tag)) else {
            return Arrival::Foreign;
        };
        let task = &self.tasks[*index];
        if !matches!(slot, Slot::Awaited) {
            return Arrival::Duplicate;
        }
        let fits = match plain_bytes {
            None => task.keep.is_none() || task.action != Action::Copy,
            Some(bytes) => bytes == task.elements * self.reduction.dtype.bytes(),
        };
        if !fits {
            return Arrival::Foreign;
        }
        *slot = contents;
        self.missing[*index] -= 1;
        if self.missing[*index] == 0 && task.pace == Pace::Free {
            self.queues[Pace::Free as usize].push_back(*index);
        }
        Arrival::Accepted
    }

    /// The next task of this pace, and whether all that it waits for is there.
    pub fn peek(&self, pace: Pace) -> Option<(&Task, bool)> {
        let &index = self.queues[pace as usize].front()?;
        let task = &self.tasks[index];
        let is_due = self.kept.bytes() >= task.after_kept * self.reduction.dtype.bytes();
        Some((task, is_due && self.missing[index] == 0))
    }

    /// Runs the task that [`peek`](Self::peek) showed to be ready. `used` is told of each piece consumed.
    pub fn execute(
        &mut self,
        pace: Pace,
        input: &[u8],
        kit: &Kit,
        scratch: &mut Vec<u8>,
        mut used: impl FnMut(&Piece),
    ) -> Result<(&Task, Piece), Halt> {
        let task = &self.tasks[self.queues[pace as usize].pop_front().ok_or(Malformed)?];
        let element_bytes = self.reduction.dtype.bytes();
        let bytes = task.elements * element_bytes;
        scratch.resize(scratch.len().max(task.inputs.len() * bytes), 0);
        let operands = task.inputs.iter().zip(scratch.chunks_mut(bytes)).map(|(source, room)| {
            let (from, tag) = match *source {
                Input::Own(first) => {
                    let own = input.get(first * element_bytes..).and_then(|rest| rest.get(..bytes));
                    return own.map(Operand::Raw).ok_or(Halt::Malformed);
                }
                Input::Piece { from, tag } => (from, tag),
            };
            match self.slots.get(&(from, tag)) {
                Some((_, Slot::Filled(piece))) => Ok(piece.operand()),
                Some((_, Slot::Offered(slice))) => slice
                    .fetch(&*kit.neighbours, room)
                    .then_some(Operand::Raw(room))
                    .ok_or(Halt::Withdrawn),
                _ => Err(Halt::Malformed),
            }
        });
        let operands: SmallVec<[_; 16]> = operands.collect::<Result<_, _>>()?;
        let is_passed_on = |source: &Input| match *source {
            Input::Piece { from, tag } => {
                matches!(self.slots.get(&(from, tag)), Some((_, Slot::Filled(_))))
            }
            Input::Own(_) => false,
        };
        let mut product = match task.action {
            Action::Copy if task.inputs.iter().all(is_passed_on) => None,
            _ => Some(make(task, &operands, &self.reduction, &*kit.heap)?),
        };
        drop(operands);

        for source in &task.inputs {
            if let Input::Piece { from, tag } = *source
                && let Some((_, slot)) = self.slots.get_mut(&(from, tag))
                && let Slot::Filled(piece) = std::mem::replace(slot, Slot::Used)
            {
                used(&piece);
                product = product.or(Some((piece.bytes, piece.partial)));
            }
        }
        let (bytes, partial) = product.ok_or(Malformed)?;
        if let Some(first) = task.keep {
            self.kept.push(first * element_bytes, &bytes);
        }
        self.unfinished -= 1;
        Ok((task, Piece { bytes, partial, staged_by: None }))
    }
}

/// The task's new bytes, and whether they are a partial.
fn make(
    task: &Task,
    operands: &[Operand<'_>],
    reduction: &Reduction,
    heap: &dyn Heap,
) -> Result<(Bytes, bool), Malformed> {
    let native_bytes = task.elements * reduction.dtype.bytes();
    match (task.action, operands) {
        (Action::Copy, [Operand::Raw(plain)]) => Ok((share(plain, heap), false)),
        (Action::Copy, _) => Err(Malformed),
        (Action::Finish, ..) => {
            let mut block = heap.allocate(native_bytes);
            reduction.finish(operands, (*block).as_mut())?;
            Ok((block.freeze(native_bytes), false))
        }
        (Action::Combine, ..) => {
            // A second try costs a whole fold, so leave room for data that is wider than usual.
            let usual_bytes =
                native_bytes * reduction.partial_percent(reduction.ranks) as usize / 100;
            let mut room = usual_bytes + (usual_bytes - native_bytes.min(usual_bytes)) + 256;
            loop {
                let mut block = heap.allocate(room);
                let length = reduction.combine(operands, task.elements, (*block).as_mut())?;
                if length <= room {
                    return Ok((block.freeze(length), true));
                }
                room = length;
            }
        }
    }
}

/// Copies the caller's bytes to where peers and NICs can read them.
pub(super) fn share(bytes: &[u8], heap: &dyn Heap) -> Bytes {
    let mut block = heap.allocate(bytes.len());
    (*block).as_mut().copy_from_slice(bytes);
    block.freeze(bytes.len())
}
