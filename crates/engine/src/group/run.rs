//! One collective's dataflow graph, in progress at one member.

use std::collections::VecDeque;

use bytes::Bytes;
use graywire_plan::{Action, Input, Member, Pace, Task};
use graywire_sum::{Malformed, Operand, Reduction};
use graywire_transport::Heap;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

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
        if self.partial {
            Operand::Partial(&self.bytes)
        } else {
            Operand::Raw(&self.bytes)
        }
    }
}

/// What became of a piece that arrived.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Arrival {
    Accepted,
    Duplicate,
    /// No task wants it, or not at that length.
    Foreign,
}

enum Slot {
    Awaited,
    Filled(Piece),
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
    /// The result so far, by byte offset in the output.
    pub kept: Vec<(usize, Bytes)>,
}

impl Run {
    pub fn new(tasks: Vec<Task>, reduction: Reduction) -> Self {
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
            kept: Vec::new(),
        }
    }

    pub fn is_finished(&self) -> bool {
        self.unfinished == 0
    }

    pub fn accept(&mut self, from: Member, tag: u32, piece: Piece) -> Arrival {
        let Some((index, slot)) = self.slots.get_mut(&(from, tag)) else {
            return Arrival::Foreign;
        };
        let task = &self.tasks[*index];
        if !matches!(slot, Slot::Awaited) {
            return Arrival::Duplicate;
        }
        let fits = match piece.partial {
            true => task.keep.is_none() || task.action != Action::Copy,
            false => piece.bytes.len() == task.elements * self.reduction.dtype.bytes(),
        };
        if !fits {
            return Arrival::Foreign;
        }
        *slot = Slot::Filled(piece);
        self.missing[*index] -= 1;
        if self.missing[*index] == 0 && task.pace == Pace::Free {
            self.queues[Pace::Free as usize].push_back(*index);
        }
        Arrival::Accepted
    }

    /// The next task of this pace, and whether its inputs are there.
    pub fn peek(&self, pace: Pace) -> Option<(&Task, bool)> {
        let &index = self.queues[pace as usize].front()?;
        Some((&self.tasks[index], self.missing[index] == 0))
    }

    /// Runs the task that [`peek`](Self::peek) showed to be ready. `used` is told of each piece consumed.
    pub fn execute(
        &mut self,
        pace: Pace,
        input: &[u8],
        heap: &dyn Heap,
        mut used: impl FnMut(&Piece),
    ) -> Result<(&Task, Piece), Malformed> {
        let task = &self.tasks[self.queues[pace as usize].pop_front().ok_or(Malformed)?];
        let element_bytes = self.reduction.dtype.bytes();
        let operands = task.inputs.iter().map(|source| match *source {
            Input::Own(first) => input
                .get(first * element_bytes..(first + task.elements) * element_bytes)
                .map(Operand::Raw),
            Input::Piece { from, tag } => match self.slots.get(&(from, tag)) {
                Some((_, Slot::Filled(piece))) => Some(piece.operand()),
                _ => None,
            },
        });
        let operands: SmallVec<[_; 16]> = operands.collect::<Option<_>>().ok_or(Malformed)?;
        let mut product = make(task, &operands, &self.reduction, heap)?;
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
        self.kept.extend(
            task.keep
                .map(|first| (first * element_bytes, bytes.clone())),
        );
        self.unfinished -= 1;
        Ok((
            task,
            Piece {
                bytes,
                partial,
                staged_by: None,
            },
        ))
    }
}

/// The task's new bytes and whether they are a partial, or `None` if it passes on a piece as it is.
fn make(
    task: &Task,
    operands: &[Operand<'_>],
    reduction: &Reduction,
    heap: &dyn Heap,
) -> Result<Option<(Bytes, bool)>, Malformed> {
    let native_bytes = task.elements * reduction.dtype.bytes();
    match (task.action, task.inputs.as_slice(), operands) {
        (Action::Copy, [Input::Own(_)], [Operand::Raw(own)]) => Ok(Some((share(own, heap), false))),
        (Action::Copy, ..) => Ok(None),
        (Action::Finish, ..) => {
            let mut block = heap.allocate(native_bytes);
            reduction.finish(operands, (*block).as_mut())?;
            Ok(Some((block.freeze(native_bytes), false)))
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
                    return Ok(Some((block.freeze(length), true)));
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
