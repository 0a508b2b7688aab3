//! The whole fabric, advanced in rounds.
//!
//! Nothing that is sent arrives before one link delay has passed. So within a round no longer than
//! that, no switch can affect another and no server anything but itself: the switches run, then the
//! servers, each on any thread, and every frame still has its exact time. Between rounds frames
//! change hands, the store works and the scenario's events strike. Idle time is skipped.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use graywire_engine::{Event as Seen, GroupId};
use graywire_judge::{Entry, Recording};
use graywire_link::{ConfigError, SwitchId};
use graywire_scenario::{Kind, Milestone, Timeline};
use graywire_wire::{Rank, Time, Topology};

use crate::caller::Ending;
use crate::crew::Crew;
use crate::exchange;
use crate::host::Host;
use crate::kernel::SharedKernel;
use crate::landmarks::Landmarks;
use crate::process::Input;
use crate::processor::Work;
use crate::server::Server;
use crate::setup::Setup;
use crate::store::Store;
use crate::switch::Switch;
use crate::traffic::Traffic;

/// How often to see whether the job is over.
const REVIEW_EVERY: Duration = Duration::from_millis(4);
/// A round is worth sharing among threads with this many ranks, if the last moved this many frames.
const PARALLEL_RANKS: u32 = 16;
const PARALLEL_FRAMES: usize = 256;
/// And so are the workers' housekeeping tasks, if a step has this many bytes over all ranks.
const PARALLEL_BYTES: u64 = 4 << 20;
/// With no progress for this many deadlines after the last fault has ended, the job is stuck.
const PATIENCE_DEADLINES: u32 = 8;

pub(crate) struct World {
    pub setup: Setup,
    pub now: Time,
    pub servers: Vec<Server>,
    pub switches: Vec<Switch>,
    pub store: Store,
    pub timeline: Timeline,
    pub recording: Recording,
    pub traffic: Traffic,
    /// When a run ends, even if the job has not.
    pub ends_by: Time,
    /// All that the switches have been charged for.
    pub switched: Work,
    /// The ranks that have had a process end with nobody to see it, or after a vote in a shrink.
    pub may_have_voted: BTreeSet<Rank>,
    /// How many ranks have passed each milestone, in each attempt.
    passed: BTreeMap<(Milestone, u32), u32>,
    /// For each workload, the most steps that any rank has behind it, and since when.
    furthest: Vec<(u64, Time)>,
    /// The step of each workload's foremost process. One that has lost them all begins again.
    foremost: Vec<u64>,
    frames_moved: usize,
    landmarks: Landmarks,
    shared_kernels: Vec<SharedKernel>,
}

impl World {
    pub fn new(setup: Setup) -> Result<Self, ConfigError> {
        let scenario = &setup.scenario;
        let topology = scenario.fabric.topology;
        let hosts = scenario.fabric.direct.and_then(|it| it.hosts).unwrap_or(0);
        Ok(Self {
            shared_kernels: vec![SharedKernel::default(); hosts.min(topology.servers) as usize],
            now: Time::ZERO,
            switches: SwitchId::all(&topology)
                .map(|id| Switch::new(&setup, id))
                .collect::<Result<_, _>>()?,
            servers: (0..topology.servers).map(|index| Server::new(&setup, index)).collect(),
            store: Store::new(scenario),
            timeline: Timeline::new(&scenario.events),
            recording: Recording {
                slack: setup.sleep + setup.round,
                switch_bytes_max: size_of::<graywire_switch::Switch>() as u64,
                simulated: true,
                ..Recording::default()
            },
            traffic: Traffic::default(),
            ends_by: Time::NEVER,
            switched: Work::default(),
            may_have_voted: BTreeSet::new(),
            passed: BTreeMap::new(),
            foremost: vec![0; setup.workloads.len()],
            furthest: vec![(0, Time::ZERO); setup.workloads.len()],
            frames_moved: 0,
            landmarks: Landmarks::default(),
            setup,
        })
    }

