//! A caller's memory that keeps its address, and that neighbours read where it lies.
//!
//! A *bucket* is a block of the heap, mapped a second time at an address of its own. A call lends
//! the block to the neighbours like any piece, and a lent block must not change under its readers.
//! A call that commits has no readers left. One that fails may have a reader that is paused, and must
//! still give the memory back at once. So the bucket is then *detached*: its address becomes a
//! copy-on-write view of the block, and the caller's writes no longer reach it. A [`fork`] detaches
//! it too. A later call attaches it again. See `journal/buckets.md`.

#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::{Deref, DerefMut, Range};
use std::ptr::NonNull;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use graywire_engine::{Buffers, Pieces};
use graywire_os::fork::ProcessLocal;
use parking_lot::Mutex;

use self::block::{Block, Stock};
use self::kept::Keeper;
pub use self::kept::{KeptResult, Uncopied};
use self::pages::{Backing, Pages};
use super::heap::{SharedHeap, WeakHeap};
use super::mapping::Mapping;

mod block;
mod fitness;
mod fork;
mod kept;
mod pages;

/// A smaller input is staged as quickly.
const LEAST_BYTES: usize = 256 << 10;

/// One rank's buckets.
pub struct Buckets {
    heap: WeakHeap,
    stock: ProcessLocal<Arc<Stock>>,
    /// By address.
    known: Mutex<BTreeMap<usize, Weak<Pages>>>,
}

/// Bytes with any contents. A forked child has a copy of them, as of any memory.
pub struct Bucket(ProcessLocal<Arc<Pages>>);

/// An input in a bucket, from the start of a call until its end.
pub struct LentInput {
    pages: Arc<Pages>,
    bytes: Bytes,
    keeper: Weak<Keeper>,
}

struct View {
    block: Arc<Block>,
    range: Range<usize>,
}

impl Buckets {
    pub fn new(heap: &SharedHeap) -> Self {
        let stock = ProcessLocal::new(Arc::<Stock>::default());
        let swept = Arc::downgrade(&stock);
        heap.before_sweep(move || swept.upgrade().iter().for_each(|it| it.sweep()));
        Self { heap: heap.downgrade(), stock, known: Mutex::default() }
    }

    /// `None` if ordinary memory would do as well, or if the heap has no room.
    pub fn allocate(&self, bytes: usize) -> Option<Bucket> {
        let heap = self.open_heap().filter(|_| bytes >= LEAST_BYTES)?;
        let (block, place) = (self.stock.take(&heap, bytes)?, Mapping::private(bytes).ok()?);
        block.attach(&place).ok()?;
        block::populate(&place);
        let (backing, keeper) = (Backing { block, is_attached: true }.into(), Mutex::default());
        let pages = Arc::new(Pages { place, backing, keeper });
        fork::cover(&pages);
        let mut known = self.known.lock();
        known.retain(|_, it| it.strong_count() > 0);
        known.insert(pages.place.base().addr().get(), Arc::downgrade(&pages));
        Some(Bucket(ProcessLocal::new(pages)))
    }

    /// `None` unless `input` lies in a bucket that is attached, or can be. That takes a copy of the
    /// input, for `patience` at most, so it is for the caller's thread. Nothing may write the input
    /// until its call has ended.
    pub fn lend(&self, input: &[u8], patience: Duration) -> Option<LentInput> {
        let heap = (input.len() >= LEAST_BYTES).then(|| self.open_heap())??;
        self.stock.reclaim();
        let address = input.as_ptr().addr();
        let (start, pages) = (self.known.lock().range(..=address).next_back())
            .and_then(|(start, it)| Some((address - start, it.upgrade()?)))?;
        let range = Some(start..start + input.len()).filter(|it| it.end <= pages.place.bytes())?;
        let keeper = std::mem::take(&mut *pages.keeper.lock());
        // Another thread may be writing any part that this call does not have.
        if range.len() == pages.place.bytes() {
            self.attach_again(&heap, &pages, input, patience);
        }
        let backing = pages.backing.lock();
        let view = backing.is_attached.then(|| View { block: backing.block.clone(), range });
        drop(backing);
        Some(LentInput { bytes: Bytes::from_owner(view?), pages, keeper })
    }

