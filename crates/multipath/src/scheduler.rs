//! Chooses a path for each message, and says when one is overdue.
//!
//! This is the packet scheduler of multipath TCP (RFC 8684), for messages that need no order. Its one measure
//! is *delivery time*, from queueing a message to its acknowledgement, which rises alike for a path that is
//! slow, late, lossy or busy with another tenant. A path is compared only with the other rails to the same
//! server, so when all are slow alike, nothing moves.
//!
//! - A rank sends by its *home* path while that keeps up. One that falls behind keeps only a [`Share`] of its
//!   messages, and the other rails get the rest.
//! - A NIC whose paths are mostly backups is no standard for the others, or two bad links would hide each other.
//! - A small message goes by the shortest round trip instead, as in that protocol's default scheduler. See [`Latency`].
//! - Under go-back-N a little loss wastes much of a path, and that shows in its repeats before it does in its times.
//! - A message that has taken far longer than the other rails' is *overdue*, and is sent again by one of them.
//! - A path that has stopped answering is *stalled*, like the "potentially failed" state of RFC 7829. It
//!   gets nothing new, and what it holds is overdue. Nothing is given up, so it is back at its first answer.
//!
//! None of this takes a link out of service or changes a plan.

mod delivery;
mod stalls;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use graywire_topology::{EndpointId, NicId};
use graywire_wire::{Rank, Time};
use rustc_hash::FxHashMap;

use crate::board::{Board, PathReport};
use crate::health::Health;
use crate::health::Path;
use crate::jitter::Jitter;
use crate::latency::Latency;
use crate::load::ByteCounts;
use crate::message::Routed;
use crate::paths::Paths;
use crate::share::{Portion, Share};
use crate::{Class, Detour, MultipathConfig, Striping};

/// Delivery times under this many granularities count as that long, and silences under it count for nothing.
const NOISE: u32 = 4;
/// How long a NIC must have been behind an idle one before it sheds work. A rank that begins a step a moment
/// before its peers is far behind them too, and what it shed then would overload them for the rest of the step.
const SHED_AFTER: Duration = Duration::from_millis(4);
/// A silence of over a quarter of this is no accident of scheduling, and teaches no patience.
const MOST_PATIENCE: Duration = Duration::from_millis(100);
/// A message is overdue once it has taken this many times as long as usual, or half as long again if its path often does.
const OVERDUE: f32 = 2.5;
/// A NIC is at full speed from this part of the peak rate, which a burst overstates.
const FULL_SPEED: f32 = 0.5;
/// With no more in flight than this a NIC counts as idle. So small calls keep to one rail, where
/// each message carries the acknowledgement of the last.
const LIGHT_BYTES: usize = 16 << 10;

/// Where a message goes.
pub(crate) struct Choice {
    /// `None` if no path is trusted.
    pub path: Option<Path>,
    /// A path that is to be measured with a duplicate.
    pub duplicate: Option<Path>,
}

#[derive(Default)]
struct PathState {
    /// Messages on their way: this rank's own, and those that it relays.
    in_flight: usize,
    /// When the last of them was delivered, or the first was sent.
    progress_at: Time,
    /// When it was last empty.
    empty_at: Time,
    /// Whether it has stalled together with most other rails since then.
    had_outage: bool,
    report: PathReport,
    share: Share,
    latency: Latency,
}

pub(crate) struct Scheduler {
    pub paths: Paths,
    board: Arc<dyn Board>,
    striping: Striping,
    detour: Detour,
    granularity: Duration,
    window_bytes: usize,
    shed_bytes: Option<usize>,
    states: FxHashMap<Path, PathState>,
    busy: BTreeSet<Path>,
    /// How many paths from each of this rank's endpoints have carried payload, and how many of those are backups.
    path_counts: FxHashMap<EndpointId, (u32, u32)>,
    own_bytes: FxHashMap<NicId, ByteCounts>,
    /// How long the last few messages took by each NIC that this rank drives, on paths that keep up.
    latest: FxHashMap<NicId, (Duration, Jitter)>,
    /// What has lately been diverted to each NIC, so that the next message can go to the one with least.
    diverted_bytes: FxHashMap<NicId, usize>,
    /// Since when this rank's NIC has been far behind some other.
    behind_since: Option<Time>,
    /// The longest recent stall that ended by itself, doubled, and when it ended.
    patience: (Duration, Time),
}

