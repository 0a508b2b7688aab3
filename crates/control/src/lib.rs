//! How an operator finds a running job and questions it.
//!
//! Every rank has a [`ControlEndpoint`]: one thread that sleeps until it is asked. No rank is in charge and
//! nothing travels by the job's own links, so whichever ranks are alive answer, however stuck the job
//! is, and a rank that does not answer has thereby said something too.
//!
//! ```text
//! operator --Unix socket, same user--> any local rank      the job's key and store
//! operator --------------------------> store               where the other machines' ranks listen
//! operator --UDP, under the key------> every rank          a Question, and its Answer
//! ```

mod client;
mod discovery;
mod endpoint;
mod errands;
mod listener;
mod nameplate;
mod needs;
mod numbers;
mod pace;
mod packet;
mod protection;
mod runners;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use graywire_engine::{Cause, GroupId, NicId, NicMap, Snapshot};
use graywire_wire::{Rank, Time, Topology, Verdict};
use serde::{Deserialize, Serialize};

pub use client::{Found, Job, Reply};
pub use discovery::Scope;
pub use endpoint::{ControlEndpoint, ControlSocket};
pub use graywire_join::host::Host;
pub use graywire_os::local;
pub use listener::JobId;
#[doc(hidden)]
pub use listener::{describe_store, stores_here};
pub use needs::Needs;
pub use numbers::{Badness, Contribution, NumberMeter, Source, Spell, source_of};
pub use pace::{Pace, PaceMeter, Straggler, stragglers};
pub use protection::{Launcher, Protection};

/// Tells a rank the address of its machine's [`Question::Switches`] endpoint.
pub const MONITOR_VARIABLE: &str = "GRAYWIRE_MONITOR";

/// The name of the job that a machine's processes under NCCL's plugin form.
pub const NCCL_JOB: &str = "nccl";

/// How many ranks an answer to [`Question::Directory`] lists, unless it has the last.
pub const DIRECTORY_PAGE: usize = 128;

/// The version for a [`Question::Drain`] that is ordered now. A rank raises it above any that it knows of,
/// so the wall clock ranks only orders that have not heard of each other.
pub fn drain_version() -> u64 {
    let since_epoch = SystemTime::now().duration_since(UNIX_EPOCH);
    since_epoch.unwrap_or_default().as_micros() as u64
}

/// What an operator may ask. To ask again does no harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// Answered with [`Vitals`].
    Vitals,
    /// Answered with an [`Overview`].
    Overview,
    /// Answered by the emulated fabric's monitors, with their switches' telemetry.
    Switches,
    /// Takes an access link out of service, or ends that. Answered with `()`.
    Drain {
        /// The link.
        link: NicId,
        /// Whether it is to be out of service.
        drained: bool,
        /// Of two orders for one link, the greater stands.
        version: u64,
    },
    /// Has the rank write its flight record now. Answered with the path, or why there is none.
    Record,
    /// Has a rank that has the link write its machine's order down. Answered with [`Kept`].
    Keep {
        /// The link.
        link: NicId,
    },
    /// Passes [`Keep`](Self::Keep) on within a machine, since a rank's only link may be the dead one.
    KeepThrough {
        /// The link.
        link: NicId,
        /// The rank that has it.
        owner: Rank,
    },
    /// Answered with a page of the rank's copy of the job's directory.
    Directory {
        /// The page's first rank.
        from: Rank,
    },
    /// Answered with a [`LinkUse`] for each link that the job has on the rank's machine.
    Uses,
    /// Answered with an [`OtherJob`] for each of the other jobs on the rank's machine.
    OtherJobs,
    /// Answered with the [`Vitals`] of those of the job's ranks that answer on this rank's machine,
    /// since one's only link may be dead.
    Siblings,
    /// Has the rank's `graywire.run` give its host's place to a spare. Answered with `()`, or why not.
    HandOver,
}

/// Whether the order that was written down is a drain, `None` if the job keeps no orders, or why
/// it could not be written.
pub type Kept = Result<Option<bool>, String>;

/// What one job wants with one of a machine's links.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LinkUse {
    /// The link's interface.
    pub interface: String,
    /// Whether the job may send payload on it.
    pub is_used: bool,
    /// Why the job cannot give it up, if it cannot.
    pub objection: Option<String>,
    /// The job's own interface, if that is another of the same cable, as a VLAN of it is, or one whose
    /// payload the routing table sends this way.
    pub through: Option<String>,
}

impl LinkUse {
    /// For a job that can give up none of these `interfaces`, and `why`.
    pub fn all_needed(interfaces: &[String], why: &str) -> Vec<Self> {
        let needed = |it: &String| Self {
            interface: it.clone(),
            is_used: true,
            objection: Some(why.into()),
            through: None,
        };
        interfaces.iter().map(needed).collect()
    }
}

/// A job that shares a machine with the one that was asked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OtherJob {
    /// What `--job` calls it there.
    pub name: String,
    /// One of its processes there.
    pub pid: u32,
    /// `None` if none of those answered.
    pub links: Option<Vec<LinkUse>>,
    /// Whether this user's drains bind it.
    pub reach: Reach,
}

/// Whose a job is, beside the one that was asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reach {
    /// The same user's, so it obeys the same drains.
    Own,
    /// Another user's.
    OtherUser,
    /// It is in another network namespace, and cannot be asked.
    OtherNamespace,
    /// It stands for any job that may be on a cable where this machine's ranks cannot look.
    Unseen,
}

impl OtherJob {
    /// Whether it may send payload on this `interface`.
    pub fn may_use(&self, interface: &str) -> bool {
        self.links.is_none() || self.uses_of(interface).any(|it| it.is_used)
    }

