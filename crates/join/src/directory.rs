//! Where each rank's latest process is. An operator reads that from the store, and every rank
//! keeps a copy, for when the store does not answer.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use graywire_os::Process;
use graywire_store::Client;
use graywire_wire::Rank;
use serde::{Deserialize, Serialize};

use crate::host::Host;
use crate::membership::{JobMembership, RankInfo};
use crate::{ARRIVALS, Contact, build, claimant};

/// What the names of the log's announcements of new addresses begin with, and what their values do.
pub const MOVES: &str = "move/";
pub const MOVE: &[u8] = b"graywire move";

/// One process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Listing {
    incarnation: u32,
    /// Where it answers an operator on the NIC that it prefers. The others have the same port.
    pub control: SocketAddr,
    addresses: Vec<IpAddr>,
    pub host: Arc<Host>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Directory(pub BTreeMap<Rank, Listing>);

impl Listing {
    pub fn of(incarnation: u32, info: &RankInfo) -> Self {
        Self::new(incarnation, &info.contact, info.control, info.host.clone())
    }

    fn new(incarnation: u32, contact: &Contact, control: SocketAddr, host: Arc<Host>) -> Self {
        let addresses = contact.nics.iter().map(SocketAddr::ip).collect();
        Self { incarnation, control, addresses, host }
    }

    /// Where else it answers.
    pub fn alternates(&self) -> impl Iterator<Item = SocketAddr> {
        let is_other = |it: &&IpAddr| **it != self.control.ip() && !it.is_unspecified();
        self.addresses.iter().filter(is_other).map(|&it| (it, self.control.port()).into())
    }

    /// Whether both have the same card as their interface of this `index`. A spare may take over IP
    /// addresses, and machines on separate networks may have one hardware address, so both count.
    pub fn shares_card(&self, other: &Self, index: usize) -> bool {
        let hardware = |it: &Self| it.host.cards.get(index).map(|it| it.hardware);
        let mut pairs = self.addresses.iter().zip(&other.addresses);
        hardware(self) == hardware(other)
            && pairs.any(|(own, theirs)| own == theirs && !own.is_unspecified())
    }
}

impl Directory {
    /// The job's first processes.
    pub fn of(membership: &JobMembership) -> Self {
        let listing = |(contact, (port, host)): (&Contact, (u16, Arc<Host>))| {
            Listing::new(0, contact, (contact.liveness_connection.ip(), port).into(), host)
        };
        Self((0..).zip(membership.contacts().zip(membership.hosts()).map(listing)).collect())
    }

    pub fn handle_arrival(&mut self, rank: Rank, listing: Listing) {
        if self.0.get(&rank).is_none_or(|it| it.incarnation < listing.incarnation) {
            self.0.insert(rank, listing);
        }
    }

    /// Takes the new address of a process's interface of this `index`.
    pub fn handle_move(&mut self, process: Process, index: usize, address: IpAddr) {
        let listing = self.0.get_mut(&process.rank);
        if let Some(listing) = listing.filter(|it| it.incarnation == process.incarnation)
            && let Some(known) = listing.addresses.get_mut(index)
        {
            if listing.control.ip() == *known {
                listing.control.set_ip(address);
            }
            *known = address;
        }
    }

    /// A process that was refused has made a claim too, so a replacement counts only once it has
    /// been announced.
    pub fn read(store: &Client, timeout: Duration) -> io::Result<Self> {
        let unread = |error| io::Error::other(format!("cannot read the job's directory: {error}"));
        let claims = store.wait_all("member/", 1, timeout).map_err(unread)?;
        let announced = announced(store, timeout).map_err(unread)?;
        let claims = claims.iter().filter_map(|(name, claim)| Some((claimant(name)?, claim)));
        let mut admitted: BTreeMap<_, _> =
            claims.filter(|(it, _)| it.incarnation == 0 || announced.contains(it)).collect();
        // So has one whose rank is beyond the job's size.
        let first = admitted.values().next().map(|it| build::decode_any::<RankInfo>(it));
        let size = first.transpose()?.map_or(0, |it| it.size);
        admitted.retain(|it, _| it.rank < size);
        let latest = BTreeMap::from_iter(admitted.into_iter().map(|it| (it.0.rank, it)));
        let mut directory = Self::default();
        for (Process { rank, incarnation }, claim) in latest.into_values() {
            directory.handle_arrival(rank, Listing::of(incarnation, &build::decode_any(claim)?));
        }
        let mut moves = store.logged(MOVES, timeout).map_err(unread)?;
        // A name ends with the time on its process's clock.
        moves.sort_by_key(|(name, _)| name.rsplit('/').next()?.parse::<u64>().ok());
        for (process, index, address) in moves.iter().filter_map(|it| read_move(&it.1)) {
            directory.handle_move(process, index, address.ip());
        }
        Ok(directory)
    }
}

/// A process, the index of its interface, and where it now listens there, if this entry says so.
pub fn read_move(entry: &[u8]) -> Option<(Process, usize, SocketAddr)> {
    postcard::from_bytes(entry.strip_prefix(MOVE)?).ok()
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
