//! What each fault cost, and whether P3 held for it.

use std::collections::BTreeSet;
use std::time::Duration;

use graywire_engine::Event as Seen;
use graywire_scenario::{Kind, Link};
use graywire_wire::Time;

use crate::attempts::{Attempt, median, millis};
use crate::case::Case;
use crate::envelope::RATIO_LIMIT;
use crate::outages::{Outage, sickened};
use crate::recording::{Spell, queue_time};
use crate::{Carriage, Fault, Ruling, Twin, envelope};

/// P3's time to leave a link, after which steps count as settled.
const REROUTE_LIMIT: Duration = Duration::from_millis(200);
/// What a job that cannot go on pays to reload its checkpoint.
const RELOAD_S: f64 = 2400.0;
const STARVED: &str = ", while other work starved the ranks";

/// One fault, from its onset to the next fault's.
pub(crate) struct Era<'a> {
    case: &'a Case<'a>,
    twin: &'a Twin,
    /// The fault's first spell.
    spell: Spell<'a>,
    /// The end of its last.
    over: Time,
    next_onset: Time,
    /// The links that senders must leave. A sick leaf is left by way of its hosts' links.
    links: Vec<Link>,
}

/// One for each fault that began, in the scenario's order.
pub(crate) fn eras<'a>(case: &'a Case<'a>, twin: &'a Twin) -> Vec<Era<'a>> {
    let mut firsts: Vec<_> = case.spells.iter().filter(|spell| spell.event.is_fault()).collect();
    firsts.sort_by_key(|spell| spell.index);
    firsts.dedup_by_key(|spell| spell.index);
    let era = |&spell: &Spell<'a>| {
        let mut links = Vec::from_iter(sickened(spell.event, &case.scenario.fabric.topology));
        if links.iter().any(|link| matches!(link, Link::Access(_))) {
            links.retain(|link| matches!(link, Link::Access(_)));
        }
        let last = case.spells.iter().rfind(|it| it.index == spell.index);
        let later = firsts.iter().map(|it| it.from).filter(|&from| from > spell.from);
        Era {
            case,
            twin,
            spell,
            over: last.map_or(spell.until, |last| last.until),
            next_onset: later.min().unwrap_or(Time::NEVER),
            links,
        }
    };
    firsts.iter().copied().map(era).collect()
}

