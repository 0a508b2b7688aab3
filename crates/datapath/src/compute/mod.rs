//! The seam between deciding what to add and adding it: sums and copies that may finish later.
//!
//! A [`Compute`] is given [`Job`]s, each of which makes one piece in the rank's heap, and the pieces
//! of committed results to write. It alone needs to know what kind of memory a caller's buffers
//! are. [`Processor`] does each job at once, on the thread that asks.

pub mod contract;
mod processor;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use graywire_plan::Action;
use graywire_sum::{Dtype, Op, Operand, Packing, Reduction, SumMode};
use graywire_wire::Time;
use smallvec::{SmallVec, smallvec};

pub use self::processor::{Processor, fill};
pub use crate::buffers::DeviceMemory;
pub use crate::loan::{Claim, Reading, Writing};
use crate::names::{GroupId, Ticket};
pub use crate::offer::Offered;

/// Something that sums and copies. Every implementation must pass [`contract::check`].
///
/// Jobs may finish in any order, or never, which fails their calls at the deadline. But a [`Reading`]
/// or a [`Writing`] keeps its call from ending, so one must be held only for work that is under way.
pub trait Compute: Send {
    /// Begins a job, and returns its end if that has come already.
    fn start(&mut self, now: Time, job: Job) -> Option<Finished>;

    /// Writes these pieces to the caller's output, now or soon, and drops them only after that.
    fn write(&mut self, now: Time, pieces: Writing);

    /// Goes on with what has been begun, and returns the next job to have ended.
    fn poll(&mut self, now: Time) -> Option<Finished>;

    /// When to poll again.
    fn next_wake(&self) -> Time;
}

/// Pairs a job with its end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct JobId {
    /// Its call's communicator.
    pub group: GroupId,
    /// Its call.
    pub purpose: Purpose,
    /// Which of the call's tasks, or of the message's pieces.
    pub index: usize,
}

/// The call that a job is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// A collective.
    Collective {
        /// Its communicator's epoch.
        epoch: u32,
        /// Its place among that epoch's calls.
        number: u64,
    },
    /// A send, which outlasts epochs.
    Send(Ticket),
}

/// The making of one piece.
pub struct Job {
    /// What its end must be called.
    pub id: JobId,
    /// What is done with the sources. A copy has one.
    pub action: Action,
    /// In the order in which they are folded.
    pub sources: SmallVec<[Source; 4]>,
    /// The length of every source and of the piece.
    pub elements: usize,
    /// The arithmetic.
    pub reduction: Reduction,
    /// Whether a partial sum should spare the processor or the links.
    pub packing: Packing,
    /// The furthest that the piece goes.
    pub reach: Reach,
    /// Its collective's buffers, if they are on a device.
    pub device: Option<Arc<dyn DeviceMemory>>,
    /// The piece's byte offset in the output, if it is part of the result.
    pub keep: Option<usize>,
}

impl Job {
    /// The copying of these bytes of a caller's input.
    pub fn copy(id: JobId, input: &Claim, bytes: Range<usize>) -> Self {
        Self {
            id,
            action: Action::Copy,
            elements: bytes.len(),
            sources: smallvec![Source::Input(input.clone(), bytes)],
            reduction: Reduction { dtype: Dtype::U8, op: Op::Sum, mode: SumMode::Exact, ranks: 1 },
            packing: Packing::Quick,
            reach: Reach::Network,
            device: None,
            keep: None,
        }
    }
}

/// Who reads a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    /// Only the rank that makes it.
    Own,
    /// Another rank of the server.
    Server,
    /// A NIC.
    Network,
}

/// Where an operand lies.
pub enum Source {
    /// At these bytes of the caller's input, which need not be memory that the processor can address.
    Input(Claim, Range<usize>),
    /// In a piece.
    Piece(Product),
    /// In the input of another rank of this server.
    Offered(Offered),
}

/// A piece's bytes, which carriers and neighbours can read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Product {
    /// The bytes.
    pub bytes: Bytes,
    /// Whether they are a partial sum, and not plain elements.
    pub partial: bool,
}

impl Product {
    fn operand(&self) -> Operand<'_> {
        if self.partial { Operand::Partial(&self.bytes) } else { Operand::Raw(&self.bytes) }
    }
}

/// The end of a job. It must come only after the job's [`Reading`] has been dropped.
#[derive(Debug)]
pub struct Finished {
    /// The job's.
    pub id: JobId,
    /// What came of it.
    pub outcome: Result<Product, Halt>,
    /// The places of the sources of a sum that were plain elements, and had a NaN or an infinity. A
    /// device does not look.
    pub not_finite: Vec<usize>,
}

/// Why a job made nothing.
#[derive(Debug, PartialEq, Eq)]
pub enum Halt {
    /// A source does not fit the job, so its collective will never finish here.
    Malformed,
    /// Its call has ended.
    Recalled,
    /// The offered sources at these places could not be read.
    Unreadable(Vec<usize>),
}

impl Finished {
    /// An end that finds no fault with any source.
    pub fn new(id: JobId, outcome: Result<Product, Halt>) -> Self {
        Self { id, outcome, not_finite: Vec::new() }
    }
}

impl From<graywire_sum::Malformed> for Halt {
    fn from(_: graywire_sum::Malformed) -> Self {
        Self::Malformed
    }
}
