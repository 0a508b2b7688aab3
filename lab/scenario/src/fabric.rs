//! The `[fabric]` table.

use std::time::Duration;

use graywire_link::MAX_PORTS;
use graywire_plan::Layout;
use graywire_wire::{MAX_RANKS, Rate, Topology, Wiring};
use serde::{Deserialize, Serialize};

use crate::document::Keys;
use crate::units::parse_rate;
use crate::{Error, Limits};

const MAX_NICS: u32 = 64;
const FRAME_BYTES: std::ops::RangeInclusive<usize> = 64..=32_768;
/// What the library asks the kernel for.
const SOCKET_BYTES: usize = 8 << 20;
/// The library makes its frames smaller if a socket would hold fewer.
const LEAST_SOCKET_FRAMES: usize = 16;

/// A few seconds of packets, as in front of a virtual machine.
const HOST_QUEUE: u32 = 100_000;
/// The keys that only plain switches take.
const DIRECT_KEYS: [&str; 10] = [
    "subnets",
    "ecn",
    "socket_bytes",
    "shared_nics",
    "packet_time",
    "host_queue",
    "hosts",
    "tunnel",
    "store_time",
    "spare_core_percent",
];

/// The emulated network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fabric {
    /// What is wired to what.
    pub topology: Topology,
    /// An access link's speed.
    pub nic_rate: Rate,
    /// The speed of a link between a leaf and a spine.
    pub uplink_rate: Rate,
    /// Each link's delay, one way.
    pub link_delay: Duration,
    /// The payload of a full frame.
    pub frame_bytes: usize,
    /// What each egress port holds before it drops.
    pub queue_frames: u32,
    /// Set if the switches are plain ones, so that the job runs in direct mode.
    #[serde(default)]
    pub direct: Option<Direct>,
}

/// An ordinary network, of which ranks know only what they would find out on real NICs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Direct {
    /// How the NICs are addressed.
    pub subnets: Subnets,
    /// Whether queues mark frames before they drop them.
    ///
    /// Marks let senders slow down before a frame is lost. That gain was not measured in direct mode. It is off
    /// because a plain switch need not mark, and the hosts' detector must then tell a queue's drops from a wire's by
    /// itself. Turn it on to stand for a network that is set up for ECN. See "Queues that do not mark" in
    /// `journal/host-detector.md`.
    pub ecn: bool,
    /// How much of a core each rank is told is spare. Probes yield to the job under a whole one.
    pub spare_core_percent: u8,
    /// The size of receive buffer that each rank is told that it has.
    pub socket_bytes: usize,
    /// Whether every rank has a socket on each of its server's NICs, as real ranks do.
    ///
    /// It gains the real number of flows, and so of packets. It is off so that a file which does
    /// not name it has one NIC for each rank. Turn it on to count packets, or to test the library's
    /// usual paths. See `journal/backing-off.md`.
    #[serde(default)]
    pub shared_nics: bool,
    /// How long a server's kernel takes over each packet that it sends or receives.
    ///
    /// It gains failures under load: while packets were free, 4,096 ranks looked healthy though the
    /// real job never started. It is zero so that a scenario about links measures links. Set it for
    /// any question of scale. See `journal/backing-off.md`.
    #[serde(default)]
    pub packet_time: Duration,
    /// How many packets may wait for that kernel.
    #[serde(default)]
    pub host_queue: u32,
    /// If the servers are guests, how many hosts they are dealt round. A host's guests share its
    /// kernel, which is then a bottleneck that no one of them can measure.
    #[serde(default)]
    pub hosts: Option<u32>,
    /// What one packet holds, if the queue is a tunnel's. A frame then never joins a packet that is
    /// already waiting, so every repeat has its price. It is `None` so that older files mean what they did.
    #[serde(default)]
    pub tunnel: Option<Tunnel>,
    /// How long the store takes to tell one client of new entries, or to take one from it. It is
    /// zero for the same reason as `packet_time`, and is to be set with it.
    #[serde(default)]
    pub store_time: Duration,
}

/// The most that a tunnel carries as one packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Tunnel {
    /// A full frame, or small ones that share a datagram.
    Frames,
    /// The 64 KiB of one call of segmentation offload.
    Trains,
}

/// How the NICs of an ordinary network are addressed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Subnets {
    /// All are in one subnet.
    #[default]
    One,
    /// Each rail has its own, and no frame passes between them.
    Rail,
    /// Each rail has its own, and routers join them. The ranks cannot tell this from `Rail`.
    Routed,
}

#[derive(Default, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Switches {
    #[default]
    Graywire,
    Plain,
}

impl Fabric {
    /// Whether a leaf's uplinks together are as fast as its hosts' links, to within rounding.
    pub fn is_non_blocking(&self) -> bool {
        let hosts = self.nic_rate.0 * u64::from(self.topology.host_ports(0));
        self.uplink_rate.0 >= hosts / u64::from(self.topology.spines.max(1))
    }