impl Era<'_> {
    pub fn report(&self) -> Fault {
        let (case, onset) = (self.case, self.spell.from);
        let since_onset = |at: Time| millis(at - onset);
        let rerouted = self.rerouted_at();
        let frames_until = |at| {
            let each = |&link| case.traffic.growth(link, onset, at, |totals| totals.frames);
            self.links.iter().map(each).sum::<u64>() / self.links.len() as u64
        };
        let touched = sickened(self.spell.event, &case.scenario.fabric.topology);
        Fault {
            target: self.spell.event.name.clone(),
            kind: self.spell.event.kind.name().to_owned(),
            at_ms: case.clock_ms(onset),
            ended_at_ms: (self.over < Time::NEVER).then(|| case.clock_ms(self.over)),
            frames_dropped: touched
                .iter()
                .map(|&link| case.traffic.dropped(link, onset, self.over))
                .sum(),
            detected_ms: self.detected_at().map(since_onset),
            rerouted_ms: rerouted.map(since_onset),
            frames_to_reroute: rerouted.map(frames_until),
            leaked_ms: self.leaked_at().map(since_onset),
            settled_comm_ratio: self.settled_ratio(Attempt::comm, self.twin.comm_ms_p50),
            settled_step_ratio: self.settled_ratio(Attempt::whole, self.twin.step_ms_p50),
            bound_comm_ratio: envelope::bound(case.scenario, &self.sick_links()),
            seconds_lost: self.seconds_lost(),
        }
    }

    /// The outage of `link` that answered this fault, or was already under way.
    fn outage(&self, link: Link) -> Option<&Outage> {
        let lasts = |outage: &&Outage| outage.until.is_none_or(|until| until > self.spell.from);
        let mut outages = self.case.outages.iter().filter(|it| it.link == link).filter(lasts);
        outages.find(|outage| outage.from <= self.over + REROUTE_LIMIT)
    }

    fn rerouted_at(&self) -> Option<Time> {
        let each = self.links.iter().map(|&link| self.outage(link)?.everywhere);
        each.collect::<Option<Vec<_>>>()?.into_iter().max()
    }

    fn detected_at(&self) -> Option<Time> {
        let stops_ranks = !envelope::is_gray(self.spell.event, self.case.scenario)
            && matches!(self.spell.event.kind, Kind::Kill | Kind::Pause | Kind::Partition);
        let is_sign = |seen: &Seen| match seen {
            Seen::Verdict { verdict, .. } => {
                verdict.sickness.is_some() && self.links.contains(&Link::Access(verdict.link))
            }
            Seen::Failed { .. } => stops_ranks,
            _ => false,
        };
        let signs = self.case.recording.observations.iter().filter(|it| is_sign(&it.event));
        let in_time = |&at: &Time| self.spell.from <= at && at <= self.over + REROUTE_LIMIT;
        let outages = self.links.iter().filter_map(|&link| Some(self.outage(link)?.from));
        signs.map(|it| it.at).filter(in_time).chain(outages).min()
    }

    /// When payload entered a link although every sender had excluded it and the fabric had drained.
    fn leaked_at(&self) -> Option<Time> {
        let fabric = &self.case.scenario.fabric;
        let hop = fabric.link_delay + queue_time(fabric);
        let drained = 4 * hop + self.case.recording.slack;
        let leaks = self.links.iter().filter_map(|&link| {
            let outage = self.outage(link)?;
            let until = outage.until.unwrap_or(Time::NEVER);
            self.case.traffic.payload_between(link, outage.everywhere? + drained, until)
        });
        leaks.min()
    }

    fn settled_ratio(&self, span: fn(&Attempt) -> Duration, usual_ms: f64) -> Option<f64> {
        let is_settled = |attempt: &&Attempt| {
            attempt.is_timed()
                && attempt.submitted >= self.spell.from + REROUTE_LIMIT
                && attempt.ended <= self.next_onset
        };
        let settled = median(self.case.attempts.iter().filter(is_settled).map(span))?;
        Some(millis(settled) / usual_ms).filter(|ratio| ratio.is_finite())
    }

    /// The faults in force at any time in this era.
    fn company(&self) -> impl Iterator<Item = &Spell<'_>> {
        let until = self.next_onset - Duration::from_nanos(1);
        (self.case.spells.iter())
            .filter(move |it| it.event.is_fault() && it.overlaps(self.spell.from, until))
    }

    fn sick_links(&self) -> BTreeSet<Link> {
        let topology = &self.case.scenario.fabric.topology;
        let mut sick: BTreeSet<_> =
            self.company().flat_map(|it| sickened(it.event, topology)).collect();
        let earlier = self.case.outages.iter().filter(|it| it.from < self.spell.from);
        sick.extend(
            earlier
                .filter(|it| it.until.is_none_or(|until| until > self.spell.from))
                .map(|it| it.link),
        );
        sick
    }

    fn seconds_lost(&self) -> f64 {
        // How far the job was behind its twin at the last step that it had finished by then.
        let lag_s = |by: Time| {
            let mut done = self.case.attempts.iter().rev().filter(|it| it.ok > 0 && it.ended <= by);
            let lag = done.find_map(|attempt| {
                // A twin that was cut short is taken to go on at its usual pace.
                let last = self.twin.steps.iter().rfind(|it| it.step <= attempt.step)?;
                let beyond_ms = (attempt.step - last.step) as f64 * self.twin.step_ms_p50;
                Some(millis(attempt.elapsed[1]) - last.elapsed_ms - beyond_ms)
            });
            lag.unwrap_or(0.0) / 1e3
        };
        let stalled = self.next_onset == Time::NEVER && !self.case.is_finished();
        let lost = (lag_s(self.next_onset) - lag_s(self.spell.from)).max(0.0);
        (lost * 1e6).round() / 1e6 + if stalled { RELOAD_S } else { 0.0 }
    }

    /// What P3 makes of this fault: `None` if it does not speak of it.
    pub fn verdict(&self, fault: &Fault) -> Option<(Ruling, String)> {
        let (case, name) = (self.case, &fault.target);
        let is_gray = |spell: &Spell<'_>| envelope::is_gray(spell.event, case.scenario);
        let lasted = self.spell.until.min(case.recording.ended) - self.spell.from;
        let is_brief =
            lasted < REROUTE_LIMIT && fault.rerouted_ms.is_none_or(|ms| ms > millis(REROUTE_LIMIT));
        if !is_gray(&self.spell)
            || self.links.is_empty()
            || is_brief
            || case.scenario.fabric.topology.servers == 1
        {
            return None;
        }
        let Some(limit) = envelope::limit(case.scenario, &self.sick_links()) else {
            return Some((Ruling::Held, format!("{name} left no clean path to move to")));
        };
        let ms = match (fault.rerouted_ms, fault.leaked_ms) {
            (None, _) => return Some((Ruling::Broken, format!("{name} was never routed around"))),
            (_, Some(ms)) => {
                let why = format!("payload still entered {name} after {ms:.0} ms");
                return Some((Ruling::Broken, why));
            }
            (Some(ms), None) => ms,
        };
        let carriages = [case.recording.carriage, self.twin.carriage];
        if carriages.iter().any(|it| it.switches_behind > 0) {
            let why = format!("{name} left in {ms:.0} ms, on a machine too slow to judge");
            return Some((Ruling::Unjudged, why));
        }
        let is_alone = self.company().all(is_gray);
        let is_starved = !carriages.iter().all(Carriage::kept_up);
        // A starved twin flatters the ratio, so starvation spoils a pass. It excuses no miss.
        Some(match (timeliness(fault, ms, limit, is_alone), is_starved) {
            (Ok(why), false) => (Ruling::Held, why),
            (Ok(why), true) => (Ruling::Unjudged, why + STARVED),
            (Err(why), false) => (Ruling::Broken, why),
            (Err(why), true) => (Ruling::Broken, why + STARVED),
        })
    }
}

/// Judges the times of a fault that was left after `ms`. It `is_alone` if all beside it are gray too.
fn timeliness(fault: &Fault, ms: f64, limit: f64, is_alone: bool) -> Result<String, String> {
    let name = &fault.target;
    if ms > millis(REROUTE_LIMIT) {
        return Err(format!("{name} took {ms:.0} ms to leave"));
    }
    let left = format!("{name} left in {ms:.0} ms");
    match fault.settled_comm_ratio {
        None => Ok(left),
        Some(ratio) if ratio <= RATIO_LIMIT => Ok(format!("{left}, then {ratio:.3}x")),
        Some(ratio) if ratio <= limit => Ok(format!(
            "{left}, then {ratio:.3}x with too few links left to promise less than {limit:.2}x"
        )),
        Some(ratio) if !is_alone => Ok(format!("{left}, then {ratio:.3}x beside another fault")),
        Some(ratio) => Err(format!("{left}, but then cost {ratio:.3}x")),
    }
}
