//! What the faults had left of the fabric at any given time.

use std::collections::BTreeSet;

use graywire_scenario::{Effect, Kind, Link, Process, Scenario};
use graywire_wire::Time;

use crate::envelope::Capacities;
use crate::gray::GrayInterval;
use crate::outages::Outage;
use crate::recording::ActiveInterval;
use crate::recording::faulted;

/// A link that loses less than this is worth keeping, so taking it out does not raise the bound.
const FAINT_LOSS: f64 = 0.001;

/// One time for which some links had less than their whole rate.
struct Impairment {
    from: Time,
    until: Time,
    links: BTreeSet<Link>,
    capacity: f64,
    /// Whether a fault that P3 speaks of is behind it.
    is_gray: bool,
    /// Whether the job chose to do without links that were neither gray nor drained.
    is_by_choice: bool,
}

/// Every time that a link was gray, slow, cut off, or out of service with cause.
pub(crate) struct Impairments(Vec<Impairment>);

impl Impairments {
    pub fn new(
        scenario: &Scenario,
        active_intervals: &[ActiveInterval<'_>],
        grays: &[GrayInterval<'_>],
        outages: &[Outage],
    ) -> Self {
        let of_active_interval = |active_interval: &ActiveInterval<'_>| {
            let capacity = match active_interval.event.kind {
                Kind::Partition => 0.0,
                Kind::Wire(Effect::Slow { fraction }) => fraction,
                Kind::Wire(
                    Effect::Loss { rate, .. }
                    | Effect::LossUnderLoad { rate, .. }
                    | Effect::Corrupt { rate },
                ) if rate < FAINT_LOSS => {
                    return None;
                }
                _ => 1.0,
            };
            let links = faulted(active_interval.event, &scenario.fabric.topology);
            Some(Impairment {
                from: active_interval.from,
                until: active_interval.until,
                links,
                capacity,
                is_gray: false,
                is_by_choice: false,
            })
        };
        // The twin has the conditions too, so only faults change a ratio.
        let faults =
            active_intervals.iter().filter(|active_interval| active_interval.event.is_fault());
        let mut all: Vec<_> = faults.filter_map(of_active_interval).collect();
        all.extend(grays.iter().map(|GrayInterval { interval, links }| Impairment {
            from: interval.from,
            until: interval.until,
            links: links.clone(),
            capacity: 0.0,
            is_gray: true,
            is_by_choice: false,
        }));
        let of_outage = |outage: &Outage| {
            let until = outage.until.unwrap_or(Time::NEVER);
            let is_cause = |it: &&Impairment| it.from < until && it.links.contains(&outage.link);
            let is_gray = all.iter().filter(is_cause).map(|cause| cause.is_gray).max();
            let is_gray = is_gray.or(outage.is_drain.then_some(false))?;
            let links = BTreeSet::from([outage.link]);
            let is_by_choice = !is_gray && !outage.is_drain;
            Some(Impairment {
                from: outage.from,
                until,
                links,
                capacity: 0.0,
                is_gray,
                is_by_choice,
            })
        };
        let out_of_service: Vec<_> = outages.iter().filter_map(of_outage).collect();
        all.extend(out_of_service);
        Self(all)
    }

    fn during(&self, from: Time, until: Time) -> impl Iterator<Item = &Impairment> {
        self.0.iter().filter(move |it| it.from <= until && it.until > from)
    }

    /// The least that each link had at any time between the two.
    pub fn capacities(&self, from: Time, until: Time) -> Capacities {
        least(self.during(from, until))
    }

    /// The same, had the job taken back the links that it left by choice.
    pub fn available(&self, from: Time, until: Time) -> Capacities {
        least(self.during(from, until).filter(|it| !it.is_by_choice))
    }

    /// Whether a link was gray between the two, or still out of service for having been.
    pub fn any_gray(&self, from: Time, until: Time) -> bool {
        self.during(from, until).any(|it| it.is_gray && !it.links.is_empty())
    }
}

fn least<'a>(impairments: impl Iterator<Item = &'a Impairment>) -> Capacities {
    let mut capacities = Capacities::new();
    for impairment in impairments {
        for &link in &impairment.links {
            let capacity = capacities.entry(link).or_insert(1.0);
            *capacity = capacity.min(impairment.capacity);
        }
    }
    capacities
}

/// Whether `active_interval` leaves a rank unable to run, so that no link sets the pace.
pub(crate) fn stops_a_rank(active_interval: &ActiveInterval<'_>, scenario: &Scenario) -> bool {
    let processes = active_interval.event.processes(&scenario.fabric.topology);
    processes.iter().any(|process| matches!(process, Process::Rank(_)))
}
