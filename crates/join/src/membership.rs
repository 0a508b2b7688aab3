//! Who is where in direct mode, and what the network lets them all do.
//!
//! If every rank read every other's [`RankInfo`], 4,096 ranks would read 16 million. Instead rank 0
//! reads them, and publishes a [roster](crate::roster): some 25 bytes a rank, 3 more for each thread,
//! and each host's addresses and names.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use graywire_engine::{Interfaces, Network, NicMap, Policy};
use graywire_net::interface::same_subnet;
use graywire_os::Error;
use graywire_os::error::During;
use graywire_os::host::{digest, neighbourhood};
use graywire_plan::Layout;
use graywire_settings::Settings;
use graywire_store::{Client, Position};
use graywire_wire::{Key, Rank};
use serde::{Deserialize, Serialize};

use crate::absence::{self, Absence};
use crate::cores::{self, Capacity, Cores};
use crate::host::Host;
use crate::presence::Task;
use crate::roster::{ROSTER, Roster};
use crate::slots::RankSlot;
use crate::{Contact, Countdown, Firsts, Turn, decode};

/// A first guess, until the transport has measured.
pub const LINK_DELAY: Duration = Duration::from_micros(25);
/// A socket must hold this many full frames, so that several senders can have some in flight.
pub const MIN_QUEUE_FRAMES: usize = 16;

/// Words on who has not arrived, from rank 0 and the heads of the store's tree. Their names go on
/// with how many have, so that the latest comes last.
const ABSENCE: &str = "absence/";

/// What a process says of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RankInfo {
    /// Tells this process's claim from any other's.
    pub nonce: [u8; 16],
    pub contact: Contact,
    /// Where it answers an operator.
    pub control: SocketAddr,
    pub host: Arc<Host>,
    pub task: Task,
    pub turn: Turn,
    pub machine: u64,
    pub cores: Cores,
    /// How many threads it was told to have.
    pub threads: Option<usize>,
    /// Its [network namespace](graywire_os::host::network_namespace).
    pub network: u64,
    pub server: u64,
    /// The length of its subnets' longest prefix.
    pub rail_bits: u32,
    pub datagram_bytes: usize,
    pub queue_bytes: usize,
    pub size: u32,
    pub libfabric: Option<String>,
    pub policy: Policy,
}

impl RankInfo {
    fn mark(&self) -> u32 {
        digest(&self.nonce) as u32
    }
}

#[derive(Serialize, Deserialize)]
pub struct JobMembership {
    /// A digest of every first process's nonce. Some may be an earlier run's, if the store has gone back to a backup.
    salt: [u8; 16],
    #[serde(with = "crate::slots")]
    slots: Vec<RankSlot>,
    hosts: Vec<Arc<Host>>,
    pub firsts: Firsts,
    pub datagram_bytes: usize,
    queue_bytes: usize,
    cross_rail: bool,
    libfabric: Option<String>,
    policy: Policy,
}

/// Stands for the ranks with which this one shares memory.
pub fn server(settings: &Settings) -> u64 {
    settings.server.as_ref().map_or_else(neighbourhood, |name| digest(name.as_bytes()))
}

impl JobMembership {
    /// Waits for the job's roster, making it if need be, and checks that `rank_info` fits in.
    pub fn agree(
        store: &Client,
        rank: Rank,
        rank_info: &RankInfo,
        countdown: Countdown,
    ) -> Result<(Self, Roster), Error> {
        let entry = Self::meet(store, rank, rank_info.size, countdown)?;
        let (roster, body) = Roster::read(store, entry, &format!("rank {rank}"), countdown)?;
        let membership = Self::parse(&body).and_then(|it| it.admit(rank, rank_info));
        Ok((membership.map_err(Error::Settings)?, roster))
    }

    /// Reads the contents of a roster's pages.
    pub fn parse(body: &[u8]) -> Result<Self, String> {
        let membership: Self = postcard::from_bytes(body)
            .map_err(|error| format!("the job's entry in the store makes no sense: {error}"))?;
        if membership.slots.is_empty() || membership.contacts().any(|it| it.nics.is_empty()) {
            return Err("a rank has no interface".into());
        }
        Ok(membership)
    }