    pub(crate) fn read(keys: &Keys<'_>, limits: Option<Limits>) -> Result<Self, Error> {
        let common = [
            "servers",
            "nics",
            "wiring",
            "servers_per_leaf",
            "spines",
            "nic_rate",
            "uplink_rate",
            "link_delay",
            "frame_bytes",
            "queue_frames",
            "switches",
        ];
        keys.allow(&[&common[..], &DIRECT_KEYS].concat())?;
        let topology = read_topology(keys)?;
        check_ports(keys, &topology, limits)?;
        let nic_rate = (keys.text("nic_rate", parse_rate)?).unwrap_or(Rate(400_000_000));
        let leaf_bits = nic_rate.0 * u64::from(topology.host_ports(0));
        let non_blocking = Rate(nic_rate.0.max(leaf_bits / u64::from(topology.spines.max(1))));
        let frame_bytes = keys.whole("frame_bytes", FRAME_BYTES)?.unwrap_or(1024);
        Ok(Self {
            topology,
            nic_rate,
            uplink_rate: (keys.text("uplink_rate", parse_rate)?).unwrap_or(non_blocking),
            link_delay: (keys.duration("link_delay")?).unwrap_or(Duration::from_millis(1)),
            frame_bytes,
            queue_frames: keys.whole("queue_frames", 1..=1 << 20)?.unwrap_or(256),
            direct: read_direct(keys, &topology, frame_bytes, limits)?,
        })
    }

    /// Where the ranks sit.
    pub fn layout(&self) -> Layout {
        let Topology { servers, nics, servers_per_leaf, .. } = self.topology;
        match self.direct {
            Some(_) => Layout::with_unknown_leaves((0..servers * nics).map(|rank| rank / nics)),
            None => Layout::uniform(servers, nics, servers_per_leaf),
        }
    }
}

fn read_direct(
    keys: &Keys<'_>,
    topology: &Topology,
    frame_bytes: usize,
    limits: Option<Limits>,
) -> Result<Option<Direct>, Error> {
    if keys.choice::<Switches>("switches")?.unwrap_or_default() == Switches::Graywire {
        let stray = DIRECT_KEYS.into_iter().find(|it| keys.get(it).is_some());
        return stray.map_or(Ok(None), |key| Err(keys.error(key, "needs switches = \"plain\"")));
    }
    if limits.is_some() {
        return Err(keys.error("switches", "only the simulator has plain ones; use `graywire sim`"));
    }
    let socket_bytes = keys.whole("socket_bytes", LEAST_SOCKET_FRAMES * frame_bytes..=1 << 30)?;
    let shared_nics = keys.choice("shared_nics")?.unwrap_or_default();
    if shared_nics && topology.ranks() * topology.nics >= MAX_RANKS {
        let problem = format!(
            "frames address under {MAX_RANKS} sockets, so ranks this many open one NIC each"
        );
        return Err(keys.error("shared_nics", problem));
    }
    let cost = |key| match keys.duration(key)?.unwrap_or_default() {
        time if time > Duration::from_secs(1) => Err(keys.error(key, "must be at most 1s")),
        time => Ok(time),
    };
    Ok(Some(Direct {
        shared_nics,
        spare_core_percent: keys.whole("spare_core_percent", 0..=100)?.unwrap_or(100),
        packet_time: cost("packet_time")?,
        host_queue: keys.whole("host_queue", 1..=1 << 24)?.unwrap_or(HOST_QUEUE),
        hosts: keys.whole("hosts", 1..=1 << 16)?,
        tunnel: keys.choice("tunnel")?,
        store_time: cost("store_time")?,
        subnets: keys.choice("subnets")?.unwrap_or_default(),
        ecn: keys.choice("ecn")?.unwrap_or_default(),
        socket_bytes: socket_bytes.unwrap_or(SOCKET_BYTES),
    }))
}

fn read_topology(keys: &Keys<'_>) -> Result<Topology, Error> {
    let servers = keys.whole("servers", 1..=MAX_RANKS)?.unwrap_or(8);
    let nics = keys.whole("nics", 1..=MAX_NICS)?.unwrap_or(8);
    if servers * nics > MAX_RANKS {
        let problem = format!("{servers} x {nics} ranks, but frames address {MAX_RANKS} at most");
        return Err(keys.error("servers", problem));
    }
    let per_leaf = keys.whole("servers_per_leaf", 1..=MAX_RANKS)?.unwrap_or(4);
    let topology = Topology {
        servers,
        nics,
        wiring: keys.choice("wiring")?.unwrap_or(Wiring::Rail),
        servers_per_leaf: per_leaf.min(servers),
        spines: keys.whole("spines", 0..=1024)?.unwrap_or(2),
    };
    if topology.spines == 0 && topology.leaves() > 1 {
        let problem = format!("{} leaves need a spine to join them", topology.leaves());
        return Err(keys.error("spines", problem));
    }
    Ok(topology)
}

fn check_ports(keys: &Keys<'_>, topology: &Topology, limits: Option<Limits>) -> Result<(), Error> {
    let (hosts, spines) = (topology.host_ports(0), topology.spines);
    // Only the simulator gives each rail spines of its own.
    let (ports, leaves) = match limits {
        Some(limits) => (limits.ports, topology.leaves()),
        None => (MAX_PORTS as u32, topology.spine_ports()),
    };
    if hosts + spines > ports {
        let key = if spines > hosts { "spines" } else { "servers_per_leaf" };
        let problem = format!(
            "a leaf would need {} ports ({hosts} hosts and {spines} spines), but a switch has {ports}",
            hosts + spines
        );
        return Err(keys.error(key, problem));
    }
    if leaves > ports {
        let problem = format!(
            "a spine would need {leaves} ports, one for each leaf, but a switch has {ports}; \
             use fewer servers or a larger servers_per_leaf"
        );
        return Err(keys.error("servers", problem));
    }
    Ok(())
}