impl Scheduler {
    pub fn new(config: &MultipathConfig, board: Arc<dyn Board>) -> Self {
        Self {
            paths: Paths {
                rank: config.rank,
                map: Arc::clone(&config.map),
                cross_rail: config.cross_rail,
                is_staggered: config.detour != Detour::Backup,
            },
            board,
            striping: config.striping,
            detour: config.detour,
            granularity: config.granularity,
            window_bytes: config.window_bytes,
            shed_bytes: config.shed_bytes.filter(|_| config.striping == Striping::Dynamic),
            states: FxHashMap::default(),
            busy: BTreeSet::new(),
            path_counts: FxHashMap::default(),
            own_bytes: FxHashMap::default(),
            latest: FxHashMap::default(),
            diverted_bytes: FxHashMap::default(),
            behind_since: None,
            patience: (Duration::ZERO, Time::ZERO),
        }
    }

    /// The path for a new message. `backlog_bytes` is what it would wait behind, and `None` if it is urgent.
    pub fn choose(
        &mut self,
        now: Time,
        (message, class): (&Routed, Class),
        backlog_bytes: Option<usize>,
        health: &Health,
    ) -> Choice {
        let (to, bytes) = (message.id.to, message.body.len());
        let Some(home) = self.home(now, to, class, health) else {
            let path = (self.another(message, &[], health))
                .or_else(|| self.divert(self.paths.trusted(to, health), to, bytes));
            return Choice { path, duplicate: None };
        };
        let portion = match self.states.get_mut(&home) {
            Some(state) if self.striping == Striping::Dynamic => match backlog_bytes {
                _ if state.report.is_stalled => Portion::Nothing,
                Some(_) => state.share.take_turn(state.in_flight == 0),
                None if state.share.is_backup() => Portion::Nothing,
                None => Portion::Message,
            },
            _ => Portion::Message,
        };
        let diverted = match portion {
            Portion::Message => {
                backlog_bytes.and_then(|it| self.shed(now, (to, bytes), it, health))
            }
            Portion::Duplicate | Portion::Nothing => self.another(message, &[home], health),
        };
        let duplicate = (diverted.is_some() && portion == Portion::Duplicate).then_some(home);
        Choice { path: diverted.or(Some(home)), duplicate }
    }

    /// Amends the `choice` for a small message to `to`, if another rail has under half of its round trip.
    pub fn by_round_trip(&mut self, choice: Choice, to: Rank, health: &Health) -> Choice {
        let latency = |path: Path| self.states.get(&path)?.latency.get();
        let Some((path, own)) = choice.path.and_then(|it| Some((it, latency(it)?))) else {
            return choice;
        };
        if own <= self.granularity || self.striping == Striping::Static {
            return choice;
        }
        let mut others = self.paths.trusted(to, health);
        others.retain(|&it| it != path && !self.report(it).is_stalled);
        let is_empty = |path: &Path| self.states.get(path).is_none_or(|it| it.in_flight == 0);
        let best = others.iter().filter_map(|&it| Some((latency(it)?, it))).min();
        if let Some((_, best)) = best.filter(|&(it, _)| own > 2 * it + self.granularity) {
            return Choice { path: Some(best), duplicate: Some(path).filter(is_empty) };
        }
        others.retain(is_empty);
        let is_due = self.states.get_mut(&path).is_some_and(|it| it.latency.take_turn());
        let duplicate = choice.duplicate.or_else(|| is_due.then(|| self.divert(others, to, 1))?);
        Choice { duplicate, ..choice }
    }

    /// A path that is doing well and is none of those `tried`.
    pub fn another(&mut self, message: &Routed, tried: &[Path], health: &Health) -> Option<Path> {
        let mut paths = self.paths.trusted(message.id.to, health);
        paths.retain(|path| !tried.contains(path) && !self.report(*path).is_stalled);
        self.divert(paths, message.id.to, message.body.len())
    }

    /// Of the paths that answer and are not `used`, the one that has gone longest without a message.
    /// It may be a slow one, which has no other way to show that it has mended.
    pub fn least_known(&self, to: Rank, used: &[Path], health: &Health) -> Option<Path> {
        let paths = self.paths.trusted(to, health).into_iter();
        let others = paths.filter(|path| !used.contains(path) && !self.is_stalled(*path));
        others.min_by_key(|path| self.states.get(path).map(|it| (it.in_flight > 0, it.progress_at)))
    }

