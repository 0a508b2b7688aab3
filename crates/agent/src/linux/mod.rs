//! What the agent uses of Linux.

pub mod colours;
pub mod counters;
pub mod netlink;
pub mod nic_errors;
pub mod packet;
pub mod routes;
pub mod strays;
pub mod survey;
pub mod sys;