    pub fn topology(&self) -> Topology {
        self.setup.scenario.fabric.topology
    }

    pub fn host(&mut self, rank: Rank) -> &mut Host {
        host(&mut self.servers, rank)
    }

    /// Runs until every workload has finished or is stuck. `progress` hears of each step.
    pub fn run(&mut self, progress: &dyn Fn(u64)) -> Result<(), ConfigError> {
        let mut review_at = Time::ZERO;
        loop {
            self.round(review_at)?;
            if self.now >= review_at {
                let before = self.furthest[0].0;
                if self.review() || self.now >= self.ends_by {
                    return Ok(());
                }
                if self.furthest[0].0 > before {
                    progress(self.furthest[0].0);
                }
                review_at = self.now + REVIEW_EVERY;
            }
        }
    }

    /// Runs on until the unruly callers have settled, and returns how their calls ended and whether they did.
    pub fn settle(&mut self, patience: Duration) -> Result<(Vec<Ending>, bool), ConfigError> {
        let (midway, limit) = (self.now + patience / 2, self.now + patience);
        let is_settled =
            |it: &Self| it.servers.iter().flat_map(|it| &it.hosts).all(Host::is_settled);
        while !is_settled(self) && self.now < limit {
            if self.now >= midway && self.must_recover() {
                self.servers.iter_mut().flat_map(|it| &mut it.hosts).for_each(Host::stop_shrinking);
            }
            self.round(limit)?;
        }
        let endings = self.servers.iter_mut().flat_map(|it| it.output.endings.drain(..)).collect();
        Ok((endings, is_settled(self)))
    }

    /// Whether the unruly callers' shrinks must time out, since processes that are gone may have won one by themselves.
    /// A replacement that has been through a join of theirs speaks for its rank again.
    fn must_recover(&self) -> bool {
        let hosts = self.servers.iter().flat_map(|it| &it.hosts);
        let in_doubt =
            hosts.filter(|it| self.may_have_voted.contains(&it.rank) && !it.has_joined());
        let in_doubt = BTreeSet::from_iter(in_doubt.map(|it| it.rank));
        self.setup.script.as_ref().is_some_and(|it| it.may_have_won(&in_doubt))
    }

    /// Each rank's present process.
    pub fn incarnations(&self) -> Vec<u32> {
        self.servers.iter().flat_map(|it| &it.hosts).map(|it| it.incarnation).collect()
    }

    /// Runs one round, which ends by `limit`.
    pub fn round(&mut self, limit: Time) -> Result<(), ConfigError> {
        let wakes =
            self.servers.iter().map(|it| it.wake).chain(self.switches.iter().map(|it| it.wake));
        let first = wakes.fold(self.store.next_wake(), Time::min).max(self.now);
        let end =
            (first + self.setup.round).min(self.timeline.next_wake()).min(limit).max(self.now);
        let (setup, start) = (&self.setup, std::mem::replace(&mut self.now, end));
        let is_busy = self.frames_moved >= PARALLEL_FRAMES;
        let (topology, is_large) = (self.topology(), setup.is_large);
        let crew = match is_busy && topology.ranks() >= PARALLEL_RANKS {
            _ if is_large => Crew::All,
            true => Crew::Some,
            false => Crew::One,
        };

        crew.each(&mut self.switches, |it| it.wake <= end, |it| it.run(setup, end));
        self.frames_moved = match self.switches.iter().any(|it| it.has_sent) {
            true => exchange::move_from_switches(
                &topology,
                &mut self.switches,
                &mut self.servers,
                is_large,
            ),
            false => 0,
        };
        if self.servers.iter().any(|server| server.housekeeping_tasks_due <= end) {
            self.do_housekeeping_tasks();
        }
        let setup = &self.setup;
        let has_run = self.servers.iter().any(|it| it.wake <= end);
        crew.each(&mut self.servers, |it| it.wake <= end, |it| it.run(setup, start, end));
        if has_run {
            exchange::move_from_hosts(&topology, &mut self.switches, &mut self.servers, is_large);
        }

        self.share_cores(end - start);
        let hosts = self.shared_kernels.len();
        for (host, kernel) in self.shared_kernels.iter_mut().enumerate() {
            let guests = self.servers.iter_mut().skip(host).step_by(hosts);
            kernel.end_round(start, guests.filter_map(|it| it.kernel.as_mut()));
        }
        self.collect();
        self.traffic.collect(end, &mut self.servers);
        let servers = &mut self.servers;
        self.store.advance(end, |rank, input| post(servers, rank, end, input));
        self.inject()
    }

