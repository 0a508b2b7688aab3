//! The reroutes that take no link out of service, which P4 counts all the same: a re-plan that a
//! healthy link causes, and a whole step in which a healthy link with room is given no payload.
//!
//! One that goes with a removal is left out, since the removal is judged already.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use graywire_engine::{Event as Seen, GroupId};
use graywire_scenario::Link;
use graywire_wire::{Rank, Time};

use crate::attempts::Attempt;
use crate::case::Case;
use crate::outages::AFTERMATH;
use crate::recording::faulted;
use crate::{Shift, ShiftKind};

/// A plan's word for a server that has all its bandwidth.
const WHOLE_PERMILLE: u16 = 1000;
/// A small call rightly leaves links idle. A step is large enough to need all of a server's links if
/// it would keep each busy, in each direction, for this many full frames, and for this long on top of a
/// round trip across a leaf.
const LEAST_FRAMES: u64 = 64;
const LEAST_TIME: Duration = Duration::from_millis(1);
/// Nor does a plan use a link until it has a piece for each server: four frames, or this if it is less.
const LEAST_PIECE_BYTES: u64 = 4096;
/// A link has room if it drops nothing, and neither direction is busy for more than this share of the time.
const MOST_LOAD: f64 = 0.5;

/// In the order of their times.
pub(crate) fn list(case: &Case<'_>) -> Vec<Shift> {
    let mut shifts = [replans(case), idle_links(case)].concat();
    shifts.sort_by(|a, b| a.at_ms.total_cmp(&b.at_ms));
    shifts
}

/// Each time that a plan gave a server less than the one before, with nothing wrong on its way.
///
/// Only the world's plans are read. Other communicators follow the same news of links, and each numbers
/// the servers in its own way.
fn replans(case: &Case<'_>) -> Vec<Shift> {
    let mut plans = BTreeMap::new();
    for seen in &case.recording.observations {
        if let Seen::Replanned { group: GroupId::WORLD, seq, degraded } = &seen.event {
            let plan = BTreeMap::from_iter(degraded.iter().map(|it| (it.server, it.permille)));
            let at = plans.entry((seq, plan)).or_insert(seen.at);
            *at = seen.at.min(*at);
        }
    }
    let mut plans = Vec::from_iter(plans);
    plans.sort_by_key(|&(_, at)| at);
    let (mut shares, mut shifts) = (BTreeMap::new(), Vec::new());
    for ((_, plan), at) in plans {
        // A plan changes only at a call, so its cause may be as old as the step before.
        let before = case.attempts.iter().rfind(|attempt| attempt.ended <= at);
        let impaired = impaired(case, before.map_or(Time::ZERO, |attempt| attempt.submitted), at);
        for (&server, permille) in &plan {
            if permille < shares.get(&server).unwrap_or(&WHOLE_PERMILLE)
                && ranks_of(case, server).all(|rank| is_sound(case, rank, &impaired))
            {
                let (target, at_ms) = (format!("s{server}"), case.clock_ms(at));
                shifts.push(Shift { kind: ShiftKind::Replan, target, at_ms });
            }
        }
        shares = plan;
    }
    shifts
}

/// The first of each run of steps in which a link was passed over.
fn idle_links(case: &Case<'_>) -> Vec<Shift> {
    let topology = &case.scenario.fabric.topology;
    let (mut idle, mut shifts) = (BTreeSet::new(), Vec::new());
    // Samples are taken as steps are submitted, so those times divide the traffic best.
    let ends = case.attempts.iter().skip(1).map(|next| next.submitted).chain([Time::NEVER]);
    for (attempt, until) in case.attempts.iter().zip(ends) {
        if attempt.ok < topology.ranks() {
            continue;
        }
        let now_idle = passed_over(case, attempt, until);
        shifts.extend(now_idle.difference(&idle).map(|&rank| Shift {
            kind: ShiftKind::IdleLink,
            target: Link::Access(rank).name(topology),
            at_ms: case.clock_ms(attempt.submitted),
        }));
        idle = now_idle;
    }
    shifts
}

