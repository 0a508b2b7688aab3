//! When each link was out of service, and whether it deserved to be.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use graywire_engine::Event as Seen;
use graywire_scenario::{Effect, Event, Kind, Link, Target};
use graywire_wire::{LinkFault, Rank, Symptom, Time, Topology, VerdictSource};

use crate::envelope::is_stranded;
use crate::recording::ActiveInterval;
use crate::recording::faulted;
use crate::{Disturbance, Harm, Recording};

/// A verdict may come this long after its fault has ended, since evidence and notices take time.
pub(crate) const AFTERMATH: Duration = Duration::from_secs(1);

/// The end of a drain has this long to reach every rank, while nothing is being done to the job.
const NEWS_WITHIN: Duration = Duration::from_millis(200);

/// A frame that is later than this is as good as lost.
const HARMLESS_LATENESS: Duration = Duration::from_millis(5);

/// One time that one link was out of service.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Outage {
    pub link: Link,
    /// When the verdict behind it was given. A server with no clean link goes on over faulty ones, so
    /// that may be long before.
    pub judged: Time,
    /// The earliest that it can have been reached, if its leaf's own fault hid it until it was given.
    pub hidden_from: Option<Time>,
    /// When the first sender excluded it.
    pub from: Time,
    /// When the last did.
    pub everywhere: Option<Time>,
    /// When the first used it again.
    pub until: Option<Time>,
    /// Whether an operator asked for it.
    pub is_drain: bool,
}

/// In the order of their beginnings.
pub(crate) fn list(
    topology: &Topology,
    recording: &Recording,
    disturbances: &[Disturbance],
) -> Vec<Outage> {
    let mut turns: BTreeMap<Rank, Vec<_>> = BTreeMap::new();
    for seen in &recording.observations {
        if let Seen::Excluded { link } | Seen::Restored { link } = seen.event {
            let excluded = matches!(seen.event, Seen::Excluded { .. });
            turns.entry(link).or_default().push((seen.at, seen.rank, excluded));
        }
    }
    let mut outages = Vec::new();
    for (link, mut turns) in turns {
        turns.sort_by_key(|&(at, ..)| at);
        outages.extend(of_access_link(Link::Access(link), &turns, topology, disturbances));
    }
    date_verdicts(&mut outages, recording, disturbances);
    outages.extend(of_uplinks(recording));
    outages.sort_by_key(|outage| (outage.from, outage.link));
    outages
}

/// An outage lasts while any rank that can hear verdicts excludes the link.
fn of_access_link(
    link: Link,
    turns: &[(Time, Rank, bool)],
    topology: &Topology,
    disturbances: &[Disturbance],
) -> Vec<Outage> {
    let mut outages: Vec<Outage> = Vec::new();
    let (mut excluding, mut restored) = (BTreeSet::new(), BTreeSet::new());
    for &(at, rank, excluded) in turns {
        let absent = absent_at(at, disturbances);
        let is_open =
            |outage: &&mut Outage| outage.until.is_none() || !excluding.is_subset(&absent);
        let open = outages.last_mut().filter(is_open);
        // A rank that had taken it back begins another, even if some never did.
        let is_relapse = open.is_some() && excluded && restored.contains(&rank);
        match (open.filter(|_| !is_relapse), excluded) {
            (None, true) => {
                excluding.retain(|_| is_relapse);
                restored.clear();
                outages.push(Outage {
                    link,
                    judged: at,
                    hidden_from: None,
                    from: at,
                    everywhere: None,
                    until: None,
                    is_drain: false,
                });
            }
            (Some(outage), false) => outage.until = outage.until.or(Some(at)),
            _ => {}
        }
        if !excluded {
            excluding.remove(&rank);
            restored.insert(rank);
            continue;
        }
        excluding.insert(rank);
        let accounted = excluding.len() + absent.difference(&excluding).count();
        if let Some(outage) = outages.last_mut().filter(|_| accounted >= topology.ranks() as usize)
        {
            outage.everywhere = outage.everywhere.or(Some(at));
        }
    }
    outages
}

/// Traces each outage to the latest verdict of fault that still stood when it began.
fn date_verdicts(outages: &mut [Outage], recording: &Recording, disturbances: &[Disturbance]) {
    let mut first_heard = BTreeMap::new();
    for seen in &recording.observations {
        // The scheduler only acts on a monitor's verdict, which is the one that must have been deserved.
        if let Seen::Verdict { verdict, .. } = seen.event
            && verdict.judge != VerdictSource::Scheduler
        {
            let key = (Link::Access(verdict.link), verdict.judge, verdict.version);
            let (at, _) = first_heard.entry(key).or_insert((seen.at, verdict.fault));
            *at = seen.at.min(*at);
        }
    }
    for outage in outages {
        let own = first_heard.range(
            (outage.link, VerdictSource::Switch, 0)
                ..=(outage.link, VerdictSource::Operator, u64::MAX),
        );
        let (mut standing, mut called_off) = (Vec::new(), Time::ZERO);
        for (&(_, judge, _), &(at, fault)) in own.filter(|(_, (at, _))| *at <= outage.from) {
            if let Some(fault) = fault {
                standing.push((at, judge, fault));
            } else {
                standing.retain(|&(_, earlier, _)| earlier != judge);
                called_off = if judge == VerdictSource::Operator { at } else { called_off };
            }
        }
        let latest = standing.iter().map(|&(at, judge, _)| (at, judge)).max();
        outage.judged = latest.map_or(outage.from, |(at, _)| at);
        if let Some((_, VerdictSource::Switch)) = latest {
            standing.retain(|&(_, judge, _)| judge == VerdictSource::Switch);
            outage.hidden_from = hidden_from(&standing);
        }
        let since = outage.from - NEWS_WITHIN - recording.slack;
        let may_lag =
            called_off >= since || disturbances.iter().any(|it| it.overlaps(since, outage.from));
        outage.is_drain = latest.map_or_else(
            || may_lag && obeys_old_order(outage, recording),
            |(_, judge)| judge == VerdictSource::Operator,
        );
    }
}

