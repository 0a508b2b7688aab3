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

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use graywire_topology::{EndpointId, NicId};
use graywire_wire::{Rank, Time};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::baseline::Baseline;
use crate::board::{Board, PathReport};
use crate::health::Health;
use crate::health::Path;
use crate::latency::Latency;
use crate::load::{ByteCounts, NicLoad};
use crate::message::Routed;
use crate::paths::Paths;
use crate::share::{Portion, Share};
use crate::{Detour, MultipathConfig, Striping};

/// Delivery times under this many granularities count as that long, and silences under it count for nothing.
const NOISE: u32 = 4;
/// While most rails are silent alike, a silence must last this many times as long to be a stall.
const ALIKE: u32 = 8;
/// A message is overdue once it has taken this many times as long as usual, or half as long again if its path often does.
const OVERDUE: f32 = 2.5;
/// A NIC is at full speed from this part of the peak rate, which a burst overstates.
const FULL_SPEED: f32 = 0.5;
/// What is left of that peak after each delivery.
const PEAK_KEPT: f32 = 0.999;
/// How long a NIC must have been behind an idle one before it sheds work. A rank that begins a step a moment
/// before its peers is far behind them too, and what it shed then would overload them for the rest of the step.
const SHED_AFTER: Duration = Duration::from_millis(4);
/// A silence of over a quarter of this is no accident of scheduling, and teaches no patience.
const MOST_PATIENCE: Duration = Duration::from_millis(100);
const PATIENCE_HALF_LIFE: Duration = Duration::from_secs(10);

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
    latest: FxHashMap<NicId, Duration>,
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
        message: &Routed,
        backlog_bytes: Option<usize>,
        health: &Health,
    ) -> Choice {
        let (to, bytes) = (message.id.to, message.body.len());
        let Some(home) = self.home(to, health) else {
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

    /// Notes how long a small message took by `path`, as its origin saw it.
    pub fn handle_round_trip(&mut self, path: Path, took: Duration) {
        self.states.entry(path).or_default().latency.add(took);
    }

    /// A path that is doing well and is none of those `tried`.
    pub fn another(&mut self, message: &Routed, tried: &[Path], health: &Health) -> Option<Path> {
        let mut paths = self.paths.trusted(message.id.to, health);
        paths.retain(|path| !tried.contains(path) && !self.report(*path).is_stalled);
        self.divert(paths, message.id.to, message.body.len())
    }

    /// Whether `path` owes an answer, and has delivered nothing for `limit`.
    pub fn is_stuck(&self, now: Time, path: Path, limit: Duration) -> bool {
        self.states.get(&path).is_some_and(|state| {
            let is_silent = state.report.is_silent || self.owners_report(path).is_silent;
            now - state.progress_at > limit && (is_silent || state.report.is_stalled)
        })
    }

    /// Whether a copy that was sent to `to` by `path` at `sent_at` should no longer be waited for.
    pub fn is_overdue(
        &self,
        now: Time,
        path: Path,
        to: Rank,
        sent_at: Time,
        health: &Health,
    ) -> bool {
        let Some(state) = self.states.get(&path) else { return false };
        if self.striping == Striping::Static {
            let is_home = self.homes().iter().any(|&nic| self.paths.home(nic, to) == path);
            let is_faulty = |end| health.loss_ppm(self.paths.map.nic_of(end)).is_some();
            return state.report.is_stalled
                && (!is_home || is_faulty(path.near) || is_faulty(path.far));
        }
        let (age, report) = (now - sent_at, self.report(path));
        let is_late = |time: Duration, factor: f32| {
            let usual = self.baseline(path, health).time;
            usual.is_some_and(|usual| time > usual.mul_f32(factor) + self.granularity)
        };
        // A path that is often late is given longer, unless it would seldom deliver even by then.
        let is_worth_waiting = || {
            age <= 2 * report.delivery_time + self.patience(now)
                && !is_late(report.delivery_time, 1.5 * OVERDUE)
        };
        report.is_stalled
            || state.share.is_backup() && is_late(age, 1.0)
            || age > self.patience(now)
                && is_late(age, if is_worth_waiting() { 1.5 * OVERDUE } else { OVERDUE })
                && !self.is_at_full_speed(now, path)
    }

    /// Notes that a message has been given to `path`.
    pub fn handle_sent(&mut self, now: Time, path: Path, bytes: usize) {
        let state = self.states.entry(path).or_default();
        state.in_flight += 1;
        if state.in_flight == 1 {
            (state.progress_at, state.empty_at, state.had_outage) = (now, now, false);
            self.busy.insert(path);
        }
        self.own_bytes.entry(self.paths.map.nic_of(path.near)).or_default().add(now, bytes);
    }

    /// Notes that a message is no longer on `path`, whether it was delivered or cancelled.
    pub fn handle_gone(&mut self, path: Path, bytes: usize) {
        let Some(state) = self.states.get_mut(&path) else { return };
        state.in_flight -= 1;
        self.own_bytes.entry(self.paths.map.nic_of(path.near)).or_default().in_flight -= bytes;
        if state.in_flight == 0 {
            self.busy.remove(&path);
            self.set_silence(path, false, false);
        }
    }

    /// Counts payload that has been delivered by one of this rank's endpoints.
    pub fn count_delivery(&mut self, now: Time, path: Path, bytes: usize, took: Duration) {
        let least = NOISE * self.granularity;
        let rate = &mut self.own_bytes.entry(self.paths.map.nic_of(path.near)).or_default().rate;
        rate.add(now, bytes, took.max(2 * least));
        let peak = self.board.peak_rate_of(self.paths.rank) * PEAK_KEPT;
        self.board.publish_peak_rate(peak.max(rate.at(now, least.max(took / 2))));
    }

    /// Whether `path`'s near NIC is delivering nearly as fast as any of this server's has been seen to.
    fn is_at_full_speed(&self, now: Time, path: Path) -> bool {
        let ranks = self.paths.map.ranks().members_of(self.paths.server_of(self.paths.rank));
        let peak = ranks.iter().map(|&it| self.board.peak_rate_of(it)).fold(0.0, f32::max);
        let own = self.own_bytes.get(&self.paths.map.nic_of(path.near));
        own.is_some_and(|it| it.rate.at(now, Duration::ZERO) > FULL_SPEED * peak)
    }

    /// Notes a delivery, before [`Self::handle_gone`]. For payload that this rank sent itself, the `sample` is how long
    /// it took, and the carrier's part of repeats on that path.
    pub fn handle_delivered(
        &mut self,
        now: Time,
        path: Path,
        sample: Option<(Duration, f32)>,
        health: &Health,
    ) {
        let patience = self.patience(now);
        let Some(state) = self.states.get_mut(&path) else { return };
        let silence = now - std::mem::replace(&mut state.progress_at, now);
        if state.report.is_stalled && silence < MOST_PATIENCE / 4 {
            self.patience = (patience.max(2 * silence).min(MOST_PATIENCE), now);
        }
        // As in Karn's algorithm, the backlog of an outage is no measure: the first rail back is given the others' too.
        let Some((took, repeats)) = sample.filter(|_| !state.had_outage) else { return };
        state.report.repeats = repeats;
        let time = &mut state.report.delivery_time;
        if time.is_zero() {
            self.path_counts.entry(path.near).or_default().0 += 1;
        }
        // One stall must not leave the mean high for long after it has ended.
        *time = if time.is_zero() { took } else { (3 * *time + took) / 4 };
        *time = (*time).min(2 * took.max(NOISE * self.granularity));
        let report = state.report;
        if !report.is_slow {
            self.board.publish_latest((self.board.latest_of(self.paths.rank) + took) / 2);
            let latest = self.latest.entry(self.paths.map.nic_of(path.near)).or_default();
            *latest = (*latest + took) / 2;
        }
        let is_quick = report.delivery_time < NOISE * self.granularity && repeats < 0.01;
        if self.striping == Striping::Static || is_quick && !report.is_slow {
            return self.publish(path, report);
        }
        let (baseline, is_fast) = (self.baseline(path, health), self.is_at_full_speed(now, path));
        let Some(state) = self.states.get_mut(&path) else { return };
        let most = if is_fast && state.share.is_whole() { 1.0 } else { f32::MAX };
        let was_backup = state.share.is_backup();
        state.share.adjust(now, baseline.ratio_of(&report).min(most), &baseline);
        let (paths, backups) = self.path_counts.entry(path.near).or_default();
        *backups = *backups + u32::from(state.share.is_backup()) - u32::from(was_backup);
        (state.report.is_slow, state.report.is_backup) =
            (!state.share.is_whole(), state.share.is_backup() || 2 * *backups > *paths);
        let report = state.report;
        self.publish(path, report);
    }

    /// Looks at every path that is in use, and says whether a message on any may be overdue.
    /// `silent_since` asks the carrier of a path that this rank drives.
    pub fn review(
        &mut self,
        now: Time,
        silent_since: impl Fn(Path) -> Option<Time>,
        health: &Health,
    ) -> bool {
        self.board.publish_heartbeat(now);
        let (patience, mut has_trouble) = (self.patience(now), false);
        for path in SmallVec::<[Path; 64]>::from_iter(self.busy.iter().copied()) {
            let (state, relay) = (&self.states[&path], self.paths.map.rank_of(path.near));
            let (is_silent, is_stalled) = if relay == self.paths.rank {
                let silence = silent_since(path).map(|since| now - since);
                // A copy that outlasted a dead link took seconds, which says nothing of the next silence.
                let limit = patience.max(state.report.delivery_time.min(MOST_PATIENCE));
                let is_long = |silence| {
                    silence > limit
                        && (silence > ALIKE * limit || !self.baseline(path, health).are_most_silent)
                };
                (silence.is_some(), silence.is_some_and(is_long))
            } else {
                let seen_at = self.board.heartbeat_of(relay).max(state.progress_at);
                let has_stopped = now - seen_at > patience + NOISE * self.granularity;
                (false, has_stopped || self.owners_report(path).is_stalled)
            };
            has_trouble |= is_stalled || state.report.is_slow || now - state.empty_at > patience;
            if is_stalled && self.baseline(path, health).are_most_silent {
                self.states.entry(path).or_default().had_outage = true;
            }
            self.set_silence(path, is_silent, is_stalled);
        }
        has_trouble
    }

    /// Whether any path is in use and answering.
    pub fn is_active(&self) -> bool {
        self.busy.iter().any(|path| !self.is_stalled(*path))
    }

    pub fn is_idle(&self) -> bool {
        self.busy.is_empty()
    }

    pub fn is_stalled(&self, path: Path) -> bool {
        self.states.get(&path).is_some_and(|state| state.report.is_stalled)
    }

    /// Forgets past diversions, which would send everything to a NIC that has just returned.
    pub fn reset_diversions(&mut self) {
        self.diverted_bytes.clear();
    }

    pub fn publish_load(&self) {
        self.board.publish_in_flight(self.own_bytes.values().map(|it| it.in_flight).sum());
    }

    /// How one of this rank's endpoints is doing.
    pub fn load_of(&self, now: Time, near: EndpointId) -> NicLoad {
        let (map, nic) = (&self.paths.map, self.paths.map.nic_of(near));
        let own = self.states.iter().filter(|(path, _)| path.near == near);
        let mut reports = Vec::from_iter(own.map(|(path, it)| (map.nic_of(path.far), it.report)));
        reports.retain(|(_, it)| it.is_stalled || !it.delivery_time.is_zero());
        reports.sort_unstable_by_key(|&(far, it)| (it.delivery_time, far));
        let troubled = reports.iter().rev().filter(|(_, it)| it.is_slow || it.is_stalled);
        NicLoad {
            nic,
            recent_bytes: self.own_bytes.get(&nic).map_or(0, |it| it.recent(now)),
            delivery_time: reports
                .get(reports.len() / 2)
                .map_or(Duration::ZERO, |it| it.1.delivery_time),
            troubled_paths: troubled.map(|&(far, it)| (far, it.is_stalled)).take(3).collect(),
        }
    }

    fn in_flight_on(&self, nic: NicId) -> usize {
        self.own_bytes.get(&nic).map_or(0, |it| it.in_flight)
    }

    fn homes(&self) -> &[NicId] {
        self.paths.map.homes_of(self.paths.rank)
    }

    /// Of the home paths that are in service, and answering if any is, the one whose NIC has least in flight.
    fn home(&self, to: Rank, health: &Health) -> Option<Path> {
        let homes = self.homes().iter().map(|&nic| (nic, self.paths.home(nic, to)));
        let mut usable = homes.filter(|&(_, path)| health.is_usable(path));
        let best = match self.homes().len() {
            1 => usable.next(),
            _ => usable.min_by_key(|&(nic, path)| {
                (self.is_stalled(path), self.own_bytes.get(&nic).map_or(0, |it| it.in_flight))
            }),
        };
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

    /// What the rails other than `path` are achieving toward the server at its far end.
    fn baseline(&self, path: Path, health: &Health) -> Baseline {
        let map = &self.paths.map;
        let own = (map.nic_of(path.near), map.nic_of(path.far));
        let rails = self.paths.rails(map.nics().server_of(own.1));
        let others = rails
            .filter(|&it| it != own && health.is_in_service(it.0) && health.is_in_service(it.1));
        let report = |(near, far)| {
            let (mut report, owner) = (self.owners_report(Path { near, far }), map.rank_of(near));
            // One path's time may date from before its NIC's queue had grown.
            if !report.delivery_time.is_zero() {
                report.delivery_time = report.delivery_time.max(match owner == self.paths.rank {
                    true => self.latest.get(&near).copied().unwrap_or_default(),
                    false => self.board.latest_of(owner),
                });
            }
            report
        };
        Baseline::of(others.map(report), NOISE * self.granularity)
    }

    fn report(&self, path: Path) -> PathReport {
        let report = self.owners_report(path);
        PathReport { is_stalled: report.is_stalled || self.is_stalled(path), ..report }
    }

    /// What the owner of `path`'s near NIC has published about the way to its far one.
    fn owners_report(&self, path: Path) -> PathReport {
        let map = &self.paths.map;
        self.board.report_of(map.rank_of(map.nic_of(path.near)), map.nic_of(path.far))
    }

    fn set_silence(&mut self, path: Path, is_silent: bool, is_stalled: bool) {
        let Some(state) = self.states.get_mut(&path) else { return };
        let report = PathReport { is_silent, is_stalled, ..state.report };
        if std::mem::replace(&mut state.report, report) != report {
            self.publish(path, report);
        }
    }

    fn publish(&self, path: Path, report: PathReport) {
        let map = &self.paths.map;
        let [near, far] = [path.near, path.far].map(|it| map.nic_of(it));
        let is_own = |nic| map.rank_of(nic) == self.paths.rank;
        // The board has one report for each far NIC, and that is of its rail if this rank is on it.
        let displaces_rail = || {
            let rails = self.paths.rails(map.nics().server_of(far));
            let ends: SmallVec<[_; 2]> = rails.filter(|it| it.1 == far && is_own(it.0)).collect();
            !ends.is_empty() && !ends.contains(&(near, far))
        };
        if is_own(near)
            && (map.nics().place_of(near) == map.nics().place_of(far) || !displaces_rail())
        {
            self.board.publish_report(far, report);
        }
    }

    /// How long a silence must last to be a stall. It grows with each false alarm, as the reordering window of
    /// RACK does (RFC 8985, section 6.2), so that a machine whose processes often wait for a core sends few duplicates.
    fn patience(&self, now: Time) -> Duration {
        let (patience, since) = self.patience;
        let halvings = (now - since).as_secs() / PATIENCE_HALF_LIFE.as_secs();
        (patience / (1 << halvings.min(31))).max(NOISE * self.granularity)
    }
}

#[cfg(test)]
mod tests;
