//! Atomic commit: one outcome for each collective, whatever fails.
//!
//! The fast path is two-phase commit (Gray, *Notes on Data Base Operating Systems*, 1978) along a tree, with
//! nothing written to disk. That protocol blocks if its coordinator is lost. Here the members then terminate
//! through the job's log, which the store orders, so consensus is paid for only after a failure.
//!
//! A communicator lives in *epochs*. Within one, its collectives are numbered from 1; number 0 is the
//! join. A member votes for a number once it and its whole subtree hold the result, and the root's vote
//! is the commit. So **nothing commits beyond any member's last vote**, and that is all the safety
//! argument needs:
//!
//! - A member that *freezes* does not vote again before the next close, and puts its last vote in the job's log.
//! - A *close* in the log commits up to the lowest vote that was frozen before it, or that its writer
//!   was told in a vote poll. That is at least what any member has committed, and every member reads
//!   the same log, so no collective is both OK and failed. The rest fail, and the epoch ends.
//! - But if it commits every call that was due, and no process has gone, nothing has to fail. The epoch then
//!   *resumes*: members vote again, the votes that were frozen no longer count, and no later close commits less.
//! - A member that holds less than the record says, or that gives up before it has read the record, is
//!   *fenced*: it claims neither.
//! - A process that takes over a rank knows nothing of its predecessor's votes, so it sits out the epoch
//!   in which the log announces it.
//!
//! That gives each number one outcome. The callers, though, know only how many calls they have made, and
//! while an epoch ends some make more than others. So each member counts its caller's calls, refused ones
//! included, and the join agrees on the highest count. **The epoch's first collective is the call after
//! that one on every member.** A member that is behind refuses the calls in between, which some other
//! caller has already seen fail. One that is given a call beyond them, without a new join, ends the epoch.
//!
//! Nothing here knows the time. Freezing, closing and fencing are safe at any moment; when they are
//! *wise* is decided elsewhere. That is what lets a model checker explore this very code.

mod ledger;
mod participant;
mod tree;
mod vote_poll;
mod voter;

pub use ledger::{Fact, LastVote, Ledger, Record};
pub use participant::{Admission, MemberState, Output, Participant};
pub use tree::Tree;
pub use voter::{CallDigest, CommitMessage};
