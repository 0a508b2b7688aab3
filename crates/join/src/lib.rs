//! Rendezvous: how a process takes its place in a job, through a key-value store as in
//! `torch.distributed`. Unlike there, one rank can be replaced while the others run on.
//!
//! Each [launch](graywire_settings::Settings::launch) has a part of the store to itself, so a process never meets
//! those of another start.
//!
//! It claims the first free `member/INCARNATION/RANK` in the store's directory, which makes its
//! incarnation unique and publishes its addresses. In direct mode rank 0 condenses the first
//! incarnations into a [`membership`]. A later incarnation tells the job where it is through the log,
//! ahead of anything that its engine writes there. A process of another `build` gets no further than its claim.

#![allow(missing_docs, reason = "only the library's other crates use these names")]

pub mod absence;
pub mod bootstrap;
mod build;
pub mod closing;
mod contact;
pub mod cores;
mod countdown;
pub mod directory;
pub mod host;
mod kit;
pub mod launches;
mod lease;
pub mod lookout;
pub mod membership;
pub mod parts;
pub mod presence;
mod roll_call;
pub mod roster;
mod site;
mod slots;
mod spare_kit;
pub mod spawn;
pub mod store_daemon;
mod turn;

use std::time::Duration;

use graywire_os::error::During;
use graywire_os::{Error, Process};
use graywire_store::Client;
use graywire_wire::Rank;

pub use build::{OWN as BUILD, decode, decode_answer, encode};
pub use contact::Contact;
pub use countdown::Countdown;
use membership::RankInfo;
pub use roll_call::{Firsts, read_uninvited, tell_of_uninvited};
pub use turn::{Child, Jobs, Tries, Turn};

/// What the names of the log's announcements of replacements begin with.
pub const ARRIVALS: &str = "arrival/";

/// The name of a process's claim in the store's directory.
pub fn entry_of(process: Process) -> String {
    format!("member/{}/{}", process.incarnation, process.rank)
}

/// The process whose claim has this name.
pub fn claimant(name: &str) -> Option<Process> {
    let (incarnation, rank) = name.strip_prefix("member/")?.split_once('/')?;
    Some(Process { rank: rank.parse().ok()?, incarnation: incarnation.parse().ok()? })
}

/// Refuses a job of another build on the emulated fabric, which has no membership to do that.
pub fn check_build(store: &Client, rank: Rank, timeout: Duration) -> Result<(), Error> {
    let first = store.claim("build", &encode(&())?, timeout).during("comparing builds")?;
    decode(&first, "the job", &format!("rank {rank}")).map_err(Error::Settings)
}

/// Waits for `process` to have claimed its rank.
pub fn contact_of(store: &Client, process: Process, timeout: Duration) -> Result<Contact, Error> {
    let value = store
        .wait(&entry_of(process), timeout)
        .during(&format!("waiting for rank {}", process.rank))?;
    let rank_info = decode::<RankInfo>(&value, &format!("rank {}", process.rank), "this rank");
    Ok(rank_info.map_err(Error::Settings)?.contact)
}
