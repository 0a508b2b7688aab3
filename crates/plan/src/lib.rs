//! Turns a collective, a layout and link health into each member's tasks.
//!
//! A buffer is cut into *chunks*. Each chunk travels in one *channel*, which names the member that
//! handles it in every server, and along one *tree* of servers: up it to be summed, down it to be
//! spread. A schedule is a family of such trees, and a weight for each. Choosing the weights so that
//! a degraded server has fewer children is all there is to re-planning.
//!
//! | Module | Question that it answers |
//! |---|---|
//! | `forest`, `ring`, `grouping` | Which trees are there? |
//! | `balance` | How much of the buffer should each carry? |
//! | `ownership`, `axis` | Where in the buffer does a server's share lie? |
//! | `ordered_flat` | How does one level keep the order of two? |
//! | `channels` | What if a channel has no link? |
//! | `exemption` | Who owns what in such a channel? |
//! | `widths` | How much of the buffer does it carry? |
//! | `cut` | Which elements go along which? |
//! | `writer` | What does one member do for one chunk? |
//! | `thrift` | What is a short call better without? |
//! | `exchange` | What if two servers have little to sum? |
//! | `direct` | What about data that is neither summed nor spread? |
//!
//! Members plan apart and must agree to the element. So only integer instructions are used here, which
//! give the same bits on every machine and in every thread. Fractions are `real`'s soft floats.

#![deny(clippy::float_arithmetic)]

mod axis;
mod balance;
mod channels;
mod cursor;
mod cut;
mod direct;
mod exchange;
mod exemption;
mod forest;
mod grouping;
mod ordered_flat;
mod ordered_ring;
mod ownership;
mod planner;
mod rails;
mod real;
mod regions;
mod ring;
mod shares;
mod task;
mod thrift;
mod tree;
mod widths;
mod writer;

use serde::{Deserialize, Serialize};

pub use cursor::{Cursor, MOST_SHARES};
pub use graywire_topology::{Layout, Member};
pub use planner::Planner;
pub use task::{Action, FlowClass, Input, Task};

/// The shape of the trees.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Schedule {
    /// As `Tree`, but few servers ignore the leaf groups and halve their hops if the collective is
    /// small, or if the uplinks have room.
    #[default]
    Auto,
    /// Every tree is a path round the servers.
    ///
    /// It gains a comparison with the rings of other libraries; no gain in time is recorded. It is not the default
    /// because an all-reduce of N servers takes 2 (N - 1) hops. Choose it to stand for such a ring. See
    /// `journal/schedules.md`.
    Ring,
    /// Every server owns some slices, first within its leaf group, then across groups.
    ///
    /// It gains one shape for every size of call; no gain in time is recorded. It is not the default because `Auto`
    /// saves hops where it can. Choose it to rule that out in a comparison. See `journal/schedules.md`.
    Tree,
}

/// What moves where. `n` is the call's count of elements and `size` the count of members.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Collective {
    /// No data.
    Barrier,
    /// `n` in and `n` out everywhere.
    AllReduce,
    /// `n` in everywhere, `n` out at this member.
    Reduce(Member),
    /// `n` in at this member, `n` out at the others.
    Broadcast(Member),
    /// `n` in and `size * n` out everywhere.
    AllGather,
    /// `size * n` in and `n` out everywhere.
    ReduceScatter,
    /// `n` in everywhere, `size * n` out at this member.
    Gather(Member),
    /// `size * n` in at this member, `n` out everywhere.
    Scatter(Member),
    /// Consecutive runs of the input go to each member in turn; `n` is unused.
    AllToAll {
        /// Elements for each member.
        send: Vec<usize>,
        /// Elements from each member.
        receive: Vec<usize>,
    },
}

/// Everything about one call that its plan depends on.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Shape {
    /// What moves where.
    pub collective: Collective,
    /// The call's `n`.
    pub elements: usize,
    /// The size of one element.
    pub element_bytes: usize,
    /// The usual size of one server's partial sum, in percent of the native size.
    pub partial_percent: u32,
    /// The local reductions and their order must depend on nothing but the layout, the options and the size.
    pub fixed_order: bool,
    /// Differs from call to call, so that rounding does not always burden the same member.
    pub turn: u32,
}

/// Settings that every member shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Options {
    /// The shape of the trees.
    pub schedule: Schedule,
    /// The size of piece to aim for.
    pub piece_bytes: usize,
    /// What that would be with standard frames, where it can be under 16 KiB. A fixed order follows only this.
    pub standard_piece_bytes: Option<usize>,
    /// How much a member has in flight at once.
    pub window_bytes: usize,
    /// Whether the uplinks could carry all that the NICs can.
    pub non_blocking: bool,
    /// How many spines they go to, or 0 if that is not known.
    pub spines: u32,
    /// Whether the limit is the processor, by what each message costs it and by its cache, and not the wire.
    pub processor_bound: bool,
    /// Whether every server has as many NICs for the job, however many members it has.
    pub has_equal_nics: bool,
}

/// A server that has lost some of its bandwidth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DegradedServer {
    /// The server, as the layout numbers it.
    pub server: u32,
    /// What is left, in thousandths; at least 1.
    pub permille: u16,
    /// Bit `n` is set if its member `n` has no link of its own to use.
    #[serde(rename = "lanes_out")]
    pub channels_out: u64,
    /// Bit `n` is set if its link on rail `n` is out of service.
    #[serde(default)]
    pub rails_out: u64,
}
