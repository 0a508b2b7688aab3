//! What each fault cost.

use std::collections::BTreeSet;
use std::time::Duration;

use graywire_engine::Event as Seen;
use graywire_scenario::{Kind, Link};
use graywire_wire::Time;

use crate::attempts::{Attempt, median, millis};
use crate::case::Case;
use crate::outages::Outage;
use crate::recording::faulted;
use crate::recording::{ActiveInterval, queue_time};
use crate::{Fault, Twin, envelope, gray};

/// P3's time to leave a link, after which steps count as settled.
pub(crate) const REROUTE_LIMIT: Duration = Duration::from_millis(200);
/// What a job that cannot go on pays to reload its checkpoint.
const RELOAD_S: f64 = 2400.0;

/// One fault, from its onset to the next fault's.
pub(crate) struct FaultWindow<'a> {
    pub case: &'a Case<'a>,
    /// The fault's first interval.
    pub active_interval: ActiveInterval<'a>,
    /// The end of its last.
    over: Time,
    next_onset: Time,
    /// The links that senders must leave. A faulty leaf is left by way of its hosts' links.
    pub links: Vec<Link>,
}

/// One for each fault that began, in the scenario's order.
pub(crate) fn fault_windows<'a>(case: &'a Case<'a>) -> Vec<FaultWindow<'a>> {
    let mut firsts: Vec<_> = case
        .active_intervals
        .iter()
        .filter(|active_interval| active_interval.event.is_fault())
        .collect();
    firsts.sort_by_key(|active_interval| active_interval.index);
    firsts.dedup_by_key(|active_interval| active_interval.index);
    let fault_window = |&active_interval: &ActiveInterval<'a>| {
        let links = links_to_leave(&faulted(active_interval.event, &case.scenario.fabric.topology));
        let last = case.active_intervals.iter().rfind(|it| it.index == active_interval.index);
        let later = firsts.iter().map(|it| it.from).filter(|&from| from > active_interval.from);
        FaultWindow {
            case,
            active_interval,
            over: last.map_or(active_interval.until, |last| last.until),
            next_onset: later.min().unwrap_or(Time::NEVER),
            links,
        }
    };
    firsts.iter().copied().map(fault_window).collect()
}

fn links_to_leave(faulty: &BTreeSet<Link>) -> Vec<Link> {
    let is_access = |link: &Link| matches!(link, Link::Access(_));
    let has_access = faulty.iter().any(is_access);
    faulty.iter().copied().filter(|link| is_access(link) == has_access).collect()
}

impl<'a> FaultWindow<'a> {
    /// The same fault on these `links`, timed from a later `active_interval` of it.
    pub fn starting_at(&self, active_interval: ActiveInterval<'a>, links: &BTreeSet<Link>) -> Self {
        Self { active_interval, links: links_to_leave(links), ..*self }
    }

    pub fn report(&self, twin: &Twin) -> Fault {
        let (case, onset) = (self.case, self.active_interval.from);
        let since_onset = |at: Time| millis(at - onset);
        let rerouted = self.rerouted_at();
        let frames_until = |at| {
            let each = |&link| case.traffic.growth(link, onset, at, |totals| totals.frames);
            self.links.iter().map(each).sum::<u64>() / self.links.len() as u64
        };
        let touched = faulted(self.active_interval.event, &case.scenario.fabric.topology);
        // A driver may note an onset a little after the emulator has begun to act on it.
        let earliest = onset - case.recording.slack;
        let timed = || self.settled().filter(|attempt| attempt.is_timed());
        let over = |span: Option<Duration>, usual_ms: f64| {
            span.map(|span| millis(span) / usual_ms).filter(|ratio| ratio.is_finite())
        };
        let last_moment = self.next_onset - Duration::from_nanos(1);
        Fault {
            target: self.active_interval.event.name.clone(),
            kind: self.active_interval.event.kind.name().to_owned(),
            at_ms: case.clock_ms(onset),
            ended_at_ms: (self.over < Time::NEVER).then(|| case.clock_ms(self.over)),
            frames_dropped: touched
                .iter()
                .map(|&link| case.traffic.dropped(link, onset, self.over))
                .sum(),
            first_loss_ms: (touched.iter())
                .filter_map(|&link| case.traffic.first_loss(link, earliest, self.over))
                .min()
                .map(since_onset),
            detected_ms: self.detected_at().map(since_onset),
            rerouted_ms: rerouted.map(since_onset),
            frames_to_reroute: rerouted.map(frames_until),
            leaked_ms: self.leaked_at().map(since_onset),
            settled_comm_ratio: over(median(timed().map(Attempt::comm)), twin.comm_ms_p50),
            worst_comm_ratio: over(timed().map(Attempt::comm).max(), twin.comm_ms_p50),
            settled_step_ratio: over(median(timed().map(Attempt::whole)), twin.step_ms_p50),
            bound_comm_ratio: envelope::bound(
                case.scenario,
                &case.impairments.capacities(onset, last_moment),
            ),
            seconds_lost: self.seconds_lost(twin),
            ruling: self.rule(twin).map(|(ruling, _)| ruling),
        }
    }