    fn open_heap(&self) -> Option<SharedHeap> {
        self.heap.upgrade().filter(|it| !it.is_retired())
    }

    /// Copies the `contents` of a detached bucket to its block, once that has no readers. A block that
    /// a child may have is left to it. No lock is held meanwhile, since the engine's thread may need it.
    fn attach_again(
        &self,
        heap: &SharedHeap,
        pages: &Pages,
        contents: &[u8],
        patience: Duration,
    ) -> Option<()> {
        let backing = pages.backing.lock();
        let old = (!backing.is_attached).then_some(&backing.block)?;
        let own = (!old.is_inherited()).then(|| (backing.has_readers(), old.clone()));
        drop(backing);
        let block = match own {
            Some((has_readers, block)) => (!has_readers).then_some(block)?,
            None => self.stock.take(heap, contents.len())?,
        };
        // SAFETY: the block has no readers. `contents` may show some of its pages, and so may a
        // child that is forked meanwhile, but those are written with what they hold already.
        unsafe { block.fill(contents, patience) }.then_some(())?;
        let _no_fork = fork::exclude();
        let mut backing = pages.backing.lock();
        (!block.is_inherited()).then(|| block.attach(&pages.place).ok())??;
        *backing = Backing { block, is_attached: true };
        Some(())
    }
}

impl LentInput {
    /// The input as it lies in the heap.
    pub fn bytes(&self) -> Bytes {
        self.bytes.clone()
    }

    /// Takes the call's `result`, if that has been asked for and is all of the bucket.
    pub fn keep_result(&self, result: &mut Pieces) {
        if let Some(keeper) = self.keeper.upgrade()
            && result.iter().map(|it| it.1.len()).sum::<usize>() == self.pages.place.bytes()
        {
            keeper.keep(std::mem::take(result));
        }
    }

    /// Ends a call that has not committed. Its readers keep what they were lent, whatever the
    /// caller writes next.
    ///
    /// If the kernel refuses that, the process ends, which leaves the block as it is.
    pub fn withdraw(self) {
        let Self { pages, bytes, .. } = self;
        drop(bytes);
        let mut backing = pages.backing.lock();
        if backing.has_readers()
            && let Err(error) = backing.detach(&pages.place)
        {
            let _ = writeln!(
                std::io::stderr(),
                "graywire: a bucket that another rank may be summing cannot be given back: {error}"
            );
            std::process::abort();
        }
    }
}

impl AsRef<[u8]> for View {
    fn as_ref(&self) -> &[u8] {
        &self.block.bytes()[self.range.clone()]
    }
}

impl Bucket {
    /// Has the bucket's next call, which must be an all-reduce of all of it in place, leave its result
    /// in what this returns, if it can. The bucket then keeps the input. `None` in a forked child.
    pub fn keep_next_result(&self) -> Option<KeptResult> {
        let pages = (!self.0.is_inherited()).then_some(&self.0)?;
        let (kept, keeper) = KeptResult::new(pages.backing.lock().block.heap().clone());
        *pages.keeper.lock() = keeper;
        Some(kept)
    }

    /// All of it, for a binding that cannot keep a borrow.
    pub fn memory(&self) -> NonNull<[u8]> {
        NonNull::slice_from_raw_parts(self.0.place.base(), self.0.place.bytes())
    }
}

impl Deref for Bucket {
    type Target = [u8];
    fn deref(&self) -> &[u8] {
        // SAFETY: it is mapped while the bucket lives, and only `deref_mut` changes its contents.
        unsafe { self.memory().as_ref() }
    }
}

impl DerefMut for Bucket {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as above. No neighbour reads these pages once their call has ended.
        unsafe { self.memory().as_mut() }
    }
}

/// Works in place.
impl Buffers for Bucket {
    fn input(&self) -> &[u8] {
        self
    }
    fn output(&mut self) -> &mut [u8] {
        self
    }
}

#[cfg(test)]
mod tests;