    /// Tells the cores of all that was done in a round of this `length`, if they are shared.
    fn share_cores(&mut self, length: Duration) {
        let Some(processors) = self.setup.processors.as_mut().filter(|it| it.tick.is_some()) else {
            return;
        };
        let busy = self.servers.iter_mut().map(|it| std::mem::take(&mut it.output.busy));
        let mut switched = Work::default();
        for meter in self.switches.iter_mut().filter_map(|it| it.meter.as_mut()) {
            switched += std::mem::take(&mut meter.work);
        }
        processors.handle_round(length, busy.sum(), switched);
        self.switched += switched;
    }

    fn do_housekeeping_tasks(&mut self) {
        let bytes = self.setup.scenario.job.step_bytes() * u64::from(self.topology().ranks());
        let mut hosts: Vec<_> =
            self.servers.iter_mut().flat_map(|server| &mut server.hosts).collect();
        let crew = if bytes >= PARALLEL_BYTES { Crew::Some } else { Crew::One };
        crew.each(&mut hosts, |_| true, |host| host.do_housekeeping_tasks());
        self.servers.iter_mut().for_each(|server| server.housekeeping_tasks_due = Time::NEVER);
    }

    /// Passes on what the hosts did in the round.
    fn collect(&mut self) {
        let (topology, mut progress, mut leaves) = (self.topology(), Vec::new(), Vec::new());
        for output in self.servers.iter_mut().map(|server| &mut server.output) {
            for (rank, append) in output.appends.drain(..) {
                self.store.append(self.now, rank, append);
            }
            for seen in output.observations.drain(..) {
                if let Seen::Excluded { link } = seen.event {
                    leaves.push(topology.attachment(link).0 as usize);
                }
                let kept =
                    if self.setup.is_large { self.landmarks.absorb(seen) } else { Some(seen) };
                self.recording.observations.extend(kept);
            }
            progress.append(&mut output.progress);
        }
        leaves.sort_unstable();
        leaves.dedup();
        let samples = leaves.into_iter().filter_map(|leaf| self.switches[leaf].sample(self.now));
        self.recording.samples.extend(samples);
        progress.sort_unstable();
        for (at, milestone, attempt) in progress {
            self.pass(at, milestone, attempt);
        }
    }

    fn pass(&mut self, at: Time, milestone: Milestone, attempt: u32) {
        let ranks = self.topology().ranks();
        let count = self.passed.entry((milestone, attempt)).or_default();
        *count += 1;
        if *count < ranks && !matches!(milestone, Milestone::Return(_)) {
            return;
        }
        self.passed.remove(&(milestone, attempt));
        self.timeline.handle_milestone(at, milestone);
        match milestone {
            Milestone::Start if self.recording.started == Time::ZERO => self.recording.started = at,
            Milestone::Step(_) => self.sample(),
            Milestone::Return(step) => drop(self.setup.awaited_returns.remove(&step)),
            _ => {}
        }
    }

    /// The counts so far, which begin again.
    pub fn take_traffic(&mut self) -> Traffic {
        self.traffic.take_totals(&mut self.servers, &mut self.store.bytes);
        std::mem::replace(&mut self.traffic, Traffic::starting(self.now))
    }

