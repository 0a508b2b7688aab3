//! Each link's loss, delay and share of the load toward the end of a run, and why it had that share.

use std::collections::BTreeMap;

use graywire_engine::Event as Seen;
use graywire_scenario::Link;
use graywire_wire::{Symptom, Time};

use crate::case::Case;
use crate::recording::HEALTHY_LOSS;
use crate::{LinkState, ShareCause};

/// A link with less than this part of the mean of its siblings in service has been given less.
const LESS: f64 = 0.8;
/// A link is slower if its frames take this many times as long as its quickest sibling's.
const SLOWER: f64 = 1.5;

/// For the last third of the attempts.
pub(crate) fn list(case: &Case<'_>) -> BTreeMap<Link, LinkState> {
    let topology = &case.scenario.fabric.topology;
    let from = case.attempts.get(case.attempts.len() * 2 / 3).map_or(Time::ZERO, |it| it.submitted);
    let growth = |link, count| case.traffic.growth(link, from, case.recording.ended, count) as f64;
    let outages = case.outages.iter().filter(|it| it.until.is_none_or(|until| until > from));
    let mut out = BTreeMap::from_iter(outages.map(|it| (it.link, None::<(Time, Symptom)>)));
    for seen in &case.recording.observations {
        if let Seen::Verdict { verdict, .. } = seen.event
            && let Some(fault) = verdict.fault
            && let Some(symptom) = out.get_mut(&Link::Access(verdict.link))
            && symptom.is_none_or(|(at, _)| at < seen.at)
        {
            *symptom = Some((seen.at, fault.symptom));
        }
    }
    let mut families = BTreeMap::<_, Vec<_>>::new();
    for (link, _) in case.traffic.finals() {
        let frames = growth(link, |it| it.frames).max(1.0);
        let state = LinkState {
            loss_rate: (growth(link, |it| it.dropped) / frames).min(1.0),
            delay_ms: growth(link, |it| it.transit_ns) / frames / 1e6,
            ..LinkState::default()
        };
        let family = match link {
            Link::Access(rank) => (false, rank / topology.nics),
            Link::Uplink { leaf, .. } => (true, leaf),
        };
        families.entry(family).or_default().push((link, growth(link, |it| it.data_bytes), state));
    }
    let mut states = BTreeMap::new();
    for family in families.values() {
        let in_service = || family.iter().filter(|it| !out.contains_key(&it.0));
        let mean_bytes = in_service().map(|it| it.1).sum::<f64>() / in_service().count() as f64;
        let least_ms = in_service().map(|it| it.2.delay_ms).fold(f64::INFINITY, f64::min);
        let all_bytes = family.iter().map(|it| it.1).sum::<f64>().max(1.0);
        for &(link, bytes, state) in family {
            let cause = match () {
                () if out.contains_key(&link) => ShareCause::OutOfService,
                () if bytes >= LESS * mean_bytes => ShareCause::KeepsUp,
                () if state.loss_rate > HEALTHY_LOSS => ShareCause::Lossy,
                () if state.delay_ms > SLOWER * least_ms => ShareCause::Slower,
                () => ShareCause::LessToCarry,
            };
            let symptom = out.get(&link).copied().flatten().map(|it| it.1);
            states.insert(link, LinkState { share: bytes / all_bytes, cause, symptom, ..state });
        }
    }
    states
}