    /// Returns the roster's first entry.
    fn meet(store: &Client, rank: Rank, size: u32, countdown: Countdown) -> Result<Vec<u8>, Error> {
        if rank != 0 {
            return Self::wait(store, size, countdown);
        }
        // The store may end with this process, and the others could then name nobody.
        let tell = |it: &Absence| tell_of(it, store, size, countdown);
        // A store that has been refilled has the entry, but not the claims of processes that are gone.
        let wait = || store.wait_all_or("member/0/", size as usize, ROSTER, countdown.rest());
        let (entries, absence) = absence::during(store, size, countdown, || true, tell, wait);
        if let (Err(_), Some(absence)) = (&entries, absence) {
            return Err(Error::Start(absence.text));
        }
        let mut rank_infos = BTreeMap::new();
        for (name, value) in entries.during("waiting for the other ranks")? {
            if name == ROSTER {
                return Ok(value);
            }
            let rank = name.rsplit('/').next().unwrap_or_default().parse::<Rank>();
            let rank = rank.during("reading the directory")?;
            rank_infos.insert(rank, decode::<RankInfo>(&value, &format!("rank {rank}"), "rank 0"));
        }
        let rank_infos: Result<Vec<_>, _> = rank_infos.into_values().collect();
        match rank_infos.and_then(|it| Ok((Self::of(&it)?, it))) {
            Ok((membership, rank_infos)) => {
                let dated = rank_infos.iter().map(|it| it.task.dated).max().unwrap_or_default();
                let body = postcard::to_allocvec(&membership).during("listing the ranks")?;
                Roster::publish(store, (membership.salt, dated), &body, countdown)
            }
            Err(reason) => Roster::refuse(store, reason, countdown),
        }
    }

    /// Whether the job began with this very process as `rank`.
    pub fn lists(&self, rank: Rank, rank_info: &RankInfo) -> bool {
        self.slots[rank as usize].mark == rank_info.mark()
    }

    /// Waits for rank 0's entry. It goes on waiting if rank 0 gives up, since that may be started again.
    fn wait(store: &Client, size: u32, countdown: Countdown) -> Result<Vec<u8>, Error> {
        let mut told = Vec::new();
        let wait = || loop {
            match store.wait_all_or(ABSENCE, told.len() + 1, ROSTER, countdown.rest())? {
                mut entries if entries[0].0 == ROSTER => return Ok(entries.remove(0).1),
                entries => told = entries,
            }
        };
        let tell = |it: &Absence| {
            if store.position() == Position::Head {
                tell_of(it, store, size, countdown);
            }
        };
        // To find out takes every claim, so in a large job most ranks are only told.
        let is_asker = || store.position() != Position::Relayed;
        let (roster, seen) = absence::during(store, size, countdown, is_asker, tell, wait);
        let told = told.pop().map(|(_, text)| String::from_utf8_lossy(&text).into_owned());
        roster.or_else(|error: graywire_store::Error| match seen.map(|it| it.text).or(told) {
            Some(absence) => Err(Error::Start(absence)),
            None => Err(error).during("waiting for rank 0's list of the ranks"),
        })
    }

