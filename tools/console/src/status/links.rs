//! Which links are out of service, and when a whole switch explains them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use graywire::control::{Needs, Reach};
use graywire_link::SwitchId;
use graywire_scenario::{Link, Target};
use graywire_wire::{Direction, LinkFault, Rank, Symptom, Topology, VerdictSource};
use jiff::Timestamp;
use serde::Serialize;

use super::Place;
use crate::Survey;
use crate::words::millis;

/// Stands for the jobs of a machine that has no rank to ask. No job can have this name.
const UNKNOWN_JOB: &str = "(unknown)";

#[derive(Clone, Debug, Serialize)]
pub struct FaultyLink {
    pub link: String,
    pub rank: Option<Rank>,
    pub server: Option<u32>,
    pub nic: Option<u32>,
    #[serde(flatten)]
    pub place: Place,
    #[serde(flatten)]
    pub link_problem: LinkProblem,
    pub drained: bool,
    /// Whether it carries traffic all the same: this job's, for want of a better link, or another's.
    pub in_use: bool,
    /// The other jobs on its machine that have not left it, or do not answer.
    pub used_by: Vec<String>,
    pub traffic_moved_to: Vec<String>,
    /// The faulty switch that explains it.
    pub part_of: Option<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct FaultySwitch {
    pub switch: String,
    pub answers: bool,
    pub links: Vec<String>,
    /// The worst of its links'.
    #[serde(flatten)]
    pub link_problem: Option<LinkProblem>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct LinkProblem {
    pub symptom: Symptom,
    pub direction: Direction,
    pub loss_rate: f64,
    /// By how much a round trip is late, or how long a stall lasts.
    pub delay_ms: f64,
    pub judge: VerdictSource,
    pub since: Timestamp,
    pub for_ms: u64,
    /// How long it must stay clean before it may return.
    pub returns_after_clean_ms: u32,
}

impl LinkProblem {
    fn new(judge: VerdictSource, fault: LinkFault, age: Duration) -> Self {
        let since = Timestamp::now().as_millisecond() - millis(age) as i64;
        Self {
            symptom: fault.symptom,
            direction: fault.direction,
            loss_rate: f64::from(fault.loss_ppm) / 1e6,
            delay_ms: f64::from(fault.delay_us) / 1e3,
            judge,
            since: Timestamp::from_millisecond(since).unwrap_or_default(),
            for_ms: millis(age),
            returns_after_clean_ms: fault.hold_ms,
        }
    }
}

/// Each faulty link's problems, the best informed judge's first.
type LinkProblems = BTreeMap<Link, Vec<LinkProblem>>;

pub fn diagnose(survey: &Survey) -> (Vec<FaultySwitch>, Vec<FaultyLink>) {
    let (overview, mut link_problems) = (&survey.overview, link_problems(survey));
    let needs = Needs::of(overview);
    // A server that was shrunk away has no rank left to end its verdicts.
    link_problems.retain(|link, _| match *link {
        Link::Access(nic) => {
            overview.nics.get(nic as usize).is_none_or(|it| needs.servers.contains_key(&it.server))
        }
        Link::Uplink { .. } => true,
    });
    let describe = |(&link, own): (&Link, &Vec<LinkProblem>)| {
        let mut faulty = FaultyLink::new(survey, link, own);
        match (link, overview.topology) {
            (Link::Access(rank), _) => {
                let server = faulty.server.unwrap_or(u32::MAX);
                faulty.in_use = needs.uses(server, rank);
                if let Some(nics) = needs.servers.get(&server).filter(|_| !faulty.in_use) {
                    faulty.traffic_moved_to = detour(survey, rank, nics, &needs.avoided);
                }
                let others = survey.other_jobs.get(&server).into_iter().flatten();
                // Only of a drained link is it asked whether the cable is free.
                let others = others.filter(|it| faulty.drained || it.reach != Reach::Unseen);
                let users = others.filter(|it| {
                    faulty.place.interface.as_ref().is_some_and(|name| it.may_use(name))
                });
                faulty.used_by = users.map(|it| it.name.clone()).collect();
                let is_dead =
                    own.iter().any(|it| matches!(it.symptom, Symptom::Silent | Symptom::NoCarrier));
                let is_unasked =
                    overview.topology.is_none() && !survey.other_jobs.contains_key(&server);
                if is_unasked && !is_dead && !faulty.in_use {
                    faulty.used_by.push(UNKNOWN_JOB.into());
                }
                faulty.in_use |= !faulty.used_by.is_empty();
            }
            (Link::Uplink { leaf, .. }, Some(topology)) => {
                let all = (0..topology.spines).map(|spine| Link::Uplink { leaf, spine });
                let clean = all.filter(|other| !link_problems.contains_key(other));
                faulty.traffic_moved_to = clean.map(|other| other.name(&topology)).collect();
                faulty.in_use = faulty.traffic_moved_to.is_empty();
            }
            _ => {}
        }
        (link, faulty)
    };
    let mut links: BTreeMap<_, _> = link_problems.iter().map(describe).collect();
    let switches = overview.topology.map(|topology| {
        let each = SwitchId::all(&topology);
        each.filter_map(|id| faulty_switch(survey, &topology, id, &mut links)).collect()
    });
    let mut links = Vec::from_iter(links.into_values());
    links.sort_by(|a, b| {
        (b.in_use.cmp(&a.in_use))
            .then(b.link_problem.loss_rate.total_cmp(&a.link_problem.loss_rate))
    });
    (switches.unwrap_or_default(), links)
}

/// Hosts know of access links, and only the switches of uplinks.
fn link_problems(survey: &Survey) -> LinkProblems {
    let mut all = LinkProblems::new();
    for &(verdict, age) in &survey.overview.faulty {
        if let Some(fault) = verdict.fault {
            let link_problem = LinkProblem::new(verdict.judge, fault, age);
            all.entry(Link::Access(verdict.link)).or_default().push(link_problem);
        }
    }
    for (topology, (&id, (now, ports))) in
        survey.overview.topology.iter().cycle().zip(&survey.switches)
    {
        for (port, telemetry) in (0..).zip(ports) {
            if let (link @ Link::Uplink { .. }, Some(fault)) =
                (Link::at(id, port, topology), telemetry.fault)
            {
                let link_problem =
                    LinkProblem::new(VerdictSource::Switch, fault, *now - telemetry.since);
                all.entry(link).or_default().push(link_problem);
            }
        }
    }
    all.values_mut().for_each(|own| own.sort_by_key(|link_problem| link_problem.judge));
    all
}

/// The NICs, of its server's `nics`, that carry `rank`'s traffic in its place.
fn detour(survey: &Survey, rank: Rank, nics: &[Rank], avoided: &BTreeSet<Rank>) -> Vec<String> {
    let mut others: Vec<_> = nics.iter().filter(|nic| !avoided.contains(nic)).collect();
    if !survey.overview.spreads {
        others.sort_by_key(|&&nic| nic < rank);
        others.truncate(1);
    }
    others.into_iter().map(|&nic| survey.link_name(nic)).collect()
}

impl FaultyLink {
    fn new(survey: &Survey, link: Link, link_problems: &[LinkProblem]) -> Self {
        let topology = survey.overview.topology;
        let (nic, name) = match link {
            Link::Access(rank) => (Some(rank), survey.link_name(rank)),
            Link::Uplink { .. } => (None, topology.map(|it| link.name(&it)).unwrap_or_default()),
        };
        let place = nic.and_then(|nic| survey.overview.nics.get(nic as usize));
        Self {
            link: name,
            rank: place.map(|it| it.owner),
            server: place.map(|it| it.server),
            nic: place.map(|it| it.rail),
            place: Place::of(survey, link),
            link_problem: link_problems[0],
            drained: link_problems.iter().any(|it| it.judge == VerdictSource::Operator),
            in_use: false,
            used_by: Vec::new(),
            traffic_moved_to: Vec::new(),
            part_of: None,
        }
    }
}

/// A switch is to blame if it does not answer, if it says so itself, or if all the links below it
/// are faulty at once. Its faulty links are then marked as part of it.
fn faulty_switch(
    survey: &Survey,
    topology: &Topology,
    id: SwitchId,
    faulty: &mut BTreeMap<Link, FaultyLink>,
) -> Option<FaultySwitch> {
    let links = Vec::from_iter(Target::Switch(id).links(topology));
    let is_below =
        |link: &&Link| matches!((id, link), (SwitchId::Spine(_), _) | (_, Link::Access(_)));
    let symptom_of =
        |link| Some(faulty.get(link)?.link_problem.symptom).filter(|&it| it != Symptom::Drained);
    let below: Vec<_> = links.iter().filter(is_below).map(symptom_of).collect();
    let are_all_faulty = below.iter().all(Option::is_some)
        && (below.len() > 1 || below.contains(&Some(Symptom::FaultySwitch)));
    let answers = survey.switches.get(&id).is_none_or(|(_, ports)| !ports.is_empty());
    if answers && !are_all_faulty {
        return None;
    }
    let mut switch =
        FaultySwitch { switch: id.to_string(), answers, links: Vec::new(), link_problem: None };
    for link in &links {
        let Some(link) = faulty.get_mut(link) else {
            continue;
        };
        link.part_of.get_or_insert_with(|| id.to_string());
        switch.links.push(link.link.clone());
        let worst = switch.link_problem.filter(|it| it.loss_rate >= link.link_problem.loss_rate);
        switch.link_problem = worst.or(Some(link.link_problem));
    }
    Some(switch)
}