    /// Forgets past diversions, which would send everything to a NIC that has just returned.
    pub fn reset_diversions(&mut self) {
        self.diverted_bytes.clear();
    }

    fn in_flight_on(&self, nic: NicId) -> usize {
        self.own_bytes.get(&nic).map_or(0, |it| it.in_flight)
    }

    fn homes(&self) -> &[NicId] {
        self.paths.map.homes_of(self.paths.rank)
    }

    /// Of the home paths that are in service, and answering if any is, the one whose NIC will
    /// soonest have delivered what it has in flight.
    fn home(&self, now: Time, to: Rank, class: Class, health: &Health) -> Option<Path> {
        let homes = self.homes().iter().map(|&nic| (nic, self.paths.home(nic, to)));
        let mut usable = homes.filter(|&(_, path)| health.is_usable(path));
        if self.homes().len() == 1 {
            return usable.next().map(|(_, path)| path);
        }
        let rate = |nic: &NicId| {
            self.own_bytes.get(nic).map_or(0.0, |it| it.rate.at(now, NOISE * self.granularity))
        };
        let fastest = self.homes().iter().map(rate).fold(0.0, f32::max);
        let best = usable.min_by_key(|&(nic, path)| {
            let slowness = match rate(&nic) {
                own if 0.0 < own && own < FULL_SPEED * fastest => fastest / own,
                _ => 1.0,
            };
            let wait = (self.in_flight_on(nic) as f32 * slowness) as usize;
            (self.is_stalled(path), if class.is_small() { wait.max(LIGHT_BYTES) } else { wait })
        });
        best.map(|(_, path)| path)
    }

    /// A rail whose NIC has had little to send while this rank's has had much, as when only this rank sends.
    fn shed(
        &mut self,
        now: Time,
        (to, bytes): (Rank, usize),
        backlog_bytes: usize,
        health: &Health,
    ) -> Option<Path> {
        if self.shed_bytes.is_none_or(|limit| backlog_bytes < limit) {
            self.behind_since = None;
            return None;
        }
        let mut paths = self.paths.trusted(to, health);
        paths.retain(|&path| {
            let (owner, report) =
                (self.paths.map.rank_of(self.paths.map.nic_of(path.near)), self.report(path));
            owner != self.paths.rank
                && self.board.in_flight_of(owner)
                    + self.in_flight_on(self.paths.map.nic_of(path.near))
                    < backlog_bytes / 4
                && !report.is_stalled
                && !report.is_slow
        });
        self.behind_since = (!paths.is_empty()).then(|| self.behind_since.unwrap_or(now));
        self.behind_since.filter(|&since| now - since >= SHED_AFTER)?;
        self.divert(paths, to, bytes)
    }

    /// Picks the one of `paths` whose NICs have been given least of others' work.
    pub fn divert(&mut self, mut paths: Vec<Path>, to: Rank, bytes: usize) -> Option<Path> {
        self.drop_slow(&mut paths);
        let map = &self.paths.map;
        let ends = |path: Path| [path.near, path.far].map(|end| map.nic_of(end));
        let load = |nic| self.diverted_bytes.get(&nic).copied().unwrap_or(0);
        let path = match self.detour {
            Detour::Spread | Detour::Relay => {
                paths.into_iter().min_by_key(|&it| ends(it).map(load).iter().sum::<usize>())
            }
            Detour::Backup => paths.first().copied(),
        }?;
        let mut most_bytes = 0;
        for (nic, usual) in ends(path).into_iter().zip(ends(self.paths.home(self.homes()[0], to))) {
            if nic != usual {
                let total = self.diverted_bytes.entry(nic).or_default();
                *total += bytes;
                most_bytes = most_bytes.max(*total);
            }
        }
        // A NIC that was passed over for long must not then be given everything.
        if most_bytes > 2 * self.window_bytes {
            let forget = |total: &mut usize| *total = total.saturating_sub(self.window_bytes);
            self.diverted_bytes.values_mut().for_each(forget);
        }
        Some(path)
    }

    /// Leaves out the slow paths, unless all are slow.
    fn drop_slow(&self, paths: &mut Vec<Path>) {
        let keeps_up = |path: &Path| {
            let report = self.report(*path);
            !report.is_slow && !report.is_backup
        };
        if paths.iter().any(keeps_up) {
            paths.retain(keeps_up);
        }
    }
}

#[cfg(test)]
mod tests;