/// A leaf with a worse fault than a link's tells only of its own. If the last of its `standing` verdicts follows such
/// ones, it was reached at some time among them, and no longer ago than its hold-down.
fn hidden_from(standing: &[(Time, VerdictSource, LinkFault)]) -> Option<Time> {
    let (&(at, _, fault), earlier) = standing.split_last()?;
    let is_leafs = |fault: LinkFault| fault.symptom == Symptom::FaultySwitch;
    let &(first, ..) = earlier.iter().rev().take_while(|it| is_leafs(it.2)).last()?;
    (!is_leafs(fault)).then(|| first.max(at - Duration::from_millis(fault.hold_ms.into())))
}

/// Whether the rank that began `outage` knew of a drain, and not yet that it had been called off.
fn obeys_old_order(outage: &Outage, recording: &Recording) -> bool {
    let until_then = || recording.observations.iter().filter(|seen| seen.at <= outage.from);
    let is_own = |link| Link::Access(link) == outage.link;
    let mut excluding = until_then().filter(|seen| {
        seen.at == outage.from && matches!(seen.event, Seen::Excluded { link } if is_own(link))
    });
    excluding.any(|first| {
        let orders = until_then().filter(|seen| seen.rank == first.rank).filter_map(|seen| {
            let Seen::Verdict { verdict, .. } = seen.event else { return None };
            (verdict.judge == VerdictSource::Operator && is_own(verdict.link))
                .then_some((seen.at, verdict))
        });
        // What is read in the same instant may come before the exclusion or after it.
        let (now, before): (Vec<_>, Vec<_>) = orders.partition(|&(at, _)| at == outage.from);
        let standing = before.into_iter().max_by_key(|(_, verdict)| verdict.version);
        standing.into_iter().chain(now).any(|(_, verdict)| verdict.fault.is_some())
    })
}

fn absent_at(at: Time, disturbances: &[Disturbance]) -> BTreeSet<Rank> {
    let in_force = disturbances.iter().filter(|it| it.overlaps(at, at));
    let lists = in_force.filter_map(|it| match &it.harm {
        Harm::Killed(ranks) | Harm::Paused(ranks) | Harm::CutOff(ranks) => Some(ranks),
        Harm::StoreOut | Harm::Network | Harm::Mismatch => None,
    });
    lists.flatten().copied().collect()
}

/// Both ends of an uplink may speak of it, and the first to do so counts.
fn of_uplinks(recording: &Recording) -> Vec<Outage> {
    let mut steering = recording.steering.clone();
    steering.retain(|turn| matches!(turn.link, Link::Uplink { .. }));
    steering.sort_by_key(|turn| turn.at);
    let mut outages: Vec<Outage> = Vec::new();
    for turn in steering {
        let open = outages.iter_mut().rfind(|it| it.link == turn.link && it.until.is_none());
        match (open, turn.faulty) {
            (None, true) => outages.push(Outage {
                link: turn.link,
                judged: turn.at,
                hidden_from: None,
                from: turn.at,
                everywhere: Some(turn.at),
                until: None,
                is_drain: false,
            }),
            (Some(outage), false) => outage.until = Some(turn.at),
            _ => {}
        }
    }
    outages
}

impl Outage {
    /// The events that were in force from [`AFTERMATH`] before the verdict until the reroute. A fault of a switch,
    /// or of its ways up, is no reason for a verdict that it only hid.
    fn suspects<'a>(
        &self,
        topology: &Topology,
        active_intervals: &[ActiveInterval<'a>],
        slack: Duration,
    ) -> Vec<&'a Event> {
        let is_suspect = |it: &&ActiveInterval<'a>| {
            let is_of_switch = it.event.targets.iter().any(|it| matches!(it, Target::Switch(_)));
            let hidden_from = self
                .hidden_from
                .filter(|_| !is_of_switch && faulted(it.event, topology).contains(&self.link));
            it.overlaps(hidden_from.unwrap_or(self.judged) - AFTERMATH, self.from + slack)
        };
        active_intervals.iter().filter(is_suspect).map(|it| it.event).collect()
    }

    /// Whether the link was healthy, and so were its leaf and a way from there to its rail's other leaves. Frames
    /// that come twice or a little out of order are no reason to leave a link. One that holds back every frame is late.
    pub fn is_false(
        &self,
        topology: &Topology,
        active_intervals: &[ActiveInterval<'_>],
        slack: Duration,
    ) -> bool {
        let suspects = self.suspects(topology, active_intervals, slack).into_iter();
        let suspects = suspects.filter(|event| match event.kind {
            Kind::Wire(Effect::Duplicate { .. }) => false,
            Kind::Wire(Effect::Reorder { rate, by }) => by > HARMLESS_LATENESS || rate >= 1.0,
            _ => true,
        });
        let faulty: BTreeSet<_> = suspects.flat_map(|event| faulted(event, topology)).collect();
        let (leaf, _) = self.link.leaf_port(topology);
        let has_way_up = !is_stranded(topology, leaf, |link| !faulty.contains(&link));
        !self.is_drain && !faulty.contains(&self.link) && (has_way_up || topology.spines == 0)
    }
}
