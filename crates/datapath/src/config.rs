//! What an engine is told, and the sizes of pieces and windows that follow from its network.

use std::sync::Arc;
use std::time::Duration;

use graywire_multipath::{Detour, Striping};
use graywire_plan::{Layout, Schedule};
use graywire_topology::NicMap;
use graywire_transport::Recovery;
use graywire_wire::datagram::batch_time;
use graywire_wire::frame::MAX_OVERHEAD_BYTES;
use graywire_wire::{Key, Rank, Rate, Scale, Topology};
use serde::{Deserialize, Serialize};

/// Who an engine is, and what it is plugged into.
#[derive(Clone, Debug)]
pub struct Config {
    /// This process's rank in the job.
    pub rank: Rank,
    /// How many processes held this rank before this one. Two that have the same are both superseded.
    pub incarnation: u32,
    /// The first of those from which all are known to have ended: 0 if all have, and `incarnation` if nothing is known.
    pub ended_from: u32,
    /// Those among them that it knows only by their claims. A store that went back may have given these twice.
    pub unannounced: Vec<u32>,
    /// The launcher's word that all have, even any that had the same incarnation as another.
    pub predecessors_stopped: bool,
    /// The caller's word that after an error it repeats or skips only the calls that failed.
    ///
    /// A program with subgroups or messages then recovers only the communicator that failed, and
    /// keeps its messages. It is off because a loop that repeats or skips a whole step would add up
    /// different steps. Turn it on if each call has its own retry. See `journal/whole-steps.md`.
    pub retry_in_place: bool,
    /// Where all the job's ranks and NICs are.
    pub map: Arc<NicMap>,
    /// The job's key.
    pub key: Key,
    /// The choices that all ranks make alike.
    pub policy: Policy,
    /// The network. All ranks must describe it alike.
    pub network: Network,
}

impl Config {
    /// For a rank's first process.
    pub fn first(rank: Rank, map: Arc<NicMap>, key: Key, policy: Policy, network: Network) -> Self {
        let (incarnation, ended_from, unannounced, predecessors_stopped) = Default::default();
        Self {
            rank,
            incarnation,
            ended_from,
            unannounced,
            predecessors_stopped,
            retry_in_place: false,
            map,
            key,
            policy,
            network,
        }
    }

    /// Where all the job's ranks sit.
    pub fn layout(&self) -> &Arc<Layout> {
        self.map.ranks()
    }
}

/// The choices that all ranks of a job make alike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// The shape of the trees.
    pub schedule: Schedule,
    /// How a server's NICs share its traffic.
    pub striping: Striping,
    /// How lost frames are repaired.
    pub transport: Recovery,
    /// Who watches the links.
    pub detection: Detection,
    /// Whether direct mode watches an idle job's links as closely as a working one's, as it does by default. That
    /// keeps P3's 200 ms for them, at about nine times the processor time of an idle rank that does not.
    pub watch_idle_links: bool,
    /// Where a faulty link's traffic goes.
    pub detour: Detour,
    /// Whether payload is authenticated too, and not just checksummed.
    ///
    /// It keeps someone on the path from changing a sum: a stranger made 20 sums wrong in 1,736 jobs without it, and
    /// none in 52,000 with it. It is off here because it takes two to three times the transport's work, and an emulated
    /// fabric has no strangers. In direct mode the library turns it on by itself, except for RDMA on a trusted
    /// network. Turn it on by hand to measure that cost on the fabric. See
    /// `journal/hostile-input.md`, and K1 in `journal/bugs`.
    pub authenticate_data: bool,
    /// What moves large bodies between servers. The engine's driver must supply such carriers.
    pub carrier: CarrierKind,
}

/// What moves large bodies between servers. Votes, probes and small messages always go in frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CarrierKind {
    /// Frames, in UDP datagrams.
    #[default]
    Udp,
    /// RDMA queue pairs.
    ///
    /// It gains processor time: the NIC moves the bytes, where sockets would need 10 to 20 cores for
    /// 400 Gbit/s. That gain has not been measured. It is off because no RDMA hardware has been used:
    /// it has run only on Soft-RoCE. Turn it on where the NICs have RDMA and `graywire doctor` passes
    /// with it. See `journal/rdma-carrier.md`.
    Verbs,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            schedule: Schedule::default(),
            striping: Striping::default(),
            transport: Recovery::default(),
            detection: Detection::default(),
            watch_idle_links: true,
            detour: Detour::default(),
            authenticate_data: false,
            carrier: CarrierKind::Udp,
        }
    }
}

/// Who watches the links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Detection {
    /// The switches, from counters at both ends of each link.
    #[default]
    Switch,
    /// The hosts, from end-to-end evidence.
    Host,
    /// Nobody.
    Off,
}

/// What a leaf's uplinks can carry, beside its hosts' NICs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Uplinks {
    /// Nobody has said.
    #[default]
    Unknown,
    /// Less, at this rate each.
    Oversubscribed(Rate),
    /// As much.
    NonBlocking,
}

