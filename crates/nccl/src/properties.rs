//! What NCCL is told of a device, in each version's layout.

use std::ffi::{CStr, c_char, c_int};
use std::io::Result;
use std::ptr;

use crate::comm::MOST_BYTES;
use crate::plugin::Plugin;

pub const NAME: &CStr = c"graywire";
pub const POINTER_HOST: c_int = 1;
const POINTER_CUDA: c_int = 2;
const POINTER_DMA_BUF: c_int = 4;

/// The versions differ in how many devices can be merged, and in what follows the last common field.
#[repr(C)]
pub struct Properties<const MERGED: usize, T> {
    name: *const c_char,
    pci_path: *const c_char,
    guid: u64,
    pointer_support: c_int,
    registration_is_global: c_int,
    force_flush: c_int,
    mbits: c_int,
    port: c_int,
    latency: f32,
    max_comms: c_int,
    max_receives: c_int,
    device_type: c_int,
    device_version: c_int,
    merged_count: c_int,
    merged: [c_int; MERGED],
    max_p2p_bytes: usize,
    max_collective_bytes: usize,
    tail: T,
}

pub trait Tail {
    const VALUE: Self;
}

/// `maxMultiRequestSize`.
#[repr(C)]
pub struct TailV11(c_int);
/// The same, and then `railId` and `planeId`, which are undefined.
#[repr(C)]
pub struct TailV12(c_int, i16, i16);

impl Tail for () {
    const VALUE: Self = ();
}

impl Tail for TailV11 {
    const VALUE: Self = Self(1);
}

impl Tail for TailV12 {
    const VALUE: Self = Self(1, -1, -1);
}

impl<const MERGED: usize, T: Tail> Properties<MERGED, T> {
    pub fn of(plugin: &'static Plugin, number: c_int) -> Result<Self> {
        let (index, device) = plugin.device(number)?;
        let gpus = if plugin.node.takes_gpu_memory() { POINTER_CUDA | POINTER_DMA_BUF } else { 0 };
        Ok(Self {
            name: device.name.as_ptr(),
            pci_path: device.pci_path.as_deref().map_or(ptr::null(), CStr::as_ptr),
            // NCCL takes devices of one GUID and port to share their bandwidth.
            guid: index as u64,
            pointer_support: POINTER_HOST | gpus,
            registration_is_global: 0,
            force_flush: 0,
            mbits: device.mbits,
            port: 0,
            latency: 0.0,
            max_comms: 65_536,
            max_receives: 1,
            device_type: 0,
            device_version: 0,
            merged_count: 1,
            merged: std::array::from_fn(|at| if at == 0 { number } else { 0 }),
            max_p2p_bytes: MOST_BYTES,
            max_collective_bytes: MOST_BYTES,
            tail: T::VALUE,
        })
    }
}
