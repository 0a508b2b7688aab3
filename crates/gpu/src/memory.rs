//! A GPU's memory, made with `cuMemCreate` so that a descriptor can share it.
//!
//! The driver counts such memory's users, so a neighbour's mapping outlives an owner that is killed.
//! Neighbours map it for reading only, so no rank can write to another, however late it wakes.

#![allow(unsafe_code)]

use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::ptr::without_provenance_mut;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use cudarc::driver::{DriverError, result, sys};
use parking_lot::Mutex;
use range_alloc::RangeAllocator;

use crate::{Device, Error};

const BY_DESCRIPTOR: sys::CUmemAllocationHandleType =
    sys::CUmemAllocationHandleType::CU_MEM_HANDLE_TYPE_POSIX_FILE_DESCRIPTOR;
const ALIGNMENT_BYTES: usize = 256;

/// Bytes that a GPU can address, which stay allocated for as long as this is held.
#[derive(Clone)]
pub struct Span {
    address: u64,
    bytes: usize,
    _owner: Arc<dyn Send + Sync>,
}

impl Span {
    /// Maps a neighbour's arena, from what [`Arena::share`] gave that neighbour.
    pub fn of_neighbour(
        device: &Arc<Device>,
        file: BorrowedFd<'_>,
        bytes: usize,
    ) -> Result<Self, Error> {
        let (mut handle, file) = (0, without_provenance_mut(file.as_raw_fd() as usize));
        device.with(|| {
            // SAFETY: the driver takes the descriptor itself in place of a pointer.
            unsafe { sys::cuMemImportFromShareableHandle(&raw mut handle, file, BY_DESCRIPTOR) }
                .result()
        })?;
        let access = sys::CUmemAccess_flags::CU_MEM_ACCESS_FLAGS_PROT_READ;
        Ok(Mapping::new(device, handle, bytes, access)?.span())
    }

    /// Where the GPU finds the first byte.
    pub fn address(&self) -> u64 {
        self.address
    }

    /// Its length.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// So many `bytes` at `offset`, if they lie inside.
    pub fn part(&self, offset: usize, bytes: usize) -> Option<Self> {
        (offset.checked_add(bytes)? <= self.bytes).then(|| Self {
            address: self.address + offset as u64,
            bytes,
            ..self.clone()
        })
    }
}

/// One allocation of the driver's, in this process's address space.
pub(crate) struct Mapping {
    device: Arc<Device>,
    handle: sys::CUmemGenericAllocationHandle,
    address: u64,
    bytes: usize,
}

impl Mapping {
    /// At least so many `bytes` of new memory.
    pub fn create(device: &Arc<Device>, mut bytes: usize) -> Result<Arc<Self>, Error> {
        let (mut handle, mut granule_bytes) = (0, 0);
        // SAFETY: zeros are the properties' defaults, and every pointer is to a local.
        device.with(|| unsafe {
            let properties = &sys::CUmemAllocationProp {
                type_: sys::CUmemAllocationType::CU_MEM_ALLOCATION_TYPE_PINNED,
                requestedHandleTypes: BY_DESCRIPTOR,
                location: location(device),
                ..std::mem::zeroed()
            };
            let least = sys::CUmemAllocationGranularity_flags::CU_MEM_ALLOC_GRANULARITY_MINIMUM;
            sys::cuMemGetAllocationGranularity(&raw mut granule_bytes, properties, least)
                .result()?;
            bytes = bytes.max(1).next_multiple_of(granule_bytes);
            sys::cuMemCreate(&raw mut handle, bytes, properties, 0).result()
        })?;
        Self::new(device, handle, bytes, sys::CUmemAccess_flags::CU_MEM_ACCESS_FLAGS_PROT_READWRITE)
    }

    fn new(
        device: &Arc<Device>,
        handle: sys::CUmemGenericAllocationHandle,
        bytes: usize,
        flags: sys::CUmemAccess_flags,
    ) -> Result<Arc<Self>, Error> {
        let mut mapping = Self { device: device.clone(), handle, address: 0, bytes };
        let access = &sys::CUmemAccessDesc { location: location(device), flags };
        // SAFETY: the driver picks unused addresses, and refuses a length that is not the handle's.
        device.with(|| unsafe {
            sys::cuMemAddressReserve(&raw mut mapping.address, bytes, 0, 0, 0).result()?;
            sys::cuMemMap(mapping.address, bytes, 0, handle, 0).result()?;
            sys::cuMemSetAccess(mapping.address, bytes, access, 1).result()
        })?;
        Ok(Arc::new(mapping))
    }

