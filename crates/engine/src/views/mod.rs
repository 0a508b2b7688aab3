//! Membership as one sequence of numbered views, as in Viewstamped Replication (Oki and Liskov,
//! 1988).
//!
//! A view says which processes are in the job, and in each subgroup that has ever shrunk. The
//! deciders of each view [choose](election) the next, and nothing goes back. To shrink, to grow
//! again and to admit a replacement are one kind of change.

pub mod election;
mod standing;
mod view;
mod votes;

pub use self::standing::Standing;
pub use self::view::ViewId;
pub(crate) use self::view::{Change, Process, View, deciders_of};
pub use self::votes::Votes;
