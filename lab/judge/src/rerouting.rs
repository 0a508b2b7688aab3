//! Rules on P3: a gray link is left within 200 ms, and communication time then stays within 15%.

use std::collections::BTreeSet;

use graywire_scenario::{Effect, Kind, Link, Scenario, UNTIMED_STEPS};
use graywire_wire::Time;

use crate::attempts::{Attempt, millis};
use crate::case::Case;
use crate::faults::{self, FaultWindow, REROUTE_LIMIT};
use crate::gray::{GRAY_LOSS, GrayInterval, next_loss};
use crate::impairments::stops_a_rank;
use crate::recording::ActiveInterval;
use crate::ruling::Ruled;
use crate::{HostLoad, Recording, Ruling, Twin, envelope};

/// P3's limit on the settled communication ratio.
const RATIO_LIMIT: f64 = 1.15;
/// Where that does not apply, the limit is this many times the best that the remaining links allow.
const BOUND_MARGIN: f64 = 1.10;

/// The gravest of the faults' rulings, with the evidence of those that share it.
pub(crate) fn sum_up(rulings: Vec<Ruled>) -> Ruled {
    let Some(gravest) = rulings.iter().map(|&(ruling, _)| ruling).max() else {
        return (Ruling::NotTested, "no link lost 0.5% for 200 ms".into());
    };
    let telling = rulings.into_iter().filter(|&(ruling, _)| ruling == gravest);
    (gravest, Vec::from_iter(telling.map(|(_, line)| line)).join("; "))
}

/// A line on each gray fault that missed P3's 200 ms. They need no twin.
pub fn late_reroutes(scenario: &Scenario, recording: &Recording) -> Vec<String> {
    let case = Case::new(scenario, recording);
    let rulings = faults::fault_windows(&case)
        .into_iter()
        .filter_map(|fault_window| fault_window.rule_on_reroute());
    rulings.filter(|&(ruling, _)| ruling == Ruling::Broken).map(|(_, why)| why).collect()
}

impl<'a> FaultWindow<'a> {
    /// What P3 makes of this fault window: `None` if no link was gray in it. An earlier fault's link counts,
    /// or any later fault would end the promise.
    pub fn rule(&self, twin: &Twin) -> Option<Ruled> {
        let name = &self.active_interval.event.name;
        let (ruling, why) = match (self.rule_on_reroute(), self.rule_on_cost(twin)) {
            (None, None) => return None,
            (None, Some((ruling, cost))) => (ruling, format!("after the fault on {name}, {cost}")),
            (Some((Ruling::Held, left)), None) => {
                (Ruling::NotTested, format!("{left}, but no step settled while it was out"))
            }
            (Some((ruling, left)), None) => (ruling, left),
            (Some((first, left)), Some((second, cost))) => {
                (first.max(second), format!("{left}, then {cost}"))
            }
        };
        let carriages = [self.case.recording.host_load, twin.host_load];
        if carriages.iter().any(|it| it.switches_behind > 0) && !self.was_never_left() {
            return Some((Ruling::Unsure, why + ", on a machine too slow to judge"));
        }
        // A slow twin flatters the ratio, so it spoils a pass. It excuses no miss.
        let doubt = if !carriages.iter().all(HostLoad::kept_up) {
            ", while other work starved the ranks"
        } else if twin.bound_by_processors {
            ", against a twin that was bound by processors"
        } else {
            return Some((ruling, why));
        };
        Some(match ruling {
            Ruling::NotTested => (ruling, why),
            _ => (ruling.max(Ruling::Unsure), why + doubt),
        })
    }

    /// Whether the link stayed in use, which no slow machine explains.
    fn was_never_left(&self) -> bool {
        self.rule_on_reroute().is_some_and(|(ruling, _)| ruling == Ruling::Broken)
            && self.onsets().any(|it| it.rerouted_at().is_none() || it.leaked_at().is_some())
    }

    /// The 200 ms, for the worst of the fault's onsets.
    fn rule_on_reroute(&self) -> Option<Ruled> {
        if self.case.scenario.fabric.topology.servers == 1 {
            return None;
        }
        let rulings = self.onsets().filter_map(|it| it.rule_on_onset());
        rulings.reduce(|worst, next| if next.0 > worst.0 { next } else { worst })
    }