/// What a host knows of the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Network {
    /// The fabric, if its switches are Graywire's. `None` is direct mode.
    pub fabric: Option<Topology>,
    /// An emulated NIC's line rate, to which it paces itself, and the transport's first guess. A real NIC has none.
    pub rate: Option<Rate>,
    /// One link's delay, one way.
    pub link_delay: Duration,
    /// The payload of a full frame.
    pub frame_bytes: usize,
    /// How much the last queue before a NIC holds: a switch port's, or the socket's.
    pub queue_bytes: usize,
    /// Whether NICs at different places in their servers can be relied on to reach each other.
    pub cross_rail: bool,
    /// What the links between leaves can carry.
    pub uplinks: Uplinks,
    /// Whether frames cross any link. Those of a job on the loopback interface do not.
    pub has_wires: bool,
    /// In a scale model, limits that are counted in bytes or frames shrink to suit.
    pub scale: Scale,
}

/// The sizes that follow from a network. Plans depend on them, so every rank must derive the same, and none may
/// come from a measurement. What is measured is the transport's: how fast each flow goes within these bounds.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Sizes {
    /// The size of piece to aim for.
    pub piece_bytes: usize,
    /// How many unacknowledged bytes keep a NIC busy, even by the longest path.
    pub window_bytes: usize,
    /// What one turn may copy or reduce for each communicator, so that the NIC is never left for long.
    pub turn_bytes: usize,
    /// How many bytes of results to hold back.
    pub reserve_bytes: usize,
    /// How many bytes a rank may have staged for one peer.
    pub staging_bytes: usize,
    /// Calls smaller than this do not take turns among owners, and so fall to the root of the votes.
    pub rooted_bytes: usize,
    /// The least difference in time that the scheduler heeds.
    pub granularity: Duration,
    /// For how long an emulated link gathers frames.
    pub batch_time: Duration,
    /// Whether plans should spare the processor and its cache before the wire.
    pub processor_bound: bool,
}

impl Network {
    /// The size of piece to aim for.
    pub fn piece_bytes(&self) -> usize {
        self.sizes().piece_bytes
    }

    /// What an emulated NIC's pieces would stand for, if its frames were of 1 KiB.
    pub(crate) fn standard_piece_bytes(&self) -> Option<usize> {
        self.rate.map(|_| self.scale.grow(Self { frame_bytes: 1024, ..*self }.piece_bytes()))
    }

    /// How many unacknowledged bytes keep a NIC busy, even by the longest path.
    pub fn window_bytes(&self) -> usize {
        self.sizes().window_bytes
    }

    #[inline]
    pub(crate) fn sizes(&self) -> Sizes {
        self.rate.map_or_else(|| self.sizes_for_kernel(), |rate| self.sizes_for_wire(rate))
    }

    /// Behind a kernel the cost is in datagrams and copies, so all that is in flight should fit in the cache.
    #[inline]
    fn sizes_for_kernel(&self) -> Sizes {
        // One packet can refer to 15 pages, or to 14 and a frame's trailer. A piece also fits one
        // packet as single frames, with room for the first one's longer header. It ends in part of
        // a jumbo frame, sooner than leave an eighth of each packet unused.
        let piece_bytes = match 62_000 / self.frame_bytes.max(1) {
            frames @ 2.. => {
                (frames * self.frame_bytes.max(1) - MAX_OVERHEAD_BYTES).clamp(59 << 10, 60 << 10)
            }
            _ => self.frame_bytes.min(56 << 10),
        };
        Sizes {
            piece_bytes,
            window_bytes: (1 << 20) + 4 * piece_bytes,
            // What a turn makes is sent while it is still in the core's own cache.
            turn_bytes: 256 << 10,
            reserve_bytes: 0,
            // Two pieces, with room for their being a little short.
            staging_bytes: piece_bytes * 3 / 2,
            // One piece, whose acknowledgements then travel with the votes and the commit.
            rooted_bytes: 8 << 10,
            granularity: Duration::from_millis(1),
            batch_time: Duration::ZERO,
            processor_bound: true,
        }
    }

    /// An emulated NIC is limited by its wire.
    #[inline]
    fn sizes_for_wire(&self, rate: Rate) -> Sizes {
        let Self { scale, frame_bytes, link_delay, .. } = *self;
        // A piece is stored whole before it is reduced or passed on, so each hop costs this time. Half as much gains 1%
        // on the wire, and costs more than that in processor time. Beyond the limit, a piece leaves the cache.
        let piece_bytes = (rate.bytes_in(Duration::from_micros(1300)))
            .max(scale.frames_bytes(8, frame_bytes))
            .min(scale.shrink(256 << 10));
        // What a process may lose to the kernel's scheduler, or to batching, without its link running dry.
        let batch = batch_time(Rate(rate.0.saturating_mul(scale.bytes.into())));
        let span = 8 * (link_delay + batch.max(Duration::from_millis(1)));
        let window_bytes = rate.bytes_in(span).min(scale.shrink(4 << 20)) + 4 * piece_bytes;
        Sizes {
            piece_bytes,
            window_bytes,
            turn_bytes: 1 << 20,
            reserve_bytes: window_bytes,
            staging_bytes: (4 * piece_bytes).max(window_bytes / 4).min(scale.shrink(1 << 20)),
            rooted_bytes: 0,
            granularity: rate.time_for(piece_bytes).max(link_delay),
            batch_time: batch,
            processor_bound: false,
        }
    }
}