    pub fn span(self: Arc<Self>) -> Span {
        Span { address: self.address, bytes: self.bytes, _owner: self }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        let Self { handle, address, bytes, .. } = *self;
        // SAFETY: no span is left. The driver refuses to undo a step that was never taken.
        let undo = move || unsafe {
            sys::cuMemUnmap(address, bytes);
            sys::cuMemAddressFree(address, bytes);
            sys::cuMemRelease(handle).result()
        };
        // The driver may wait for the GPU, and the last span's thread may have a deadline.
        let device = self.device.clone();
        let _ = std::thread::Builder::new().spawn(move || device.with(undo));
    }
}

fn location(device: &Device) -> sys::CUmemLocation {
    sys::CUmemLocation {
        type_: sys::CUmemLocationType::CU_MEM_LOCATION_TYPE_DEVICE,
        id: device.index,
    }
}

/// The memory from which a rank's calls take their buffers. It is made once, since the driver's
/// calls that allocate may wait for all of the GPU's other work.
pub struct Arena {
    mapping: Arc<Mapping>,
    /// `None` once it is retired.
    free: Mutex<Option<RangeAllocator<usize>>>,
}

impl Arena {
    /// At least so many `bytes`.
    pub fn new(device: &Arc<Device>, bytes: usize) -> Result<Arc<Self>, Error> {
        let mapping = Mapping::create(device, bytes)?;
        Ok(Arc::new(Self { free: Some(RangeAllocator::new(0..mapping.bytes)).into(), mapping }))
    }

    /// Its GPU.
    pub fn device(&self) -> &Arc<Device> {
        &self.mapping.device
    }

    /// All of it.
    pub fn whole(&self) -> Span {
        self.mapping.clone().span()
    }

    /// Where a span begins, if it lies inside.
    pub fn offset_of(&self, span: &Span) -> Option<u64> {
        let offset = span.address.checked_sub(self.mapping.address)?;
        (offset < self.mapping.bytes as u64).then_some(offset)
    }

    /// A descriptor for neighbours.
    pub fn share(&self) -> Result<OwnedFd, Error> {
        let mut file = -1;
        // SAFETY: the driver writes one new descriptor to the local.
        self.device().with(|| unsafe {
            let (place, handle) = ((&raw mut file).cast(), self.mapping.handle);
            sys::cuMemExportToShareableHandle(place, handle, BY_DESCRIPTOR, 0).result()?;
            Ok(OwnedFd::from_raw_fd(file))
        })
    }

    /// So many `bytes` with any contents, if there is room.
    pub fn allocate(self: &Arc<Self>, bytes: usize) -> Option<Span> {
        let size = bytes.max(1).checked_next_multiple_of(ALIGNMENT_BYTES)?;
        let range = self.with_free(|free| free.allocate_range(size))?.ok()?;
        let address = self.mapping.address + range.start as u64;
        Some(Span { address, bytes, _owner: Arc::new(Allocation { arena: self.clone(), range }) })
    }

    /// Fills `to` from a span that is as long, and waits for that.
    pub fn read(&self, from: &Span, to: &mut [u8]) -> Result<(), Error> {
        self.device().bytes_to_host.fetch_add(to.len(), Relaxed);
        // SAFETY: `copy` checks the length, and waits.
        self.copy(from, to.len(), |stream| unsafe {
            result::memcpy_dtoh_async(to, from.address(), stream)
        })
    }

    /// The same, the other way.
    pub fn write(&self, to: &Span, from: &[u8]) -> Result<(), Error> {
        self.device().bytes_to_device.fetch_add(from.len(), Relaxed);
        // SAFETY: as above.
        self.copy(to, from.len(), |stream| unsafe {
            result::memcpy_htod_async(to.address(), from, stream)
        })
    }

    /// A stream of its own keeps a copy from waiting behind the caller's work.
    fn copy(
        &self,
        span: &Span,
        bytes: usize,
        begin: impl FnOnce(sys::CUstream) -> Result<(), DriverError>,
    ) -> Result<(), Error> {
        if span.bytes() != bytes {
            return Err(DriverError(sys::CUresult::CUDA_ERROR_INVALID_VALUE).into());
        }
        self.device().with(|| {
            let stream = result::stream::create(result::stream::StreamKind::NonBlocking)?;
            let begun = begin(stream);
            // SAFETY: the stream was just made, and is not used again.
            unsafe {
                begun.and(result::stream::synchronize(stream)).and(result::stream::destroy(stream))
            }
        })
    }

    /// Allocates nothing from now on.
    pub fn retire(&self) {
        *self.free.lock() = None;
    }

    fn with_free<T>(&self, change: impl FnOnce(&mut RangeAllocator<usize>) -> T) -> Option<T> {
        (!self.device().is_inherited()).then(|| self.free.lock().as_mut().map(change))?
    }
}

struct Allocation {
    arena: Arc<Arena>,
    range: Range<usize>,
}

impl Drop for Allocation {
    fn drop(&mut self) {
        self.arena.with_free(|free| free.free_range(self.range.clone()));
    }
}
