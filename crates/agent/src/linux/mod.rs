//! What the agent uses of Linux.

pub mod colours;
pub mod netlink;
pub mod nic_errors;
pub mod packet;
pub mod strays;
mod sys;