    fn of(rank_infos: &[RankInfo]) -> Result<Self, String> {
        let first = rank_infos.first().ok_or("the job has no ranks")?;
        if let Some(odd) = rank_infos
            .iter()
            .position(|rank_info| (rank_info.size, rank_info.policy) != (first.size, first.policy))
        {
            return Err(format!("ranks 0 and {odd} differ in the job's size or policy"));
        }
        if let Some(odd) = rank_infos.iter().position(|it| it.libfabric != first.libfabric) {
            return Err(format!("ranks 0 and {odd} differ in GRAYWIRE_LIBFABRIC"));
        }
        let (mut sets, mut servers) = (BTreeMap::new(), BTreeMap::new());
        let hosts =
            Vec::from_iter(BTreeSet::from_iter(rank_infos.iter().map(|it| it.host.clone())));
        let slots = rank_infos.iter().map(|rank_info| RankSlot {
            mark: rank_info.mark(),
            contact: rank_info.contact.clone(),
            control_port: rank_info.control.port(),
            host: hosts.binary_search(&rank_info.host).unwrap_or_default() as u32,
            cores: number(&mut sets, rank_info.cores.set),
            server: number(&mut servers, rank_info.server),
        });
        let mut slots = Vec::from_iter(slots);
        let (mut sharers, mut ranks) = (vec![0; sets.len()], vec![0; servers.len()]);
        slots.iter().for_each(|slot| sharers[slot.cores as usize] += 1);
        slots.iter().for_each(|slot| ranks[slot.server as usize] += 1);
        let capacity = |(it, slot): (&RankInfo, &RankSlot)| Capacity {
            threads: it.cores.threads(it.threads, sharers[slot.cores as usize]),
            shares: 1 + it.contact.workers.len(),
            ranks: ranks[slot.server as usize],
        };
        let shares = cores::shares(&Vec::from_iter(rank_infos.iter().zip(&slots).map(capacity)));
        // Only the engine sees how busy its neighbours' NICs are, so only it may depend on those.
        let mut nics = BTreeMap::new();
        let has_every_nic = |slot: &RankSlot| {
            let own = Vec::from_iter(slot.contact.nics.iter().map(SocketAddr::ip));
            *nics.entry(slot.server).or_insert_with(|| own.clone()) == own
        };
        let may_have_workers = slots.len() > 1 && slots.iter().all(has_every_nic);
        let workers = if may_have_workers { shares - 1 } else { 0 };
        slots.iter_mut().for_each(|slot| slot.contact.workers.truncate(workers));
        let least =
            |of: fn(&RankInfo) -> usize| rank_infos.iter().map(of).min().unwrap_or_default();
        let queue_bytes = least(|rank_info| rank_info.queue_bytes);
        // Rails that are separate subnets may have no route between them.
        let with_rails = servers_with_rails(&slots);
        let cross_rail = rank_infos.iter().zip(&slots).all(|(it, slot)| {
            let is_near = |nic: &SocketAddr| {
                nic.ip().is_unspecified()
                    || same_subnet(nic.ip(), first.contact.liveness_connection.ip(), it.rail_bits)
            };
            !with_rails.contains(&slot.server) || it.contact.nics.iter().all(is_near)
        });
        let nonces = Vec::from_iter(rank_infos.iter().map(|it| &it.nonce[..]));
        Ok(Self {
            salt: bytemuck::cast(["salt", "salt 2"].map(|it| Key(first.nonce).tag(it, &nonces))),
            slots,
            hosts,
            firsts: Firsts::of(rank_infos.iter().map(|it| it.turn)),
            datagram_bytes: least(|rank_info| rank_info.datagram_bytes)
                .min(queue_bytes / MIN_QUEUE_FRAMES),
            queue_bytes,
            cross_rail,
            libfabric: first.libfabric.clone(),
            policy: first.policy,
        })
    }

    fn admit(self, rank: Rank, rank_info: &RankInfo) -> Result<Self, String> {
        if (self.slots.len(), self.policy) != (rank_info.size as usize, rank_info.policy) {
            Err("this launch has another size or policy; each start needs a new GRAYWIRE_LAUNCH"
                .into())
        } else if self.slots[rank as usize].contact.nics.len() != rank_info.contact.nics.len() {
            Err(format!("rank {rank} had another number of interfaces when the job began"))
        } else if self.workers() > rank_info.contact.workers.len() {
            Err(format!(
                "the job's ranks have {0} threads each; set GRAYWIRE_WORKERS={0}",
                1 + self.workers()
            ))
        } else if self.libfabric != rank_info.libfabric {
            Err("the job began with another GRAYWIRE_LIBFABRIC".into())
        } else if self.datagram_bytes > rank_info.datagram_bytes {
            Err(format!(
                "the job's datagrams of {} bytes exceed this rank's MTU",
                self.datagram_bytes
            ))
        } else {
            Ok(self)
        }
    }

