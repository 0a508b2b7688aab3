//! The buffers by which one queue pair sends and receives notes. They last until its fence.

use std::cell::UnsafeCell;
use std::io;
use std::sync::Arc;

use graywire_rdma::{DEPTH, NOTE_BYTES};

use crate::abi::{ACCESS_LOCAL_WRITE, Mr, Owned, Sge};
use crate::device::Device;

/// A ring for sends, and one for receives. It has whole pages, since a forked child lacks those.
#[repr(align(4096))]
struct Rings(UnsafeCell<[[[u8; NOTE_BYTES]; DEPTH]; 2]>);

/// The fields are dropped in their order.
pub(crate) struct NoteBuffers {
    region: Owned<Mr>,
    rings: Box<Rings>,
    _device: Arc<Device>,
}

// SAFETY: only the one `Notes` that is made of it touches the rings.
unsafe impl Sync for NoteBuffers {}

/// Uses those buffers in turn. A queue holds no more requests than a ring has buffers, and completes them in order.
pub(crate) struct Notes {
    buffers: Arc<NoteBuffers>,
    sent: usize,
    posted: usize,
    taken: usize,
}

impl Notes {
    /// Also returns what the queue pair must keep.
    pub fn new(device: &Arc<Device>) -> io::Result<(Self, Arc<NoteBuffers>)> {
        let (rings, verbs) = (Box::new(Rings([[[0; _]; _]; _].into())), device.port.functions);
        // SAFETY: the result keeps the rings and the device.
        let region = unsafe {
            let (start, bytes) = (rings.0.get().cast(), size_of::<Rings>());
            let raw = (verbs.ibv_reg_mr)(device.domain.raw, start, bytes, ACCESS_LOCAL_WRITE);
            Owned::new("registering a queue pair's buffers", raw, verbs.ibv_dereg_mr)?
        };
        let buffers = Arc::new(NoteBuffers { region, rings, _device: device.clone() });
        Ok((Self { buffers: buffers.clone(), sent: 0, posted: 0, taken: 0 }, buffers))
    }

    /// Copies `note` to where the next send is to read it.
    pub fn stage(&mut self, note: &[u8]) -> Sge {
        let (place, bytes) = (self.place(0, self.sent), note.len().min(NOTE_BYTES));
        // SAFETY: it fits, and the last send from there has completed.
        unsafe { place.copy_from(note.as_ptr(), bytes) };
        self.sent += 1;
        self.entry(place, bytes)
    }

    /// Where the next receive is to write.
    pub fn room(&mut self) -> Sge {
        self.posted += 1;
        self.entry(self.place(1, self.posted - 1), NOTE_BYTES)
    }

    /// Takes the oldest receive, which has completed with so many `bytes` in it.
    pub fn take(&mut self, bytes: usize) -> Vec<u8> {
        self.taken += 1;
        // SAFETY: the NIC has done with that buffer.
        unsafe { std::slice::from_raw_parts(self.place(1, self.taken - 1), bytes.min(NOTE_BYTES)) }
            .into()
    }

    /// Whether a receive of its own is posted. Any before the first of those is the check.
    pub fn is_receiving(&self) -> bool {
        self.taken < self.posted
    }

    fn place(&self, ring: usize, count: usize) -> *mut u8 {
        self.buffers
            .rings
            .0
            .get()
            .cast::<u8>()
            .wrapping_add((ring * DEPTH + count % DEPTH) * NOTE_BYTES)
    }

    fn entry(&self, place: *mut u8, bytes: usize) -> Sge {
        // SAFETY: the region is registered.
        let lkey = unsafe { (*self.buffers.region.raw).lkey };
        Sge { addr: place.expose_provenance() as u64, length: bytes as u32, lkey }
    }
}