    pub fn sample(&mut self) {
        let samples = self.switches.iter().filter_map(|switch| switch.sample(self.now));
        self.recording.samples.extend(samples);
    }

    /// Takes stock of the workers, and returns whether there is nothing more to wait for.
    fn review(&mut self) -> bool {
        let job = &self.setup.scenario.job;
        let mut slowest = vec![u64::MAX; self.furthest.len()];
        let before = std::mem::replace(&mut self.foremost, vec![0; self.furthest.len()]);
        let hosts = self.servers.iter().flat_map(|server| &server.hosts);
        for &(index, ref worker) in hosts.flat_map(Host::workers) {
            slowest[index] = slowest[index].min(worker.step());
            self.foremost[index] = self.foremost[index].max(worker.step());
            if worker.step() > before[index] {
                self.furthest[index] = (worker.step().max(self.furthest[index].0), self.now);
            }
        }
        let events = self.timeline.events();
        let ends = (0..events.len()).map(|event| self.timeline.ends_at(event));
        let calm_from = ends.filter(|&at| at < Time::NEVER).max().unwrap_or_default();
        let straggling = events.iter().map(|event| match event.kind {
            Kind::Straggle { by } => by,
            _ => Duration::ZERO,
        });
        let gap = job.compute + job.jitter + straggling.sum();
        let calls = self.setup.workloads.iter().map(|it| (it.calls.len() - it.overlapping) as u32);
        let patience = job.deadline * (PATIENCE_DEADLINES + calls.max().unwrap_or(0)) + 2 * gap;
        self.furthest.iter().zip(slowest).all(|(&(steps, since), slowest)| {
            if steps >= job.steps.into() {
                // Whoever missed the last step has nobody left to join.
                slowest >= steps || self.now > since + 2 * job.deadline
            } else {
                self.now > since.max(calm_from) + patience
            }
        })
    }

    /// A workload that has not finished, and the step that it is at.
    pub fn stuck(&self) -> Option<(usize, u64)> {
        let mut steps = self.furthest.iter().map(|&(steps, _)| steps).enumerate();
        steps.find(|&(_, steps)| steps < self.setup.scenario.job.steps.into())
    }

    /// The communicator of each workload that has a process, by the workload's index.
    pub fn groups(&self) -> BTreeMap<usize, GroupId> {
        let hosts = self.servers.iter().flat_map(|server| &server.hosts);
        hosts.flat_map(Host::workers).map(|(index, worker)| (*index, worker.group)).collect()
    }

    /// The recording, with the histories of the workloads that ran beside the scenario's.
    pub fn finish(mut self) -> (Recording, Vec<Vec<Entry>>) {
        self.do_housekeeping_tasks();
        self.sample();
        let mut recording = self.recording;
        recording.ended = self.now;
        recording.observations.extend(self.landmarks.into_observations());
        for switch in self.switches {
            recording.steering.extend(switch.steering);
        }
        let mut histories = vec![Vec::new(); self.setup.workloads.len()];
        for host in self.servers.into_iter().flat_map(|server| server.hosts) {
            for (history, entries) in histories.iter_mut().zip(host.into_entries()) {
                history.extend(entries);
            }
        }
        recording.entries = histories.remove(0);
        (recording, histories)
    }
}

fn host(servers: &mut [Server], rank: Rank) -> &mut Host {
    let nics = servers[0].hosts.len();
    &mut servers[rank as usize / nics].hosts[rank as usize % nics]
}

/// Queues `input` for `rank`, between rounds.
pub(crate) fn post(servers: &mut [Server], rank: Rank, at: Time, input: Input) {
    host(servers, rank).post(at, input);
    let server = &mut servers[rank as usize / servers[0].hosts.len()];
    server.wake = server.wake.min(at);
}
