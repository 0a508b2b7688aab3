//! Many sums and copies in one launch, since a piece takes a GPU less time than a launch does.
//!
//! A batch has an *inbox* and an *outbox*, each in pinned memory and again on the device. The inbox
//! holds the jobs and their operands from the host, and one copy takes it to the device. The kernel
//! itself writes what it makes to the pinned outbox, since only the kernel knows the lengths.

#![allow(unsafe_code)]

use std::ops::Range;
use std::ptr::null_mut;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use cudarc::driver::result::stream::StreamKind;
use cudarc::driver::{result, sys};
use graywire_sum::{Dtype, Op, Reduction, SumMode};

use crate::memory::Mapping;
use crate::{Device, Error, Span};

// From here to `Work`, all is as in `kernels/warp.cuh` and `kernels/job.cuh`.
const THREADS: u32 = 512;
const BLOCK_ELEMENTS: usize = 256;
const MALFORMED: u32 = u32::MAX;
/// What a partial sum is aligned to, and how much more than its own bytes may be read.
const QUAD_BYTES: usize = 16;

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Copy,
    Ordered,
    Combine,
    Finish,
}

const DTYPES: [Dtype; 3] = [Dtype::Bf16, Dtype::F16, Dtype::F32];

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct KernelOperand {
    data: u64,
    starts: u64,
    bytes: u64,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct KernelJob {
    operands: u64,
    out: u64,
    echo: u64,
    plain: u32,
    partials: u32,
    elements: u32,
    room: u32,
    divisor: u32,
    kind: u32,
    dtype: u32,
    _padding: u32,
}

/// Something that the kernel can do with operands.
#[derive(Clone, Copy)]
pub struct Work {
    kind: Kind,
    /// The length of plain elements.
    bytes: usize,
    elements: usize,
    divisor: u32,
    dtype: u32,
}

impl Work {
    /// Copies so many `bytes`.
    pub fn copy(bytes: usize) -> Self {
        Self { kind: Kind::Copy, bytes, elements: bytes, divisor: 1, dtype: 0 }
    }

    /// As [`Reduction::finish`], for sums and averages of floats of 32 bits or fewer.
    pub fn finish(reduction: Reduction, elements: usize) -> Option<Self> {
        Some(Self {
            kind: if reduction.mode == SumMode::Exact { Kind::Finish } else { Kind::Ordered },
            bytes: elements.checked_mul(reduction.dtype.bytes()).filter(|&bytes| bytes > 0)?,
            elements,
            divisor: match reduction.op {
                Op::Sum => 1,
                Op::Avg if reduction.is_defined() => reduction.ranks,
                _ => return None,
            },
            dtype: DTYPES.iter().position(|&it| it == reduction.dtype)? as u32,
        })
    }

    /// As [`Reduction::combine`], for the same. The packing is tight, which spares PCIe.
    pub fn combine(reduction: Reduction, elements: usize) -> Option<Self> {
        let work = Self::finish(reduction, elements)?;
        let kind = if work.kind == Kind::Finish { Kind::Combine } else { Kind::Ordered };
        Some(Self { kind, divisor: 1, ..work })
    }
}

/// Where an operand lies. An exact sum's operand on the host is a partial sum unless it is as long
/// as plain elements.
#[derive(Clone)]
#[allow(missing_docs)]
pub enum Place {
    Host(Bytes),
    Device(Span),
}

impl Place {
    fn bytes(&self) -> usize {
        match self {
            Self::Host(bytes) => bytes.len(),
            Self::Device(span) => span.bytes(),
        }
    }
}

/// One job of a batch.
#[derive(Clone)]
pub struct Order {
    /// What is done.
    pub work: Work,
    /// In the order in which they are folded.
    pub operands: Vec<Place>,
    /// Where the product stays on the device, if anywhere.
    pub out: Option<Span>,
    /// Whether the product comes to the host.
    pub is_fetched: bool,
    /// How long the product may be, unless `out` says.
    pub room: usize,
}

impl Order {
    /// Its product goes only to the host, and has room for any but wild data.
    pub fn fetched(work: Work, operands: Vec<Place>) -> Self {
        let extra = if work.kind == Kind::Combine { work.bytes / 8 * 9 + 256 } else { 0 };
        Self { work, operands, out: None, is_fetched: true, room: work.bytes + extra }
    }

    /// Its product goes only to `out`.
    pub fn kept(work: Work, operands: Vec<Place>, out: Span) -> Self {
        Self { out: Some(out), is_fetched: false, ..Self::fetched(work, operands) }
    }

    /// Whether the kernel would stay within the operands and the room.
    fn is_sound(&self, room: usize) -> bool {
        let takes_partials = matches!(self.work.kind, Kind::Combine | Kind::Finish);
        let fits = |place: &Place| {
            place.bytes() == self.work.bytes || takes_partials && matches!(place, Place::Host(_))
        };
        let element_bytes = (self.work.bytes / self.work.elements.max(1)).max(1) as u64;
        !self.operands.is_empty()
            && self.operands.iter().all(fits)
            && self.spans().all(|span| span.address().is_multiple_of(element_bytes))
            && (room >= self.work.bytes || self.work.kind == Kind::Combine)
    }

    fn spans(&self) -> impl Iterator<Item = &Span> {
        let operands = self.operands.iter().filter_map(|place| match place {
            Place::Host(_) => None,
            Place::Device(span) => Some(span),
        });
        operands.chain(&self.out)
    }
}

/// What came of an order.
#[derive(Debug, PartialEq, Eq)]
pub enum Outcome<'a> {
    /// The product, which is empty unless it was to be fetched.
    Made(&'a [u8]),
    /// The partial sum takes so many bytes, which is more than its room.
    NeedsRoom(usize),
    /// An operand is no partial sum of that many elements.
    Malformed,
}

/// A stream, and the orders for its next launch.
pub struct Batch {
    device: Arc<Device>,
    stream: sys::CUstream,
    /// The inbox and then the outbox. The device addresses this memory as the host does.
    pinned: *mut u8,
    /// The same again.
    on_device: Span,
    box_bytes: usize,
    /// How much of the inbox and of the outbox is taken.
    taken: [usize; 2],
    jobs: Vec<KernelJob>,
    held: Vec<Span>,
}

// SAFETY: the pinned memory is the batch's alone, and CUDA's handles belong to no thread.
unsafe impl Send for Batch {}

const INBOX: usize = 0;
const OUTBOX: usize = 1;

impl Batch {
    /// Each of its boxes holds `box_bytes`, up to 32 MiB, which keeps the longest partial sum's
    /// length within 31 bits.
    pub fn new(device: &Arc<Device>, box_bytes: usize) -> Result<Self, Error> {
        let box_bytes = box_bytes.clamp(1, 32 << 20).next_multiple_of(QUAD_BYTES);
        let mut batch = Self {
            device: device.clone(),
            stream: null_mut(),
            pinned: null_mut(),
            on_device: Mapping::create(device, 2 * box_bytes)?.span(),
            box_bytes,
            taken: [0; 2],
            jobs: Vec::new(),
            held: Vec::new(),
        };
        device.with(|| {
            batch.stream = result::stream::create_with_priority(StreamKind::NonBlocking, -1)?;
            // SAFETY: the memory is as long as what is written.
            unsafe {
                batch.pinned =
                    result::malloc_host(2 * box_bytes, sys::CU_MEMHOSTALLOC_DEVICEMAP)?.cast();
                batch.pinned.write_bytes(0, 2 * box_bytes);
            }
            Ok(())
        })?;
        // A kernel's first launch may wait for all of the GPU's other work, so it is done now.
        batch.push(&Order::fetched(Work::copy(0), vec![Place::Host(Bytes::new())]));
        batch.run()?;
        Ok(batch)
    }

    /// Whether it has no order.
    pub fn is_empty(&self) -> bool {
        self.jobs.is_empty()
    }

    /// Takes an order, unless that has no room here or its operands' lengths do not fit its work.
    pub fn push(&mut self, order: &Order) -> bool {
        let before = self.taken;
        let job = self.place(order);
        let after = self.taken;
        let job = job.filter(|_| self.take_tables(self.jobs.len() + 1).is_some());
        self.taken = if job.is_some() { after } else { before };
        self.jobs.extend(job);
        self.held.extend(order.spans().filter(|_| job.is_some()).cloned());
        job.is_some()
    }

    /// Carries out the orders, and returns what came of each. An error ends the CUDA context.
    pub fn run(&mut self) -> Result<Vec<Outcome<'_>>, Error> {
        let (jobs, _held) = (std::mem::take(&mut self.jobs), std::mem::take(&mut self.held));
        let tables = self.take_tables(jobs.len()).filter(|_| !jobs.is_empty());
        self.taken = [0; 2];
        let Some([table, lengths]) = tables else { return Ok(Vec::new()) };
        self.pinned()[table.clone()].copy_from_slice(bytemuck::cast_slice(&jobs));
        let mut arguments = [self.on_device(&table), self.on_host(&lengths)];
        // SAFETY: `place` has checked that each job stays within memory that is held until the
        // stream is idle, and the kernel checks the offsets within partial sums.
        self.device.with(|| unsafe {
            let (to, from) = (self.on_device.address(), self.pinned.cast());
            sys::cuMemcpyHtoDAsync_v2(to, from, table.end, self.stream).result()?;
            let (grid, block) = ((jobs.len() as u32, 1, 1), (THREADS, 1, 1));
            let arguments = &mut arguments.each_mut().map(|it| std::ptr::from_mut(it).cast());
            let launched =
                result::launch_kernel(self.device.kernel, grid, block, 0, self.stream, arguments);
            result::stream::synchronize(self.stream).and(launched)
        })?;
        let (device, base, pinned) = (self.device.clone(), self.pinned as u64, &*self.pinned());
        device.bytes_to_device.fetch_add(table.end, Relaxed);
        device.bytes_to_host.fetch_add(lengths.len(), Relaxed);
        let outcome = |(job, &length): (&KernelJob, &u32)| match length {
            MALFORMED => Outcome::Malformed,
            _ if length > job.room => Outcome::NeedsRoom(length as usize),
            _ if job.echo == 0 => Outcome::Made(&[]),
            _ => {
                device.bytes_to_host.fetch_add(length as usize, Relaxed);
                Outcome::Made(&pinned[(job.echo - base) as usize..][..length as usize])
            }
        };
        Ok(jobs.iter().zip(bytemuck::cast_slice(&pinned[lengths])).map(outcome).collect())
    }

    /// Finds room for all that an order needs.
    fn place(&mut self, order: &Order) -> Option<KernelJob> {
        let (work, room) = (order.work, order.out.as_ref().map_or(order.room, Span::bytes));
        if !order.is_sound(room) || room.max(work.bytes) > self.box_bytes {
            return None;
        }
        let operands = order.operands.iter().map(|place| self.place_operand(place, work));
        let mut operands = operands.collect::<Option<Vec<_>>>()?;
        operands.sort_by_key(|operand| operand.starts != 0);
        let plain = operands.partition_point(|operand| operand.starts == 0);
        let needs_outbox = order.is_fetched || order.out.is_none();
        let product = self.take(OUTBOX, if needs_outbox { room } else { 0 })?;
        Some(KernelJob {
            operands: self.post(bytemuck::cast_slice(&operands))?,
            out: order.out.as_ref().map_or(self.on_device(&product), Span::address),
            echo: if order.is_fetched { self.on_host(&product) } else { 0 },
            plain: plain as u32,
            partials: (operands.len() - plain) as u32,
            elements: work.elements as u32,
            room: room as u32,
            divisor: work.divisor,
            kind: work.kind as u32,
            dtype: work.dtype,
            _padding: 0,
        })
    }

    fn place_operand(&mut self, place: &Place, work: Work) -> Option<KernelOperand> {
        let data = match place {
            Place::Host(bytes) => self.post(bytes)?,
            Place::Device(span) => span.address(),
        };
        let mut operand = KernelOperand { data, starts: 0, bytes: place.bytes() as u64 };
        if place.bytes() != work.bytes {
            let starts = self.take(OUTBOX, 4 * work.elements.div_ceil(BLOCK_ELEMENTS))?;
            operand.starts = self.on_device(&starts);
        }
        Some(operand)
    }

    /// Room for so many jobs, and for their products' lengths.
    fn take_tables(&mut self, jobs: usize) -> Option<[Range<usize>; 2]> {
        Some([self.take(INBOX, jobs * size_of::<KernelJob>())?, self.take(OUTBOX, 4 * jobs)?])
    }

    /// Puts `bytes` in the inbox, and returns where the device will find them.
    fn post(&mut self, bytes: &[u8]) -> Option<u64> {
        let range = self.take(INBOX, bytes.len())?;
        self.pinned()[range.clone()].copy_from_slice(bytes);
        Some(self.on_device(&range))
    }

    /// Room in one of the boxes, with a spare quad after it.
    fn take(&mut self, side: usize, bytes: usize) -> Option<Range<usize>> {
        let start = side * self.box_bytes + self.taken[side];
        let taken = self.taken[side] + bytes.next_multiple_of(QUAD_BYTES) + QUAD_BYTES;
        self.taken[side] = Some(taken).filter(|&it| it <= self.box_bytes)?;
        Some(start..start + bytes)
    }

    fn on_device(&self, range: &Range<usize>) -> u64 {
        self.on_device.address() + range.start as u64
    }

    fn on_host(&self, range: &Range<usize>) -> u64 {
        self.pinned as u64 + range.start as u64
    }

    fn pinned(&mut self) -> &mut [u8] {
        // SAFETY: the memory is that long, and the GPU touches it only within `run`.
        unsafe { std::slice::from_raw_parts_mut(self.pinned, 2 * self.box_bytes) }
    }
}

impl Drop for Batch {
    fn drop(&mut self) {
        // SAFETY: the stream is idle. The driver refuses what was never made.
        let _ = self.device.with(|| unsafe {
            result::stream::destroy(self.stream).and(result::free_host(self.pinned.cast()))
        });
    }
}
