//! Inputs that a rank's neighbours read where they lie, in place of staged copies.

use std::any::Any;
use std::cell::RefCell;
use std::sync::Arc;

use bytes::Bytes;
use graywire_engine::{Buffers, Pieces, PrivateHeap, SharedBuffer};

use crate::rng;
use crate::workload::Operands;

/// Stands for a bucket of the library's, whose lent bytes are the very memory that the caller has
/// back after a commit. Here they are a copy, so that it can be seen whether anyone still has them.
struct Bucket {
    operands: Operands,
    lent: Bytes,
    /// The result, if it is to be copied by the caller, as DDP's is.
    kept: Option<RefCell<Pieces>>,
}

impl Buffers for Bucket {
    fn input(&self) -> &[u8] {
        self.operands.input()
    }

    fn output(&mut self) -> &mut [u8] {
        self.operands.output()
    }

    fn lend_input(&mut self) -> Option<Bytes> {
        Some(self.lent.clone())
    }

    fn keep_result(&self, result: &mut Pieces) {
        self.kept.iter().for_each(|it| std::mem::swap(result, &mut it.borrow_mut()));
    }
}

/// In half of the seeds, puts each call's `operands` in any kind of memory. `names` stand for the call.
pub(crate) fn place(operands: Operands, seed: u64, names: &[u64]) -> Box<dyn Buffers> {
    let lends = rng::stream(seed, "lending", &[]).bool() && !operands.input.is_empty();
    match rng::stream(seed, "memory", names).u32(0..4) {
        0 if lends && operands.output.is_none() => {
            let mut shared = SharedBuffer::new(Arc::new(PrivateHeap), operands.input.len());
            shared.bytes_mut().copy_from_slice(&operands.input);
            Box::new(shared)
        }
        kind @ (1 | 2) if lends => {
            let kept = (kind == 2).then(RefCell::default);
            Box::new(Bucket { lent: operands.input.clone().into(), operands, kept })
        }
        _ => Box::new(operands),
    }
}

/// The operands that were [placed](place) in `buffers`, after a call that may have `committed`.
pub(crate) fn take_back(buffers: Box<dyn Any>, committed: bool) -> Option<Operands> {
    if let Some(shared) = buffers.downcast_ref::<SharedBuffer>() {
        return Some(Operands { input: shared.bytes().to_vec(), output: None });
    }
    match buffers.downcast::<Bucket>() {
        Ok(mut bucket) => {
            for (offset, piece) in bucket.kept.take().unwrap_or_default().into_inner() {
                bucket.output()[offset..][..piece.len()].copy_from_slice(&piece);
            }
            assert!(!committed || bucket.lent.is_unique(), "a lent input was held past its commit");
            Some(bucket.operands)
        }
        Err(other) => other.downcast().ok().map(|operands| *operands),
    }
}
