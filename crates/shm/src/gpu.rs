//! The GPU memory that the ranks of a server share, which is lent along with their heaps' blocks.
//!
//! Each rank has an *arena* on its GPU, which its neighbours map for reading. A block of its heap may
//! have an *annex* there: an offer's is the call's input, and a result's piece's is the same piece.
//! The block holds the annex, so the loans that keep a block intact do the same for the annex. A
//! `Table` tells readers where each annex is. An annex only saves time: a reader that finds none
//! takes the bytes from the host.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use graywire_engine::compute::Compute;
use graywire_gpu::{Annexes, Arena, Device, Gpu, GpuBuffers, Span};
use graywire_os::Process;
use graywire_os::background::Background;
use graywire_os::fork::{ProcessLocal, Unshared};
use graywire_wire::Rank;
use parking_lot::Mutex;

use super::heap::SharedHeap;
use super::mapping::Mapping;
use super::table::Table;

/// A rank's arena, and its view of its neighbours'.
pub struct GpuMemory {
    own: Process,
    arena: Arc<Arena>,
    file: Unshared<OwnedFd>,
    heap: ProcessLocal<SharedHeap>,
    /// Each annex's offset, by its block's. Also the [`mark`] of each neighbour that has been mapped.
    table: Table,
    neighbours: ProcessLocal<Mutex<BTreeMap<Process, Neighbour>>>,
    /// The driver may take any time to map an arena.
    mapper: Background,
}

struct Neighbour {
    heap: Arc<Mapping>,
    table: Table,
    arena: Arc<OnceLock<Span>>,
}

/// A key that no block has.
fn mark(process: Process) -> u64 {
    1 << 63 | u64::from(process.rank) << 32 | u64::from(process.incarnation)
}

impl GpuMemory {
    /// For the rank at this `place` in its server.
    pub fn new(own: Process, place: usize, mib: u32, heap: &SharedHeap) -> io::Result<Arc<Self>> {
        let open = || {
            let arena = Arena::new(&Device::open(place)?, (mib as usize) << 20)?;
            arena.share().map(|file| (arena, Unshared::new(file)))
        };
        let (arena, file) = open().map_err(io::Error::other)?;
        Ok(Arc::new(Self {
            own,
            arena,
            file,
            table: Table::reserve(heap).ok_or(io::ErrorKind::OutOfMemory)?,
            heap: ProcessLocal::new(heap.clone()),
            neighbours: ProcessLocal::new(Mutex::default()),
            mapper: Background::new("graywire-map", usize::MAX),
        }))
    }

    /// The rank's own.
    pub fn arena(&self) -> &Arc<Arena> {
        &self.arena
    }

    /// Buffers for one all-reduce of so many `bytes`, if the arena has room.
    pub fn buffers(self: &Arc<Self>, bytes: usize) -> Option<GpuBuffers> {
        GpuBuffers::new(&self.arena, self.clone(), bytes)
    }

    /// Whether the latest process of the rank `peer` can read this rank's arena.
    pub fn is_mapped_by(&self, peer: Rank) -> bool {
        let neighbours = self.neighbours.lock();
        let latest = neighbours.iter().rfind(|(process, _)| process.rank == peer);
        latest.is_some_and(|(_, it)| it.table.get(&it.heap, mark(self.own)).is_some())
    }

    /// For the thread whose `heap` this is.
    pub fn compute(self: &Arc<Self>, heap: &SharedHeap) -> io::Result<Box<dyn Compute>> {
        Ok(Box::new(Gpu::new(&self.arena, Arc::new(heap.clone()), self.clone())?))
    }

    /// What a neighbour needs for [`add_neighbour`](Self::add_neighbour). The first word is not 0.
    pub fn greeting(&self) -> (&OwnedFd, [u64; 2]) {
        (&self.file, [self.arena.whole().bytes() as u64, self.table.offset as u64])
    }

    pub fn add_neighbour(
        self: &Arc<Self>,
        process: Process,
        heap: Arc<Mapping>,
        (file, [bytes, table]): (OwnedFd, [u64; 2]),
    ) {
        let Some(table) = Table::at(&heap, table as usize) else { return };
        let (this, arena) = (self.clone(), Arc::new(OnceLock::new()));
        self.neighbours.lock().insert(process, Neighbour { heap, table, arena: arena.clone() });
        self.mapper.add(|| {
            move || match Span::of_neighbour(this.arena.device(), file.as_fd(), bytes as usize) {
                Ok(span) => {
                    arena.get_or_init(|| span);
                    this.table.insert(this.heap.mapping(), mark(process), 0);
                }
                Err(error) => tracing::warn!("rank {}'s GPU cannot be read: {error}", process.rank),
            }
        });
    }

    /// For one that has exited. Its arena is freed once no neighbour is reading it.
    pub fn remove_neighbour(&self, process: Process) {
        self.neighbours.lock().remove(&process);
        self.table.remove(self.heap.mapping(), mark(process));
    }
}

impl Annexes for GpuMemory {
    fn attach(self: Arc<Self>, block: Bytes, annex: Span) -> Bytes {
        let places = self.heap.mapping().offset_of(&block).zip(self.arena.offset_of(&annex));
        let Some((key, offset)) = places else { return block };
        self.table.insert(self.heap.mapping(), key as u64, offset);
        Bytes::from_owner(Annexed { memory: self, key: key as u64, block, _annex: annex })
    }

    fn find(&self, block: &[u8], offset: usize, bytes: usize) -> Option<Span> {
        let find_in = |heap: &Mapping, table: Table, arena: &Span| {
            let start = table.get(heap, heap.offset_of(block)? as u64)? as usize;
            arena.part(start.checked_add(offset)?, bytes)
        };
        find_in(self.heap.mapping(), self.table, &self.arena.whole()).or_else(|| {
            self.neighbours
                .lock()
                .values()
                .find_map(|it| find_in(&it.heap, it.table, it.arena.get()?))
        })
    }
}

struct Annexed {
    memory: Arc<GpuMemory>,
    key: u64,
    block: Bytes,
    _annex: Span,
}

impl AsRef<[u8]> for Annexed {
    fn as_ref(&self) -> &[u8] {
        &self.block
    }
}

impl Drop for Annexed {
    fn drop(&mut self) {
        let GpuMemory { heap, table, arena, .. } = &*self.memory;
        match heap.is_retired() {
            // The rank has stopped, and neighbours may still be reading what it had lent them.
            true => arena.retire(),
            false => table.remove(heap.mapping(), self.key),
        }
    }
}
