//! A ring all-reduce of `u32` in NCCL's protocol Simple, on the processor.
//!
//! Each channel has a share of the elements, which goes round its ring in rounds of one chunk for each
//! rank. A chunk passes in two slices, each of which takes two steps of a connection's buffer. The
//! channels take turns on the caller's thread, so that a rank needs no more than one.

use std::ffi::c_int;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use crate::layout::{Arguments, Batch, Connection, STEPS, Work};

const SLICE_STEPS: u64 = 2;
const GRAIN_ELEMENTS: usize = 512 / size_of::<u32>();

/// What one launch has yet to do.
pub struct Kernel(Vec<Ring>);

struct Ring {
    from: *mut Connection,
    to: *mut Connection,
    input: *const u32,
    output: *mut u32,
    slices: std::vec::IntoIter<Slice>,
}

struct Slice {
    elements: Range<usize>,
    receives: bool,
    adds: bool,
    keeps: bool,
    sends: bool,
}

// SAFETY: its pointers are to memory that all of the process's threads have.
unsafe impl Send for Ring {}

static LAUNCHED: Mutex<Vec<Ring>> = Mutex::new(Vec::new());

/// `cuLaunchKernelEx`. It only notes the work, since NCCL may start its proxy after this returns.
pub unsafe extern "C" fn launch(
    _: usize,
    _: usize,
    _: usize,
    extra: &[*const Arguments; 2],
) -> c_int {
    let start = extra[1];
    // SAFETY: that is how NCCL passes the arguments, and all that they point to is in host memory.
    unsafe {
        let Arguments { communicator, channel_mask, storage, .. } = *start;
        for (block, channel) in (0..64).filter(|it| channel_mask >> it & 1 == 1).enumerate() {
            let batch = &*start.add(1).cast::<Batch>().add(block);
            assert_eq!((storage, batch.mask.count_ones()), (0, 1), "it plays one call at a time");
            let works = start.byte_add(batch.offset as usize).cast::<Work>();
            let work = &*works.add(batch.mask.trailing_zeros() as usize);
            let ring = &*(*communicator).channels.add(channel);
            let from = &raw mut (**ring.peers.add(ring.previous as usize)).receive[0];
            let to = &raw mut (**ring.peers.add(ring.next as usize)).send[0];
            let (size, place) = ((*communicator).size as usize, ring.place as usize);
            let (share, chunk) = share_of(work, channel);
            let slices = slices(share, chunk, size, place).into_iter();
            let Work { input, output, .. } = *work;
            LAUNCHED.lock().unwrap().push(Ring { from, to, input, output, slices });
        }
    }
    0
}

/// A channel's elements, and the length of its chunks.
fn share_of(work: &Work, channel: usize) -> (Range<usize>, usize) {
    let before = channel - usize::from(work.first_channel);
    let kind = if before == 0 { 0 } else { 1 + usize::from(channel == work.last_channel.into()) };
    let start =
        before.checked_sub(1).map_or(0, |middles| work.counts[0] + middles * work.counts[1]);
    let grains = (work.chunks >> (21 * kind)) as usize % (1 << 21);
    (start..start + work.counts[kind], grains * GRAIN_ELEMENTS)
}

/// All that the rank at this `place` does, in order. NCCL's proxy counts on their number, and an
/// empty one is a message too.
fn slices(share: Range<usize>, longest_chunk: usize, size: usize, place: usize) -> Vec<Slice> {
    let mut slices = Vec::new();
    for round in share.clone().step_by(size * longest_chunk) {
        let chunk = longest_chunk.min((share.end - round).div_ceil(size).next_multiple_of(4));
        for hop in 0..2 * size - 1 {
            let start = round + (place + 2 * size - 1 - hop) % size * chunk;
            // As with NCCL's kernel, a short chunk is all in its first slice.
            let first = chunk.div_ceil(2).next_multiple_of(16).max(longest_chunk / 64).min(chunk);
            let [start, middle, end] = [0, first, chunk].map(|it| share.end.min(start + it));
            slices.extend([start..middle, middle..end].map(|elements| Slice {
                elements,
                receives: hop > 0,
                adds: hop < size,
                keeps: hop >= size - 1,
                sends: hop < 2 * size - 2,
            }));
        }
    }
    slices
}

impl Kernel {
    pub fn take_launched() -> Self {
        Self(std::mem::take(&mut LAUNCHED.lock().unwrap()))
    }

    pub fn has_ended(&self) -> bool {
        self.0.iter().all(|it| it.slices.len() == 0)
    }

    /// Has each channel take a slice if it can, and says whether any did.
    ///
    /// # Safety
    /// The launch's communicator and buffers must still exist.
    pub unsafe fn advance(&mut self) -> bool {
        // SAFETY: the caller vouches for them.
        self.0.iter_mut().fold(false, |any, ring| unsafe { ring.advance() } | any)
    }
}

impl Ring {
    unsafe fn advance(&mut self) -> bool {
        let Some(slice) = self.slices.as_slice().first() else { return false };
        let (start, count) = (slice.elements.start, slice.elements.len());
        // SAFETY: the counts of steps say that this end alone may use those parts of the buffers.
        unsafe {
            let (from, to) = (&mut *self.from, &mut *self.to);
            let has_come = (*from.tail).load(Acquire) >= from.step + SLICE_STEPS;
            let has_room = (*to.head).load(Acquire) + STEPS >= to.step + SLICE_STEPS;
            if slice.receives && !has_come || slice.sends && !has_room {
                return false;
            }
            let (own, kept) = (self.input.add(start), self.output.add(start));
            let result = if slice.sends { to.place() } else { kept };
            result.copy_from(if slice.receives { from.place() } else { own }, count);
            if slice.receives && slice.adds {
                let sums = std::slice::from_raw_parts_mut(result, count).iter_mut();
                let terms = std::slice::from_raw_parts(own, count);
                sums.zip(terms).for_each(|(sum, &term)| *sum = sum.wrapping_add(term));
            }
            if slice.keeps && slice.sends {
                kept.copy_from(result, count);
            }
            if slice.receives {
                from.step += SLICE_STEPS;
                (*from.head).store(from.step, Release);
            }
            if slice.sends {
                if !to.slots.is_null() {
                    let bytes = count * size_of::<u32>();
                    (*to.slots.add((to.step % STEPS) as usize))
                        .bytes
                        .store(bytes as isize, Relaxed);
                }
                to.step += SLICE_STEPS;
                (*to.tail).store(to.step, Release);
            }
        }
        self.slices.next().is_some()
    }
}

impl Connection {
    /// Where its next step lies.
    fn place(&self) -> *mut u32 {
        self.buffer.wrapping_add((self.step % STEPS) as usize * self.step_bytes as usize).cast()
    }
}
