//! How NCCL 2.32.3 describes a launch to its kernel. Only the fields that the stand-in reads have
//! names. They are no public interface, so another release needs them checked against its `device.h`.

use std::sync::atomic::{AtomicIsize, AtomicU64};

/// A connection's buffer is a ring of so many steps.
pub const STEPS: u64 = 8;

/// A [`Batch`] for each channel follows it.
#[repr(C, align(16))]
pub struct Arguments {
    pub communicator: *const Communicator,
    pub channel_mask: u64,
    /// It is 0 if the work is among the arguments.
    pub storage: u8,
    _rest: [u32; 3],
}

#[repr(C)]
pub struct Batch {
    _flags: u32,
    /// Where its work is, from the start of the arguments.
    pub offset: u32,
    /// A bit for each piece of work there.
    pub mask: u64,
}

/// One collective. Its first channel, those between and its last each have their own share.
#[repr(C, align(16))]
pub struct Work {
    pub first_channel: u8,
    pub last_channel: u8,
    _flags: [u8; 6],
    pub output: *mut u32,
    pub input: *const u32,
    _registered: [usize; 4],
    pub counts: [usize; 3],
    /// Those three's chunks, in 21 bits each, and in units of 512 bytes.
    pub chunks: u64,
    _operand: u64,
}

#[repr(C)]
pub struct Communicator {
    _rank: i32,
    pub size: i32,
    _middle: [u64; 6],
    pub channels: *const Channel,
}

#[repr(C)]
pub struct Channel {
    pub peers: *const *mut Peer,
    pub previous: i32,
    pub next: i32,
    _orders: [usize; 2],
    /// This rank's place in the ring.
    pub place: i32,
    _other_algorithms: [u8; 332],
}

/// Collectives use the first connection each way.
#[repr(C)]
pub struct Peer {
    pub send: [Connection; 2],
    pub receive: [Connection; 2],
}

#[repr(C)]
pub struct Connection {
    _low_latency_buffers: [usize; 2],
    pub buffer: *mut u8,
    _registrations: [usize; 3],
    /// How many steps have been written, and how many read.
    pub tail: *const AtomicU64,
    pub head: *const AtomicU64,
    _flags: [i32; 2],
    pub step_bytes: i32,
    _exchanges: [usize; 2],
    /// What the proxy is told of each step, if the connection crosses the network.
    pub slots: *const Slot,
    /// How many steps this end has taken.
    pub step: u64,
    _rest: [u64; 5],
}

#[repr(C)]
pub struct Slot {
    _place: [usize; 2],
    pub bytes: AtomicIsize,
    _pointer: usize,
}
