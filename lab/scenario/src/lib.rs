//! Scenario files: a fabric, a training job on it, and what happens to them.
//!
//! [`Scenario::load`] checks everything that can be checked before a run, so a driver may trust
//! what it is given. The simulator and the real processes also share the meaning of a scenario: a
//! [`Timeline`] says when each event is in force, and [`Event`]'s methods say what it touches.

mod chassis;
mod document;
mod event;
mod fabric;
mod job;
mod limits;
mod model;
mod reach;
mod target;
mod timeline;
mod units;

use std::path::Path;
use std::time::Duration;

use graywire_engine::{Network, Policy, Uplinks};
use serde::{Deserialize, Serialize};

use document::Document;
pub use document::Error;
pub use event::{Event, Kind, Milestone, When};
pub use fabric::{Direct, Fabric, Subnets, Tunnel};
pub use graywire_link::{Effect, SwitchId};
pub use graywire_wire::Scale;
pub use job::{Detection, Job, Tensor, UNTIMED_STEPS};
pub use limits::Limits;
pub use reach::{Cut, Process};
pub use target::{Link, Target};
pub use timeline::{Change, Timeline};
pub use units::parse_duration;

/// What the library guesses in direct mode, whatever the links are like.
const DIRECT_LINK_DELAY: Duration = Duration::from_micros(25);

/// One experiment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scenario {
    /// Picks the inputs, the jitter and which frames the faults hit.
    pub seed: u64,
    /// The network.
    pub fabric: Fabric,
    /// What runs on it.
    pub job: Job,
    /// What happens to them.
    pub events: Vec<Event>,
    /// What it stands for, if it is a [model](Self::scale_model) of something larger.
    #[serde(default)]
    pub scale: Scale,
    /// Whether the simulation of such a model lets computing take time.
    ///
    /// It gains truer times: with computing free, the model was 8 to 18% faster than real processes. It is off so
    /// that the campaign's seeds do not depend on one machine's prices. `sim --model` turns it on, as does a
    /// scenario that is too large to simulate in full. Use that to predict a time. See `journal/model-costs.md`.
    #[serde(default)]
    pub charges_computing: bool,
}

/// What the command line adds to a file.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// Replaces the file's seed.
    pub seed: Option<u64>,
    /// Assignments such as `job.transport=selective` or `event.0.rate=0.05`.
    pub set: Vec<String>,
    /// What the scenario must fit in; `None` for the simulator, which may go larger.
    pub limits: Option<Limits>,
}

impl Scenario {
    /// Reads and checks a file.
    pub fn load(path: &Path, options: &Options) -> Result<Self, Error> {
        let name = path.display().to_string();
        let text = std::fs::read_to_string(path).map_err(|error| Error::at(&name, error))?;
        Self::read(&name, &text, options)
    }

    /// Checks a file's text.
    pub fn parse(text: &str, options: &Options) -> Result<Self, Error> {
        Self::read("scenario", text, options)
    }

    fn read(name: &str, text: &str, options: &Options) -> Result<Self, Error> {
        let mut document = Document::parse(name, text)?;
        for assignment in &options.set {
            document.assign(assignment)?;
        }
        let root = document.root();
        root.allow(&["seed", "fabric", "job", "event"])?;
        let seed = root.whole("seed", 0..=u64::MAX)?.unwrap_or(1);
        let fabric = Fabric::read(&root.table("fabric")?, options.limits)?;
        let job = Job::read(&root.table("job")?, &fabric, options.limits)?;
        let events = root.tables("event")?;
        let events = events.iter().map(|keys| Event::read(keys, &fabric, options.limits.is_some()));
        Ok(Self {
            seed: options.seed.unwrap_or(seed),
            events: events.collect::<Result<_, _>>()?,
            fabric,
            job,
            scale: Scale::FULL,
            charges_computing: false,
        })
    }

    /// Checks an event that was given as `TARGET KIND key=value...` for this scenario's fabric.
    pub fn event(&self, target: &str, kind: &str, keys: &[String]) -> Result<Event, Error> {
        let mut document = Document::parse("the command line", "")?;
        let named = [format!("target={target}"), format!("kind={kind}")];
        for assignment in named.iter().chain(keys) {
            document.assign(assignment)?;
        }
        Event::read(&document.root(), &self.fabric, true)
    }

    /// The same with its conditions and without its faults.
    pub fn twin(&self) -> Self {
        let mut twin = self.clone();
        twin.events.retain(|event| !event.is_fault());
        twin
    }

    /// The choices that every rank makes.
    pub fn policy(&self) -> Policy {
        Policy {
            schedule: self.job.schedule,
            striping: self.job.striping,
            transport: self.job.transport,
            detection: self.job.detection.into(),
            watch_idle_links: Policy::default().watch_idle_links,
            detour: self.job.detour,
            authenticate_data: self.job.authenticate_data,
            carrier: Default::default(),
        }
    }

    /// What every rank is told of the network.
    pub fn network(&self) -> Network {
        let fabric = &self.fabric;
        if let Some(direct) = fabric.direct {
            let is_one_subnet = direct.subnets == Subnets::One && fabric.topology.planes() == 1;
            return Network {
                fabric: None,
                rate: None,
                link_delay: DIRECT_LINK_DELAY,
                frame_bytes: fabric.frame_bytes,
                queue_bytes: direct.socket_bytes,
                cross_rail: is_one_subnet || fabric.topology.nics == 1,
                uplinks: Default::default(),
                has_wires: true,
                scale: self.scale,
            };
        }
        Network {
            fabric: Some(fabric.topology),
            rate: Some(fabric.nic_rate),
            link_delay: fabric.link_delay,
            frame_bytes: fabric.frame_bytes,
            queue_bytes: fabric.frame_bytes * fabric.queue_frames as usize,
            cross_rail: fabric.topology.planes() == 1,
            uplinks: if fabric.is_non_blocking() {
                Uplinks::NonBlocking
            } else {
                Uplinks::Oversubscribed(fabric.uplink_rate)
            },
            has_wires: true,
            scale: self.scale,
        }
    }

    /// The same where switches are processes. A spine is then one thread, so whatever its links' rates
    /// it blocks beyond some number of frames a second, and plans must not count on more.
    pub fn network_of_processes(&self) -> Network {
        /// A tenth of what saturates a spine that has a core and its cache to itself. Well before that, waiting
        /// for a core at two more switches costs a plan of one level more than it saves.
        const SPINE_FRAMES_PER_SECOND: u64 = 150_000;
        let (mut network, topology) = (self.network(), self.fabric.topology);
        let nic_bytes = (self.fabric.nic_rate.0 / 8).saturating_mul(self.scale.frames.into());
        let nic_frames = nic_bytes / network.frame_bytes as u64;
        let servers_elsewhere = topology.servers.saturating_sub(topology.servers_per_leaf);
        let crossing_frames = nic_frames.saturating_mul((servers_elsewhere * topology.nics).into());
        if network.uplinks == Uplinks::NonBlocking
            && crossing_frames > SPINE_FRAMES_PER_SECOND * u64::from(topology.spines)
        {
            network.uplinks = Uplinks::Unknown;
        }
        network
    }

    /// The least time in which the NICs could carry one step.
    pub fn floor_ms(&self) -> f64 {
        let topology = self.fabric.topology;
        let servers = f64::from(topology.servers);
        let bits = 2.0 * (servers - 1.0) / servers * self.job.step_bytes() as f64 * 8.0;
        1e3 * bits / (f64::from(topology.nics) * self.fabric.nic_rate.0 as f64)
    }
}
