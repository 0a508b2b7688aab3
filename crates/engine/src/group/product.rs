//! Computes a task's piece in the heap, by copying or reducing.

use bytes::Bytes;
use graywire_plan::{Action, Task};
use graywire_sum::{Malformed, Operand, Packing, Reduction, copy_into_cache};
use graywire_transport::Heap;

/// The task's new bytes, and whether they are a partial.
pub(super) fn make(
    task: &Task,
    operands: &[Operand<'_>],
    reduction: &Reduction,
    packing: Packing,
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
            // A second try costs a whole reduction, so leave room for data that is wider than usual.
            let usual_bytes =
                native_bytes * reduction.partial_percent(reduction.ranks) as usize / 100;
            let mut room = usual_bytes + (usual_bytes - native_bytes.min(usual_bytes)) + 256;
            loop {
                let mut block = heap.allocate(room);
                let length =
                    reduction.combine(packing, operands, task.elements, (*block).as_mut())?;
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
    copy_into_cache((*block).as_mut(), bytes);
    block.freeze(bytes.len())
}