/// The ranks whose links could have carried some of `attempt`'s payload, and carried none.
fn passed_over(case: &Case<'_>, attempt: &Attempt, until: Time) -> BTreeSet<Rank> {
    let (fabric, from) = (&case.scenario.fabric, attempt.submitted);
    let (topology, frame_bytes) = (fabric.topology, fabric.frame_bytes as u64);
    let carried = |rank| case.traffic.between_samples(Link::Access(rank), from, until);
    let payload = |rank| carried(rank).iter().map(|way| way.data_bytes).sum::<u64>();
    let busy_bytes = fabric.nic_rate.bytes_in(LEAST_TIME + 4 * fabric.link_delay) as u64;
    let least_bytes = busy_bytes.max(LEAST_FRAMES * frame_bytes) * u64::from(topology.nics);
    let piece_each_bytes = LEAST_PIECE_BYTES.min(4 * frame_bytes) * u64::from(topology.ranks());
    // The counters alone would take other communicators' small calls for one large step.
    if case.scenario.job.step_bytes() < least_bytes.max(piece_each_bytes) {
        return BTreeSet::new();
    }
    let is_large =
        |&server: &u32| ranks_of(case, server).map(payload).sum::<u64>() >= 2 * least_bytes;
    let ranks = (0..topology.servers).filter(is_large).flat_map(|it| ranks_of(case, it));
    // Votes and other small messages travel as payload does, and must not hide an idle link.
    let mut idle = BTreeSet::from_iter(ranks.filter(|&rank| payload(rank) < frame_bytes));
    if idle.is_empty() {
        return idle;
    }
    let impaired = impaired(case, from, attempt.ended);
    let room_bytes =
        MOST_LOAD * fabric.nic_rate.bytes_in(until.min(case.recording.ended) - from) as f64;
    let is_usable = |rank| {
        is_sound(case, rank, &impaired)
            && carried(rank)
                .iter()
                .all(|way| way.queue_drops == 0 && way.bytes as f64 <= room_bytes)
    };
    // A link also needs one on its rail to talk to, since not every fabric joins its rails.
    let has_peer = |rank: Rank| {
        let mut rail = (0..topology.servers).map(|it| it * topology.nics + rank % topology.nics);
        rail.any(|peer| peer != rank && is_usable(peer))
    };
    idle.retain(|&rank| is_usable(rank) && has_peer(rank));
    idle
}

/// The links that were faulty or out of service between the two times, or shortly before.
fn impaired(case: &Case<'_>, from: Time, until: Time) -> BTreeSet<Link> {
    let (from, until) = (from - AFTERMATH, until + case.recording.slack);
    let active_intervals = case
        .active_intervals
        .iter()
        .filter(|active_interval| active_interval.overlaps(from, until));
    let faulty = active_intervals
        .flat_map(|active_interval| faulted(active_interval.event, &case.scenario.fabric.topology));
    let outages = case.outages.iter();
    let out = outages.filter(|it| it.from <= until && it.until.is_none_or(|back| back >= from));
    faulty.chain(out.map(|outage| outage.link)).collect()
}

/// Whether neither `rank`'s link nor any of its leaf's uplinks is `impaired`.
fn is_sound(case: &Case<'_>, rank: Rank, impaired: &BTreeSet<Link>) -> bool {
    let topology = &case.scenario.fabric.topology;
    let leaf = topology.attachment(rank).0;
    let uplinks = (0..topology.spines).map(|spine| Link::Uplink { leaf, spine });
    !uplinks.chain([Link::Access(rank)]).any(|link| impaired.contains(&link))
}

fn ranks_of(case: &Case<'_>, server: u32) -> std::ops::Range<Rank> {
    let nics = case.scenario.fabric.topology.nics;
    server * nics..(server + 1) * nics
}
