//! What a plan is made of.

use smallvec::SmallVec;

use crate::Member;

/// One node of a collective's dataflow graph, run by one member once its inputs are there.
///
/// It makes one *piece*, which is sent to other members, kept as part of the result, or both.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Task {
    /// Names the piece. With the sender it is unique among the pieces that any one member receives.
    pub tag: u32,
    /// The length of every input and of the piece, in elements. Never zero.
    pub elements: usize,
    /// The operands, in the order in which they are folded.
    pub inputs: SmallVec<[Input; 1]>,
    /// What is done with them.
    pub action: Action,
    /// Who gets the piece. It may include this member, for a later task of its own.
    pub to: SmallVec<[Member; 2]>,
    /// The element of the output buffer at which the piece belongs, if it is part of the result.
    pub keep: Option<usize>,
    /// What may hold the task back once its inputs are there.
    pub pace: FlowClass,
    /// How many elements of the result its member must have kept first. Only a `Feed` task waits so, and
    /// only for what earlier ones bring.
    pub after_kept: usize,
    /// Which share of the call it is in, if that is [dealt](crate::Cursor::dealing). Pieces pass only
    /// between tasks of one share, and `after_kept` counts only that share's elements.
    pub share: u8,
}

/// Where an operand comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Input {
    /// The caller's input buffer, from this element on.
    Own(usize),
    /// Another task's piece. Each is the input of exactly one task of the member that receives it.
    Piece {
        /// The member that makes it.
        from: Member,
        /// The tag of the task that makes it.
        tag: u32,
    },
}

/// What a task does with its inputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Passes on its one input unchanged.
    Copy,
    /// Reduces them into a partial sum.
    Combine,
    /// Reduces them into final elements.
    Finish,
}

/// How the executor bounds the data that is in flight.
///
/// `Stage` tasks run in the plan's order, and so do `Feed` tasks, across consecutive collectives too.
/// A plan must finish even if only one staged piece may be outstanding to each peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FlowClass {
    /// Hands own input to one peer in the server, whose `Feed` task consumes it. Waits for credit
    /// from that peer.
    Stage,
    /// Brings new data toward the network, and takes no input from another server. Waits until few
    /// enough of this member's bytes are unacknowledged.
    Feed,
    /// Runs at once.
    Free,
}