    /// Why it cannot be counted on to give that up, if it cannot.
    pub fn objection(&self, interface: &str) -> Option<String> {
        match self.links {
            Some(_) => self.uses_of(interface).find_map(|it| it.objection.clone()),
            None => Some("it is stopped or of another build, so resume it or end it first".into()),
        }
    }

    /// The other interfaces by which it sends on the cable of this one.
    pub fn uses_through(&self, interface: &str) -> impl Iterator<Item = &str> {
        self.uses_of(interface).filter(|it| it.is_used).filter_map(|it| it.through.as_deref())
    }

    fn uses_of(&self, interface: &str) -> impl Iterator<Item = &LinkUse> {
        self.links.iter().flatten().filter(move |it| device(&it.interface) == device(interface))
    }
}

/// An interface's name may be a label such as `eth0:1`, which is the same device.
fn device(interface: &str) -> &str {
    interface.split(':').next().unwrap_or_default()
}

impl Question {
    /// Whether it has a rank do something.
    fn is_order(self) -> bool {
        matches!(self, Self::Drain { .. } | Self::Keep { .. } | Self::Record | Self::HandOver)
            || self.is_errand()
    }

    /// Whether it has a rank ask others.
    fn is_errand(self) -> bool {
        matches!(self, Self::KeepThrough { .. } | Self::OtherJobs | Self::Siblings)
    }
}

/// What one rank says of itself. Its size does not grow with the job's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Vitals {
    /// Who speaks.
    pub rank: Rank,
    /// How many ranks its job has.
    pub size: u32,
    /// Its machine's name.
    pub host: String,
    /// Its process's id there.
    pub pid: u32,
    /// Its interfaces, in direct mode.
    pub interfaces: Vec<String>,
    /// What each interface of its machine leads to, as far as the agent there knows.
    pub far_ends: BTreeMap<String, FarEnd>,
    /// Who knows about its machine's emulated switches.
    pub monitor: Option<SocketAddr>,
    /// Its clock, on which the snapshot's times are.
    pub now: Time,
    /// Its engine's state, less the lists of links and ranks. `None` while it waits for the job to
    /// gather.
    pub snapshot: Option<Snapshot>,
    /// What it has been through.
    pub tally: EventCounts,
}

/// The other end of an interface's link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FarEnd {
    /// The switch's name.
    pub switch: String,
    /// Its port's.
    pub port: String,
}

/// What one rank has been through.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EventCounts {
    /// Collectives that returned a result.
    pub collectives: u64,
    /// The time for which at least one was under way.
    pub busy: Duration,
    /// Epochs that failed, other than those that recovery itself ended. Several communicators' count as one.
    pub failures: u64,
    /// Times that it gave up on learning an outcome.
    pub fencings: u64,
    /// Re-plans.
    pub replans: u64,
    /// Times that each of its own links left service.
    pub reroutes: BTreeMap<NicId, u64>,
    /// When a request of its caller's last succeeded.
    pub progress_at: Time,
    /// Since when its caller has made requests of which none has succeeded.
    pub trying_since: Option<Time>,
    /// The communicators that its caller is waiting to join or resync, and since when.
    pub joins: Vec<(GroupId, Time)>,
    /// Whether it is a replacement that has yet to make its first resync or call.
    pub is_starting: bool,
    /// When the last failure was, and why.
    pub last_failure: Option<(Time, Cause)>,
    /// How long it has waited in its last steps.
    pub pace: Option<Pace>,
    /// When its inputs to sums were bad.
    pub spells: Vec<Spell>,
    /// What stands ready for the loss of a host.
    pub protection: Protection,
}

/// Where a NIC is, and whose.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NicPlace {
    /// Its server.
    pub server: u32,
    /// Its place among that server's NICs.
    pub rail: u32,
    /// The rank that monitors it.
    pub owner: Rank,
    /// Its index among that rank's interfaces.
    pub interface: u32,
}

impl NicPlace {
    /// The NICs of a job in which each rank has one of its own.
    pub fn one_each(servers: u32, nics: u32) -> Vec<Self> {
        let place = |owner| Self { server: owner / nics, rail: owner % nics, owner, interface: 0 };
        (0..servers * nics).map(place).collect()
    }

    #[doc(hidden)]
    pub fn of(map: &NicMap, nic: NicId) -> Self {
        let owner = map.rank_of(nic);
        let interface = map.endpoints_of(owner).iter().position(|&it| it == nic).unwrap_or(0);
        let (server, rail) = (map.nics().server_of(nic), map.nics().place_of(nic) as u32);
        Self { server, rail, owner, interface: interface as u32 }
    }
}

/// What one rank believes of the whole job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Overview {
    /// The NIC that each rank prefers.
    pub homes: Vec<NicId>,
    /// Where each NIC is.
    pub nics: Vec<NicPlace>,
    /// The fabric, if its switches are Graywire's.
    pub topology: Option<Topology>,
    /// The verdicts that hold a link faulty, each with how long ago the fault began.
    #[serde(rename = "sick")]
    pub faulty: Vec<(Verdict, Duration)>,
    /// The links that it avoids.
    pub excluded: Vec<Rank>,
    /// The ranks that the job has shrunk away.
    pub left_out: Vec<Rank>,
    /// The ranks that have exited and not been replaced.
    pub exited: Vec<Rank>,
    /// Whether a faulty link's traffic goes to all its server's other NICs, and not just the next.
    pub spreads: bool,
    /// Whether NICs of different rails can be relied on to reach each other.
    pub cross_rail: bool,
    /// Whether this is one machine of an NCCL job, which has no steps that Graywire can see.
    pub is_under_nccl: bool,
}
