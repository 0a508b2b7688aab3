//! Turns a collective, a layout and link health into each member's tasks.

#![allow(unused_variables)]

mod layout;
mod task;

use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub use layout::{Layout, Member};
pub use task::{Action, Input, Pace, Task};

/// The shape of the trees.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Schedule {
    /// Chosen by size and topology.
    #[default]
    Auto,
    /// Every tree is a path round the servers.
    Ring,
    /// Every server owns some slices, first within its leaf group, then across groups.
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
    /// The folds and their order must depend on nothing but the layout, the options and the size.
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
}

/// A server that has lost some of its bandwidth.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Weak {
    /// The server, as the layout numbers it.
    pub server: u32,
    /// What is left, in thousandths; at least 1.
    pub permille: u16,
}

/// Plans for one layout in one state of health. Members that build it alike get plans that fit.
#[derive(Debug)]
pub struct Planner {}

impl Planner {
    /// `weak` ascends by server.
    pub fn new(layout: Arc<Layout>, options: Options, weak: &[Weak]) -> Self {
        Self {}
    }
    /// `member`'s tasks.
    pub fn plan(&mut self, member: Member, shape: &Shape) -> Vec<Task> {
        todo!()
    }
}