    /// The key of this run's frames. A script that gives every run the same secret would otherwise
    /// have each number its segments alike, and a recording of one could be added into the next.
    pub fn run_key(&self, secret: Key) -> Key {
        let half = |index| u128::from(secret.tag("run key", &[&[index], &self.salt]));
        Key((half(0) << 64 | half(1)).to_le_bytes())
    }

    pub fn layout(&self) -> Layout {
        Layout::with_unknown_leaves(self.slots.iter().map(|slot| slot.server))
    }

    /// Ranks of a server that have the same address share a NIC.
    pub fn map(&self) -> NicMap {
        let interfaces = |(rank, Contact { nics, liveness_connection, .. }): (usize, &Contact)| {
            // The loopback has no link to share, so ranks that have nothing else each stand for a NIC.
            let name = |(rail, nic): (usize, &SocketAddr)| {
                let dead_rail = nic.ip().is_unspecified().then_some(rail);
                (
                    nic.ip(),
                    (nic.ip().is_loopback() && nics.len() == 1).then_some(rank).or(dead_rail),
                )
            };
            Interfaces {
                names: nics.iter().enumerate().map(name).collect(),
                preferred: nics
                    .iter()
                    .position(|nic| nic.ip() == liveness_connection.ip())
                    .unwrap_or(0),
            }
        };
        let interfaces: Vec<_> = self.contacts().enumerate().map(interfaces).collect();
        NicMap::new(Arc::new(self.layout()), &interfaces)
    }

    pub fn network(&self) -> Network {
        Network {
            fabric: None,
            rate: None,
            link_delay: LINK_DELAY,
            frame_bytes: graywire_net::frame_bytes(self.datagram_bytes),
            queue_bytes: self.queue_bytes,
            cross_rail: self.cross_rail,
            uplinks: Default::default(),
            has_wires: self.contacts().flat_map(|it| &it.nics).any(|nic| !nic.ip().is_loopback()),
            scale: Default::default(),
        }
    }

    /// Where each rank's first process is.
    pub fn contacts(&self) -> impl Iterator<Item = &Contact> {
        self.slots.iter().map(|slot| &slot.contact)
    }

    /// The port at which each of those answers an operator, and its machine.
    pub fn hosts(&self) -> impl Iterator<Item = (u16, Arc<Host>)> {
        let host =
            |slot: &RankSlot| self.hosts.get(slot.host as usize).cloned().unwrap_or_default();
        self.slots.iter().map(move |slot| (slot.control_port, host(slot)))
    }

    /// How many workers every rank has.
    pub fn workers(&self) -> usize {
        self.contacts().next().map_or(0, |it| it.workers.len())
    }

    /// How many ranks compete for `rank`'s cores.
    pub fn ranks_beside(&self, rank: Rank) -> usize {
        let cores = self.slots[rank as usize].cores;
        self.slots.iter().filter(|slot| slot.cores == cores).count()
    }
}

/// The servers that have several NICs, though each of their ranks may have opened only one.
fn servers_with_rails(slots: &[RankSlot]) -> BTreeSet<u32> {
    let mut firsts = BTreeMap::new();
    let shows_another = |slot: &&RankSlot| match slot.contact.nics[..] {
        [only] => *firsts.entry(slot.server).or_insert(only.ip()) != only.ip(),
        _ => true,
    };
    slots.iter().filter(shows_another).map(|slot| slot.server).collect()
}

fn tell_of(Absence { count, text }: &Absence, store: &Client, size: u32, countdown: Countdown) {
    let name = format!("{ABSENCE}{:010}", size as usize - count);
    let _ = store.claim(&name, text.as_bytes(), countdown.rest());
}

/// Numbers labels from 0, in the order met.
fn number(known: &mut BTreeMap<u64, u32>, label: u64) -> u32 {
    let next = known.len() as u32;
    *known.entry(label).or_insert(next)
}

