//! Moves and sums the bytes of a rank's calls. It opens no socket, reads no clock, and decides no
//! outcome: the engine says which calls to run and when they have ended.
//!
//! Every data thread of a rank has the same three parts. [`Links`] take messages to and from the
//! same thread of other ranks. For each communicator's epoch, a dataflow runs the thread's shares
//! of the calls. It leaves its messages in an [`Output`], whose [`Compute`](compute::Compute) does
//! the sums and copies.
//!
//! ```text
//!   engine      calls, outcomes                       orders, reports
//!                 |      ^                               |      ^
//!                 v      |                               v      |
//!   thread 0    Dealer: plans, deals   -- shares -->   Worker (threads 1 to 7)
//!               dataflow/                              dataflow/
//!               compute/, through a Loan               compute/, through a Claim
//!               Links                                  Links
//! ```
//!
//! The engine calls the first thread's parts inline, so a call of one round changes no thread.

mod buffers;
mod carried;
mod compressor;
pub mod compute;
mod config;
mod counters;
mod dataflow;
mod dealer;
mod demand;
mod dispatch;
mod garbage;
mod links;
mod loan;
mod lookout;
mod members;
mod message;
mod names;
mod neighbours;
mod offer;
mod orders;
mod output;
mod resources;
mod shared_buffer;
mod strain;
mod worker;

pub use buffers::Buffers;
pub use carried::{Carriage, MOST_CARRIED_BYTES};
pub use config::{CarrierKind, Config, Detection, Network, Policy, Uplinks};
pub use counters::{NicCounters, Totals};
pub use dataflow::ShareProgress;
pub use dealer::{Dealer, OpenCall};
pub use demand::Demand;
pub use dispatch::{MOST_WORKERS, Orders};
pub use garbage::Garbage;
pub use links::{Budget, Links};
pub use loan::{Loan, Pieces};
pub use lookout::{Halted, Lookout, Repair};
pub use members::Members;
pub use message::{DataKind, Header, Label, Message, Outgoing, Words};
pub use names::{GroupId, Ticket};
pub use neighbours::Neighbours;
pub use orders::{Command, Epoch, Fragments, News, Order, Report, Share};
pub use output::{Context, Output};
pub use resources::Resources;
pub use shared_buffer::SharedBuffer;
pub use worker::{LEAST_SHARED_BYTES, Worker, worker_for};
