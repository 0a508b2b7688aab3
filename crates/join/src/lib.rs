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
pub mod cores;
mod countdown;
mod kit;
pub mod launches;
mod lease;
pub mod membership;
pub mod parts;
pub mod presence;
mod roll_call;
mod site;
pub mod spawn;
pub mod store_daemon;
mod turn;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use graywire_os::error::During;
use graywire_os::{Error, Process};
use graywire_store::Client;
use graywire_wire::Rank;

pub use build::{OWN as BUILD, decode, decode_answer, encode};
pub use countdown::Countdown;
pub use membership::Contact;
use membership::RankInfo;
pub use roll_call::Firsts;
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

/// The replacements that have been admitted. Only the names are read, which every build writes alike.
fn announced(
    store: &Client,
    timeout: Duration,
) -> Result<BTreeSet<Process>, graywire_store::Error> {
    let read = |name: &str| {
        let (rank, incarnation) = name.strip_prefix(ARRIVALS)?.split_once('/')?;
        Some(Process { rank: rank.parse().ok()?, incarnation: incarnation.parse().ok()? })
    };
    Ok(store.logged(ARRIVALS, timeout)?.iter().filter_map(|(name, _)| read(name)).collect())
}

/// Where the latest process of each rank answers an operator: on the NIC that it prefers, and on its others.
/// A process that was refused has made a claim too, so a replacement counts only once it has been announced.
pub fn control_addresses(
    store: &Client,
    timeout: Duration,
) -> io::Result<BTreeMap<Rank, (SocketAddr, Vec<SocketAddr>)>> {
    let unread = |error| io::Error::other(format!("cannot read the job's directory: {error}"));
    let claims = store.wait_all("member/", 1, timeout).map_err(unread)?;
    let announced = announced(store, timeout).map_err(unread)?;
    let claims = claims.iter().filter_map(|(name, claim)| Some((claimant(name)?, claim)));
    let mut admitted: BTreeMap<_, _> =
        claims.filter(|(it, _)| it.incarnation == 0 || announced.contains(it)).collect();
    // So has one whose rank is beyond the job's size.
    let first = admitted.values().next().map(|it| build::decode_any::<RankInfo>(it)).transpose()?;
    admitted.retain(|it, _| first.as_ref().is_some_and(|first| it.rank < first.size));
    let latest: BTreeMap<_, _> = admitted.into_iter().map(|(it, claim)| (it.rank, claim)).collect();
    let read = |(rank, claim): (Rank, &Vec<u8>)| {
        let RankInfo { control, contact, .. } = build::decode_any(claim)?;
        let others = contact
            .nics
            .iter()
            .filter(|nic| nic.ip() != control.ip() && !nic.ip().is_unspecified());
        Ok((rank, (control, others.map(|nic| (nic.ip(), control.port()).into()).collect())))
    };
    latest.into_iter().map(read).collect()
}