    /// The fault, from each time that it made links gray, and from each return of one that still was.
    fn onsets(&self) -> impl Iterator<Item = Self> {
        let is_own = |it: &&GrayInterval<'_>| it.interval.index == self.active_interval.index;
        let grays = self.case.grays.iter().filter(is_own);
        let onsets = grays.flat_map(move |&GrayInterval { interval, ref links }| {
            let first = self.starting_at(self.losing(interval, links), links);
            let outages = self.case.outages.iter().filter(|it| first.links.contains(&it.link));
            let returns = outages.filter_map(|outage| {
                let back_at = outage.until.filter(|&at| interval.from < at)?;
                // Between two flaps there is nothing to detect.
                let Case { scenario, active_intervals, .. } = self.case;
                let from = next_loss(scenario, active_intervals, outage.link, back_at);
                let from = from.filter(|&at| at < interval.until)?;
                Some(self.starting_at(ActiveInterval { from, ..interval }, &[outage.link].into()))
            });
            let returns = Vec::from_iter(returns);
            [first].into_iter().chain(returns)
        });
        onsets.filter(|it| !it.links.is_empty())
    }

    /// The part of `interval` from the first frame that load cost one of `links`, for a fault that waits for load.
    fn losing(&self, interval: ActiveInterval<'a>, links: &BTreeSet<Link>) -> ActiveInterval<'a> {
        if !waits_for_load(&interval) {
            return interval;
        }
        let first_loss = |&link| self.case.traffic.first_loss(link, interval.from, interval.until);
        let from = links.iter().filter_map(first_loss).min().unwrap_or(interval.until);
        ActiveInterval { from, ..interval }
    }

    /// Whether the links were loaded enough to lose 0.5% in the first 200 ms, if that is what the fault takes.
    fn was_loaded(&self) -> bool {
        let from = self.active_interval.from;
        let loss = |&link| self.case.traffic.loss(link, from, from + REROUTE_LIMIT);
        !waits_for_load(&self.active_interval)
            || self.links.iter().map(loss).all(|loss| loss >= GRAY_LOSS)
    }

    fn rule_on_onset(&self) -> Option<Ruled> {
        let (case, onset) = (self.case, self.active_interval.from);
        let is_return = case.outages.iter().any(|it| it.until == Some(onset));
        let name = &self.active_interval.event.name;
        let name = if is_return { format!("{name}, back while gray,") } else { name.clone() };
        let took = self.rerouted_at().map(|at| at - onset);
        let is_in_time = took.is_some_and(|took| took <= REROUTE_LIMIT);
        let lasted = self.active_interval.until.min(case.recording.ended) - onset;
        if !is_in_time && (lasted < REROUTE_LIMIT || !self.was_loaded()) {
            return None;
        }
        let capacities = case.impairments.available(onset, onset + REROUTE_LIMIT);
        if !self.links.iter().all(|&it| envelope::has_detour(case.scenario, &capacities, it)) {
            let end = if self.stalled() { ", and the job could not go on" } else { "" };
            let why = format!("{name} left no clean path to move to{end}");
            return Some((Ruling::BeyondThePromise, why));
        }
        Some(match (took.map(millis), self.leaked_at().map(|at| millis(at - onset))) {
            (None, _) => (Ruling::Broken, format!("{name} was never routed around")),
            (_, Some(ms)) => {
                (Ruling::Broken, format!("payload still entered {name} after {ms:.0} ms"))
            }
            (Some(ms), _) if is_in_time => (Ruling::Held, format!("{name} left in {ms:.0} ms")),
            (Some(ms), _) => (Ruling::Broken, format!("{name} took {ms:.0} ms to leave")),
        })
    }

    /// The 15%, on the settled steps that ran without a gray link. Those after its return would hide
    /// the cost.
    fn rule_on_cost(&self, twin: &Twin) -> Option<Ruled> {
        let case = self.case;
        if case.scenario.fabric.topology.servers == 1 || twin.comm_ms_p50 <= 0.0 {
            return None;
        }
        let tried = |it: &Attempt| self.bound_while_gray(it.submitted, it.ended);
        let steps: Vec<_> = self.settled().filter_map(|it| Some((it, tried(it)?))).collect();
        if let Some(why) = self.failure(twin, steps.iter().map(|&(attempt, _)| attempt)) {
            return Some((Ruling::Broken, why));
        }
        let steps = || steps.iter().filter(|(attempt, _)| attempt.is_timed());
        let ratios = || steps().map(|(attempt, _)| millis(attempt.comm()) / twin.comm_ms_p50);
        let (ratio, worst) = (median(ratios())?, ratios().fold(0.0, f64::max));
        let bound = median(steps().map(|&(_, bound)| bound))?;
        let is_other = |it: &ActiveInterval<'_>| {
            it.event.is_fault() && !case.grays.iter().any(|gray| gray.interval.index == it.index)
        };
        let is_alone =
            !steps().any(|(it, _)| self.any_active_interval(it.submitted, it.ended, is_other));

        let limit = match is_alone && bound <= RATIO_LIMIT {
            true => RATIO_LIMIT,
            false => RATIO_LIMIT.max(BOUND_MARGIN * bound),
        };
        let beside = if is_alone { "" } else { " beside another fault" };
        let cost = format!("cost {ratio:.3}x (worst step {worst:.3}x){beside}");
        let best = format!("the remaining links allow {bound:.3}x");
        // The median would let nearly half of the steps be any amount slower.
        let average = mean(steps().map(|(attempt, _)| millis(attempt.comm()))) / mean_comm_ms(twin);
        Some(if ratio <= limit && average > limit {
            // One hiccup of a real machine can move a mean.
            let ruling = if case.recording.simulated { Ruling::Broken } else { Ruling::Unsure };
            (ruling, format!("{cost}, but {average:.3}x on average; {best}"))
        } else if ratio <= RATIO_LIMIT {
            (Ruling::Held, cost)
        } else if ratio > limit {
            (Ruling::Broken, format!("{cost}, over the limit of {limit:.3}x; {best}"))
        } else {
            // If the bytes allow 15%, the excess may be the other fault's or the gray link's.
            let ruling =
                if bound > RATIO_LIMIT { Ruling::BeyondThePromise } else { Ruling::Unsure };
            (ruling, format!("{cost}, within the limit of {limit:.3}x; {best}"))
        })
    }

