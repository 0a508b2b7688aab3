//! Atomic commit: one outcome for each collective, whatever fails.
//!
//! It is two-phase commit (Gray, *Notes on Data Base Operating Systems*, 1978) along a tree, with nothing
//! written to disk. That protocol blocks if its coordinator is lost, so the decision is shared with two
//! *witnesses* on other servers, as in Paxos Commit (Gray and Lamport, 2006) with three acceptors.
//!
//! A communicator lives in *epochs*. Within one, its collectives are numbered from 1; number 0 is the
//! join. A member votes for a number once it and its whole subtree hold the result of the same call. The
//! root's vote *proposes* the number, and **it commits when either witness accepts that.** Two ranks or two
//! servers have no third party among them, and one process of the store stands in for it: see [`Motion`].
//! Five servers or more have more witnesses, and it then takes most of the deciders.
//!
//! Outcomes rest on [`Evidence`] alone, which only members make, and which none ever takes back:
//!
//! - A collective is OK if it is known to have committed. Every member then has its result.
//! - It has failed if some member has *frozen* its vote below it, or if most of the deciders have accepted a [`Round`]
//!   to that effect. Of two sides, it is enough that both witnesses have *refused* it, or one and the arbiter.
//! - A member that can prove neither is *fenced*: it claims neither.
//!
//! So a call whose outcome is due is settled by any member that has not voted for it, or else by most of the
//! *deciders*, which are the root and the witnesses. If it has committed after all, the epoch goes on. Otherwise a *close* ends it.
//!
//! The job's log carries evidence, and orders closes and changes of process. It may lose any of that, and give
//! each member another order, at no cost to safety. A process that takes over a rank knows nothing of its
//! predecessor's votes, so it sits out the epoch in which the log announces it. In case members differ on which
//! that was, joins and evidence name their *roster*, and count only among those who have the same.
//!
//! That gives each number one outcome. The callers, though, know only how many calls they have made, and
//! while an epoch ends some make more than others. So each member counts its caller's calls, refused ones
//! included, and the join agrees on the highest count. **The epoch's first collective is the call after
//! that one on every member.** A member that is behind refuses the calls in between, which some other
//! caller has already seen fail. One that is given a call beyond them, without a new join, ends the epoch.
//! A replacement has no count, so after its join all calls are refused until all give one step.
//!
//! Nothing here knows the time. Freezing, refusing, closing and fencing are safe at any moment; when they are
//! *wise* is decided elsewhere. That is what lets a model checker explore this very code.

mod evidence;
mod join;
mod ledger;
mod motion;
mod participant;
mod round;
mod tree;
mod voter;

pub use evidence::Evidence;
pub use join::{Agreement, Ballot, Count, Intent, Start};
pub use ledger::{Fact, Ledger, Record};
pub use motion::{Instance, Motion, Ruling};
pub use participant::{Admission, MemberState, Output, Participant};
pub use round::{Round, Seats};
pub use tree::Tree;
pub use voter::{CallDigest, CommitMessage};
