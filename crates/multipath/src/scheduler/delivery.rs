//! Measures each path's delivery times, compares them with the other rails', and tells the server's other ranks.

use std::time::Duration;

use graywire_topology::EndpointId;
use graywire_wire::Time;
use smallvec::SmallVec;

use super::{FULL_SPEED, MOST_PATIENCE, NOISE, OVERDUE, Scheduler};
use crate::Striping;
use crate::baseline::Baseline;
use crate::board::PathReport;
use crate::health::{Health, Path};
use crate::load::NicLoad;

/// What is left of that peak after each delivery.
const PEAK_KEPT: f32 = 0.999;

impl Scheduler {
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

    /// Notes how long a small message took by `path`, as its origin saw it.
    pub fn handle_round_trip(&mut self, path: Path, took: Duration) {
        self.states.entry(path).or_default().latency.add(took);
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
    pub(super) fn is_at_full_speed(&self, now: Time, path: Path) -> bool {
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
        self.set_standard(now, path, (took, report.is_slow), health);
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

    /// Follows how long messages take by `path`'s NIC, which is what the other rails are held to.
    fn set_standard(
        &mut self,
        now: Time,
        path: Path,
        (took, is_slow): (Duration, bool),
        health: &Health,
    ) {
        let usual = (took > NOISE * self.granularity).then(|| self.baseline(path, health).time);
        let (latest, jitter) = self.latest.entry(self.paths.map.nic_of(path.near)).or_default();
        if let Some(usual) = usual.flatten().filter(|it| took > it.mul_f32(OVERDUE)) {
            jitter.handle_late(now, took, usual);
        }
        let least = jitter.allowance(now);
        let next = |latest: Duration| least.max(if is_slow { latest } else { (latest + took) / 2 });
        *latest = next(*latest);
        self.board.publish_latest(next(self.board.latest_of(self.paths.rank)));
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

    /// What the rails other than `path` are achieving toward the server at its far end.
    pub(super) fn baseline(&self, path: Path, health: &Health) -> Baseline {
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
                    true => self.latest.get(&near).map_or(Duration::ZERO, |it| it.0),
                    false => self.board.latest_of(owner),
                });
            }
            report
        };
        Baseline::of(others.map(report), NOISE * self.granularity)
    }

    pub(super) fn report(&self, path: Path) -> PathReport {
        let report = self.owners_report(path);
        PathReport { is_stalled: report.is_stalled || self.is_stalled(path), ..report }
    }

    /// What the owner of `path`'s near NIC has published about the way to its far one.
    pub(super) fn owners_report(&self, path: Path) -> PathReport {
        let map = &self.paths.map;
        self.board.report_of(map.rank_of(map.nic_of(path.near)), map.nic_of(path.far))
    }

    pub(super) fn publish(&self, path: Path, report: PathReport) {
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
}