    /// The outage of `link` that answered this fault, or was already under way.
    fn outage(&self, link: Link) -> Option<&Outage> {
        let lasts =
            |outage: &&Outage| outage.until.is_none_or(|until| until > self.active_interval.from);
        let mut outages = self.case.outages.iter().filter(|it| it.link == link).filter(lasts);
        outages.find(|outage| outage.from <= self.over + REROUTE_LIMIT)
    }

    pub fn rerouted_at(&self) -> Option<Time> {
        let each = self.links.iter().map(|&link| self.outage(link)?.everywhere);
        each.collect::<Option<Vec<_>>>()?.into_iter().max()
    }

    /// Whether `active_interval` stops or isolates a rank or the store, and so may fail a step.
    pub fn cuts_off_a_process(&self, active_interval: &ActiveInterval<'_>) -> bool {
        !gray::is_gray(active_interval.event, self.case.scenario)
            && matches!(
                active_interval.event.kind,
                Kind::Kill | Kind::Pause | Kind::Partition | Kind::Split
            )
    }

    fn detected_at(&self) -> Option<Time> {
        let stops_ranks = self.cuts_off_a_process(&self.active_interval);
        let is_sign = |seen: &Seen| match seen {
            Seen::Verdict { verdict, .. } => {
                verdict.fault.is_some() && self.links.contains(&Link::Access(verdict.link))
            }
            Seen::Failed { .. } => stops_ranks,
            _ => false,
        };
        let signs = self.case.recording.observations.iter().filter(|it| is_sign(&it.event));
        let in_time =
            |&at: &Time| self.active_interval.from <= at && at <= self.over + REROUTE_LIMIT;
        let outages = self.links.iter().filter_map(|&link| Some(self.outage(link)?.from));
        signs.map(|it| it.at).filter(in_time).chain(outages).min()
    }

    /// When payload entered a link although every sender had excluded it and the fabric had drained.
    pub fn leaked_at(&self) -> Option<Time> {
        let fabric = &self.case.scenario.fabric;
        let hop = fabric.link_delay + queue_time(fabric);
        let drained = 4 * hop + self.case.recording.slack;
        let limit = self.active_interval.from + REROUTE_LIMIT;
        let capacities = self.case.impairments.capacities(self.active_interval.from, limit);
        let is_clean = |link| capacities.get(&link) != Some(&0.0);
        let leaks = self.links.iter().filter_map(|&link| {
            let outage = self.outage(link)?;
            let (from, until) = (outage.everywhere? + drained, outage.until.unwrap_or(Time::NEVER));
            match link {
                // A leaf with no better way goes on using the uplink, so its hosts have the 200 ms to leave.
                Link::Uplink { leaf, .. }
                    if envelope::is_stranded(&fabric.topology, leaf, is_clean) =>
                {
                    self.case.traffic.payload_between(link, from.max(limit), until.min(self.over))
                }
                _ => self.case.traffic.payload_between(link, from, until),
            }
        });
        leaks.min()
    }

    /// The attempts that began at least 200 ms after the onset, and ended before the next.
    pub fn settled(&self) -> impl Iterator<Item = &Attempt> {
        self.case.attempts.iter().filter(|attempt| {
            attempt.submitted >= self.active_interval.from + REROUTE_LIMIT
                && attempt.ended <= self.next_onset
        })
    }

    /// Whether the job came to an end in this fault window, short of its last step.
    pub fn stalled(&self) -> bool {
        self.next_onset == Time::NEVER && !self.case.is_finished()
    }

    fn seconds_lost(&self, twin: &Twin) -> f64 {
        // How far the job was behind its twin at the last step that it had finished by then.
        let lag_s = |by: Time| {
            let mut done = self.case.attempts.iter().rev().filter(|it| it.ok > 0 && it.ended <= by);
            let lag = done.find_map(|attempt| {
                // A twin that was cut short is taken to go on at its usual pace.
                let last = twin.steps.iter().rfind(|it| it.step <= attempt.step)?;
                let beyond_ms = (attempt.step - last.step) as f64 * twin.step_ms_p50;
                Some(millis(attempt.elapsed[1]) - last.elapsed_ms - beyond_ms)
            });
            lag.unwrap_or(0.0) / 1e3
        };
        let lost = (lag_s(self.next_onset) - lag_s(self.active_interval.from)).max(0.0);
        (lost * 1e6).round() / 1e6 + if self.stalled() { RELOAD_S } else { 0.0 }
    }
}
