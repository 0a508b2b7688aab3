//! When each link was *gray*: losing 0.5% or more, to one fault, to several together, or over a flapping
//! fault's whole pattern.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use graywire_scenario::{Effect, Event, Kind, Link, Process, Scenario};
use graywire_wire::{Direction, Time};

use crate::recording::{ActiveInterval, faulted};

/// P3 speaks of links that lose at least this share of their frames.
pub(crate) const GRAY_LOSS: f64 = 0.005;

/// A link that is gray again within this time has not healed in between.
const LEAST_RESPITE: Duration = Duration::from_millis(10);

/// A time for which some links were gray.
#[derive(Clone, Debug)]
pub(crate) struct GrayInterval<'a> {
    /// Its event is the one that made them so.
    pub interval: ActiveInterval<'a>,
    pub links: BTreeSet<Link>,
}

/// Whether `event` alone makes its links gray while it is in force, and does nothing else.
pub(crate) fn is_gray(event: &Event, scenario: &Scenario) -> bool {
    let stops_switches = matches!(event.kind, Kind::Kill | Kind::Pause)
        && (event.processes(&scenario.fabric.topology).iter())
            .all(|process| matches!(process, Process::Switch(_)));
    stops_switches || loss(event, scenario) >= GRAY_LOSS
}

/// Every gray interval. Those of a flapping fault overlap the one for its whole pattern.
pub(crate) fn list<'a>(scenario: &Scenario, all: &[ActiveInterval<'a>]) -> Vec<GrayInterval<'a>> {
    let (mut grays, mut begun) = (Vec::new(), BTreeSet::new());
    for (place, &interval) in all.iter().enumerate().filter(|(_, it)| it.event.is_fault()) {
        if !is_gray(interval.event, scenario) {
            grays.extend(together(scenario, interval, &all[..place]));
            continue;
        }
        let links = faulted(interval.event, &scenario.fabric.topology);
        if begun.insert(interval.index) && is_gray_on_average(interval.event, scenario) {
            let last = all.iter().rfind(|it| it.index == interval.index).unwrap_or(&interval);
            let interval = ActiveInterval { until: last.until, ..interval };
            grays.push(GrayInterval { interval, links: links.clone() });
        }
        grays.push(GrayInterval { interval, links });
    }
    let joined = Vec::from_iter(grays.iter().flat_map(|first| prolonged(first, &grays)));
    grays.extend(joined);
    grays
}

/// The first time, `from` this on, at which some fault is taking `link`'s frames.
pub(crate) fn next_loss(
    scenario: &Scenario,
    all: &[ActiveInterval<'_>],
    link: Link,
    from: Time,
) -> Option<Time> {
    let is_losing = |it: &&ActiveInterval<'_>| {
        it.until > from
            && (is_gray(it.event, scenario) || loss(it.event, scenario) > 0.0)
            && faulted(it.event, &scenario.fabric.topology).contains(&link)
    };
    all.iter().filter(is_losing).map(|it| it.from.max(from)).min()
}

/// The times for which some of `first`'s links stayed gray after it, by other faults that followed without a break.
fn prolonged<'a>(first: &GrayInterval<'a>, all: &[GrayInterval<'a>]) -> Vec<GrayInterval<'a>> {
    let ActiveInterval { index, from, until: own_until, .. } = first.interval;
    let is_other = |it: &&GrayInterval<'_>| it.interval.index != index && it.interval.from >= from;
    let later = Vec::from_iter(all.iter().filter(is_other));
    let ends = first.links.iter().map(|&link| {
        let own = later.iter().filter(|it| it.links.contains(&link)).map(|it| it.interval);
        let until = own.fold(own_until, |until, next| match next.from - until < LEAST_RESPITE {
            true => until.max(next.until),
            false => until,
        });
        (link, until)
    });
    by_end(first.interval, ends.filter(|&(_, until)| until > own_until))
}

/// One interval that begins with `first` for each time at which some links' ends.
fn by_end(
    first: ActiveInterval<'_>,
    ends: impl Iterator<Item = (Link, Time)>,
) -> Vec<GrayInterval<'_>> {
    let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
    for (link, until) in ends {
        groups.entry(until).or_default().insert(link);
    }
    let gray = |(until, links)| GrayInterval { interval: ActiveInterval { until, ..first }, links };
    groups.into_iter().map(gray).collect()
}

/// The share of full frames that `event` takes from a loaded link.
fn loss(event: &Event, scenario: &Scenario) -> f64 {
    let full = scenario.fabric.frame_bytes as u32;
    let overhead = graywire_wire::frame::MAX_OVERHEAD_BYTES as u32;
    match event.kind {
        Kind::Wire(Effect::Loss { rate, min_bytes, max_bytes, .. })
            if min_bytes <= full && max_bytes >= full + overhead =>
        {
            rate
        }
        Kind::Wire(Effect::Corrupt { rate } | Effect::LossUnderLoad { rate, .. }) => rate,
        Kind::Wire(Effect::Down) => 1.0,
        _ => 0.0,
    }
}

fn is_gray_on_average(event: &Event, scenario: &Scenario) -> bool {
    // Twice round, since a pattern of odd length is on where it was off the first time.
    let phases = event.pattern.iter().chain(&event.pattern);
    let (on, all) = (phases.clone().step_by(2).sum::<Duration>(), phases.sum::<Duration>());
    !all.is_zero() && loss(event, scenario) * on.div_duration_f64(all) >= GRAY_LOSS
}

/// The links that a mild fault makes gray by adding to `earlier` ones, until too few of them are left.
fn together<'a>(
    scenario: &Scenario,
    latest: ActiveInterval<'a>,
    earlier: &[ActiveInterval<'a>],
) -> Vec<GrayInterval<'a>> {
    let is_mild =
        |it: &&ActiveInterval<'_>| loss(it.event, scenario) > 0.0 && !is_gray(it.event, scenario);
    if !is_mild(&&latest) {
        return Vec::new();
    }
    let own = faulted(latest.event, &scenario.fabric.topology);
    let mut losses = BTreeMap::<_, Vec<(Time, f64)>>::new();
    for it in earlier.iter().filter(|it| it.until > latest.from).filter(is_mild).chain([&latest]) {
        let ways = [Direction::Up, Direction::Down].into_iter().enumerate();
        for (way, _) in ways.filter(|&(_, way)| it.event.direction != way.reversed()) {
            for &link in faulted(it.event, &scenario.fabric.topology).intersection(&own) {
                losses.entry((link, way)).or_default().push((it.until, loss(it.event, scenario)));
            }
        }
    }
    let ends = losses.iter().filter_map(|(&(link, _), losses)| {
        let total_until = |end| losses.iter().filter(|it| it.0 >= end).map(|it| it.1).sum::<f64>();
        let gray_ends = losses.iter().map(|it| it.0).filter(|&end| total_until(end) >= GRAY_LOSS);
        Some((link, gray_ends.max()?))
    });
    by_end(latest, ends)
}
