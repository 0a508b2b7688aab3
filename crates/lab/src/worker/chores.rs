//! The work around the timed path: making inputs, and checking results.

use std::io;
use std::sync::{Mutex, PoisonError, mpsc};
use std::time::Duration;

use graywire::Buffers;
use memmap2::{Advice, MmapMut};

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// On a machine with no idle core at all, chores would otherwise never end.
const PATIENCE: Duration = Duration::from_millis(500);

/// One tensor's memory, which serves for every step.
pub struct Buffer {
    map: MmapMut,
    bytes: usize,
}

impl Buffer {
    pub fn new(bytes: usize) -> io::Result<Self> {
        let is_large = bytes >= HUGE_PAGE_BYTES;
        // The kernel aligns a mapping for huge pages only if it is a whole number of them.
        let unit = if is_large { HUGE_PAGE_BYTES } else { 1 };
        let map = MmapMut::map_anon(bytes.max(1).next_multiple_of(unit))?;
        if is_large {
            // Without them it is only slower.
            let _ = map.advise(Advice::HugePage);
        }
        Ok(Self { map, bytes })
    }
}

impl Buffers for Buffer {
    fn input(&self) -> &[u8] {
        &self.map[..self.bytes]
    }

    fn output(&mut self) -> &mut [u8] {
        &mut self.map[..self.bytes]
    }
}

/// Does `chore` to each item, on cores that no switch or engine wants.
pub fn quietly<T: Send>(items: impl Iterator<Item = T> + Send, chore: impl Fn(T) + Sync) {
    let items = Mutex::new(items);
    let next = || items.lock().unwrap_or_else(PoisonError::into_inner).next();
    let work = || std::iter::from_fn(next).for_each(&chore);
    let (working, finished) = mpsc::channel::<()>();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            crate::os::yield_to_all();
            work();
            drop(working);
        });
        let _ = finished.recv_timeout(PATIENCE);
        work();
    });
}