    /// The best ratio between the two times, if a link was gray and the job had the means to go on.
    fn bound_while_gray(&self, from: Time, until: Time) -> Option<f64> {
        let case = self.case;
        let is_tried = case.impairments.any_gray(from, until)
            && !self.any_active_interval(from, until, |it| stops_a_rank(it, case.scenario));
        is_tried
            .then(|| envelope::bound(case.scenario, &case.impairments.capacities(from, until)))?
    }

    /// A step that fails is not within 15% either, unless a stopped process or the twin explains it.
    fn failure<'b>(
        &self,
        twin: &Twin,
        mut settled: impl Iterator<Item = &'b Attempt>,
    ) -> Option<String> {
        let case = self.case;
        let is_excused = |until| {
            twin.steps.iter().any(|step| step.failed + step.fenced > 0)
                || self.any_active_interval(self.active_interval.from, until, |it| {
                    self.cuts_off_a_process(it)
                })
        };
        let ended = case.recording.ended;
        if self.stalled() && self.bound_while_gray(ended, ended).is_some() && !is_excused(ended) {
            return Some("the job could not go on, though a clean path was left".into());
        }
        let failed = settled.find(|it| it.failed + it.fenced > 0 && !is_excused(it.ended))?;
        Some(format!("step {} failed, though a clean path was left", failed.step))
    }

    /// Whether such an interval was in force between the two times.
    fn any_active_interval(
        &self,
        from: Time,
        until: Time,
        is_such: impl Fn(&ActiveInterval<'_>) -> bool,
    ) -> bool {
        self.case.active_intervals.iter().any(|it| it.overlaps(from, until) && is_such(it))
    }
}

fn waits_for_load(interval: &ActiveInterval<'_>) -> bool {
    matches!(interval.event.kind, Kind::Wire(Effect::LossUnderLoad { .. }))
}

/// The mean of the twin's timed steps, or their median if that is more.
fn mean_comm_ms(twin: &Twin) -> f64 {
    let timed = twin.steps.iter().filter(|it| it.step >= UNTIMED_STEPS.into());
    mean(timed.map(|it| it.comm_ms)).max(twin.comm_ms_p50)
}

fn mean(values: impl Iterator<Item = f64>) -> f64 {
    let (count, sum) = values.fold((0.0, 0.0), |(count, sum), it| (count + 1.0, sum + it));
    sum / f64::max(count, 1.0)
}

fn median(values: impl Iterator<Item = f64>) -> Option<f64> {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    let below = values.len().checked_sub(1)? / 2;
    Some(values[below].midpoint(values[values.len() / 2]))
}