#[cfg(test)]
mod sizes;

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::encode;

    pub(super) fn rank_info(nonce: u8) -> RankInfo {
        let address = SocketAddr::from(([127, 0, 0, 1], 9));
        RankInfo {
            nonce: [nonce; 16],
            libfabric: None,
            contact: Contact {
                nics: vec![address],
                liveness_connection: address,
                workers: Vec::new(),
            },
            control: address,
            host: Arc::default(),
            task: Task::own(&[nonce]),
            turn: Turn::default(),
            machine: 0,
            cores: Cores::default(),
            threads: None,
            network: 0,
            server: nonce.into(),
            rail_bits: 24,
            datagram_bytes: 1472,
            queue_bytes: 1 << 20,
            size: 2,
            policy: Policy::default(),
        }
    }

    #[test]
    fn runs_that_share_a_secret_share_no_key() {
        let key_of = |nonce| JobMembership::of(&[rank_info(nonce)]).unwrap().run_key(Key([1; 16]));
        assert_ne!(key_of(1), key_of(2));
    }

    #[test]
    fn subnets_are_separate_rails_only_where_a_server_has_several_nics() {
        let cross_rail = |servers: [u64; 2]| {
            let ranks = [0, 1].map(|rank| {
                let mut it = RankInfo { server: servers[rank], ..rank_info(rank as u8) };
                it.contact.nics = vec![([10, rank as u8, 0, 1], 9).into()];
                it
            });
            JobMembership::of(&ranks).unwrap().cross_rail
        };
        assert_eq!([[0, 0], [0, 1]].map(cross_rail), [false, true]);
    }

    #[test]
    fn the_job_has_the_threads_that_its_poorest_rank_has_cores_for() {
        let rank = |nonce, count, set| {
            let mut it = RankInfo { cores: Cores { count, set }, ..rank_info(nonce) };
            it.contact.workers = vec![vec![9]; 7];
            it
        };
        let workers = |ranks: &[RankInfo]| JobMembership::of(ranks).unwrap().workers();
        assert_eq!(workers(&[rank(0, 64, 0), rank(1, 3, 1)]), 2);
        assert_eq!(workers(&[rank(0, 64, 0), rank(1, 64, 1)]), 7);
        assert_eq!(workers(&[rank(0, 4, 0), rank(1, 4, 0)]), 1, "they compete for those cores");
        assert_eq!(workers(&[rank(0, 1, 0), rank(1, 1, 0)]), 0);
        assert_eq!(workers(&[rank(0, 8, 0), RankInfo { threads: Some(1), ..rank(1, 8, 1) }]), 0);
        let mut few_sockets = rank(1, 64, 1);
        few_sockets.contact.workers.truncate(2);
        let job = JobMembership::of(&[rank(0, 64, 0), few_sockets]).unwrap();
        assert!(job.contacts().all(|it| it.workers.len() == 2));
        let job = JobMembership::of(&[rank(0, 3, 0), rank(1, 3, 1)]).unwrap();
        assert!(job.admit(1, &rank_info(1)).is_err_and(|it| it.contains("GRAYWIRE_WORKERS=3")));
    }

    /// As on a store that has gone back to when only that rank had come.
    #[test]
    fn nor_do_runs_that_share_only_rank_0s_claim() {
        let run = |nonce| JobMembership::of(&[rank_info(0), rank_info(nonce)]).unwrap();
        assert_ne!(run(1).run_key(Key([1; 16])), run(2).run_key(Key([1; 16])));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(4000))]

        #[test]
        fn altered_rank_infos_and_memberships_are_used_or_refused(edits in vec(any::<(usize, u8)>(), 0..4)) {
            // Past the build's name, since an entry with another is never parsed.
            let name = encode(&()).unwrap().len();
            let alter = |mut bytes: Vec<u8>| {
                let length = bytes.len() - name;
                edits.iter().for_each(|&(at, byte)| bytes[name + at % length] = byte);
                bytes
            };
            let other = decode(&alter(encode(&rank_info(1)).unwrap()), "", "").unwrap_or(rank_info(1));
            if let Ok(made) = JobMembership::of(&[rank_info(0), other])
                && let Ok(read) = JobMembership::parse(&alter(encode(&made).unwrap())[name..])
                && let Ok(membership) = read.admit(0, &rank_info(0))
            {
                membership.network().piece_bytes();
                prop_assert!(membership.ranks_beside(1) <= membership.map().ranks().size() as usize);
            }
        }
    }
}
