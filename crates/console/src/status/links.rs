//! Which links are out of service, and when a whole switch explains them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use graywire_link::SwitchId;
use graywire_scenario::{Link, Target};
use graywire_wire::{Direction, Judge, Rank, Sickness, Symptom, Topology};
use jiff::Timestamp;
use serde::Serialize;

use super::{millis, ranks};
use crate::Survey;

#[derive(Clone, Debug, Serialize)]
pub struct SickLink {
    pub link: String,
    pub rank: Option<Rank>,
    pub server: Option<u32>,
    pub nic: Option<u32>,
    pub host: Option<String>,
    pub interface: Option<String>,
    pub switch: Option<String>,
    pub port: Option<u32>,
    #[serde(flatten)]
    pub ailment: Ailment,
    pub drained: bool,
    /// Whether it carries traffic all the same, because there is no better link.
    pub in_use: bool,
    pub traffic_moved_to: Vec<String>,
    /// The sick switch that explains it.
    pub part_of: Option<String>,
}

#[derive(Clone, Debug, Serialize)]
pub struct SickSwitch {
    pub switch: String,
    pub answers: bool,
    pub links: Vec<String>,
    /// The worst of its links'.
    #[serde(flatten)]
    pub ailment: Option<Ailment>,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Ailment {
    pub symptom: Symptom,
    pub direction: Direction,
    pub loss_rate: f64,
    pub judge: Judge,
    pub since: Timestamp,
    pub for_ms: u64,
    /// How long it must stay clean before it may return.
    pub returns_after_clean_ms: u32,
}

impl Ailment {
    fn new(judge: Judge, sickness: Sickness, age: Duration) -> Self {
        let since = Timestamp::now().as_millisecond() - millis(age) as i64;
        Self {
            symptom: sickness.symptom,
            direction: sickness.direction,
            loss_rate: f64::from(sickness.loss_ppm) / 1e6,
            judge,
            since: Timestamp::from_millisecond(since).unwrap_or_default(),
            for_ms: millis(age),
            returns_after_clean_ms: sickness.hold_ms,
        }
    }
}

/// Each sick link's ailments, the best informed judge's first.
type Ailments = BTreeMap<Link, Vec<Ailment>>;

pub fn diagnose(survey: &Survey) -> (Vec<SickSwitch>, Vec<SickLink>) {
    let ailments = ailments(survey);
    let (hosts, servers) = (ranks::hosts(survey), survey.servers());
    let overview = &survey.overview;
    let avoided: BTreeSet<_> = overview.excluded.iter().chain(&overview.exited).copied().collect();
    let describe = |(&link, own): (&Link, &Vec<Ailment>)| {
        let mut sick = SickLink::new(survey, link, own);
        match (link, overview.topology) {
            (Link::Access(rank), _) => {
                sick.host = sick.server.and_then(|it| hosts.get(&it)).map(|&host| host.into());
                sick.in_use = !avoided.contains(&rank);
                if let Some(nics) =
                    sick.server.and_then(|it| servers.get(&it)).filter(|_| !sick.in_use)
                {
                    sick.traffic_moved_to = detour(survey, rank, nics, &avoided);
                }
            }
            (Link::Uplink { leaf, .. }, Some(topology)) => {
                let all = (0..topology.spines).map(|spine| Link::Uplink { leaf, spine });
                let clean = all.filter(|other| !ailments.contains_key(other));
                sick.traffic_moved_to = clean.map(|other| other.name(&topology)).collect();
                sick.in_use = sick.traffic_moved_to.is_empty();
            }
            _ => {}
        }
        (link, sick)
    };
    let mut links: BTreeMap<_, _> = ailments.iter().map(describe).collect();
    let switches = overview.topology.map(|topology| {
        let each = SwitchId::all(&topology);
        each.filter_map(|id| sick_switch(survey, &topology, id, &mut links)).collect()
    });
    let mut links = Vec::from_iter(links.into_values());
    links.sort_by(|a, b| {
        (b.in_use.cmp(&a.in_use)).then(b.ailment.loss_rate.total_cmp(&a.ailment.loss_rate))
    });
    (switches.unwrap_or_default(), links)
}

/// Hosts know of access links, and only the switches of uplinks.
fn ailments(survey: &Survey) -> Ailments {
    let mut all = Ailments::new();
    for &(verdict, age) in &survey.overview.sick {
        if let Some(sickness) = verdict.sickness {
            let ailment = Ailment::new(verdict.judge, sickness, age);
            all.entry(Link::Access(verdict.link)).or_default().push(ailment);
        }
    }
    for (topology, (&id, (now, ports))) in
        survey.overview.topology.iter().cycle().zip(&survey.switches)
    {
        for (port, telemetry) in (0..).zip(ports) {
            if let (link @ Link::Uplink { .. }, Some(sickness)) =
                (Link::at(id, port, topology), telemetry.sickness)
            {
                let ailment = Ailment::new(Judge::Switch, sickness, *now - telemetry.since);
                all.entry(link).or_default().push(ailment);
            }
        }
    }
    all.values_mut().for_each(|own| own.sort_by_key(|ailment| ailment.judge));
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

impl SickLink {
    fn new(survey: &Survey, link: Link, ailments: &[Ailment]) -> Self {
        let topology = survey.overview.topology;
        let (rank, name) = match link {
            Link::Access(rank) => (Some(rank), survey.link_name(rank)),
            Link::Uplink { .. } => (None, topology.map(|it| link.name(&it)).unwrap_or_default()),
        };
        let place = rank.and_then(|rank| survey.places.get(rank as usize));
        let end = topology.map(|topology| link.leaf_port(&topology));
        Self {
            link: name,
            rank,
            server: place.map(|&(server, _)| server),
            nic: place.map(|&(_, nic)| nic),
            host: None,
            interface: rank.and_then(|rank| survey.ranks.get(&rank)?.answer.interface.clone()),
            switch: end.map(|(leaf, _)| SwitchId::Leaf(leaf).to_string()),
            port: end.map(|(_, port)| port),
            ailment: ailments[0],
            drained: ailments.iter().any(|it| it.judge == Judge::Operator),
            in_use: false,
            traffic_moved_to: Vec::new(),
            part_of: None,
        }
    }
}

/// A switch is to blame if it does not answer, if it says so itself, or if all the links below it
/// are sick at once. Its sick links are then marked as part of it.
fn sick_switch(
    survey: &Survey,
    topology: &Topology,
    id: SwitchId,
    sick: &mut BTreeMap<Link, SickLink>,
) -> Option<SickSwitch> {
    let links = Vec::from_iter(Target::Switch(id).links(topology));
    let is_below =
        |link: &&Link| matches!((id, link), (SwitchId::Spine(_), _) | (_, Link::Access(_)));
    let symptom_of =
        |link| Some(sick.get(link)?.ailment.symptom).filter(|&it| it != Symptom::Drained);
    let below: Vec<_> = links.iter().filter(is_below).map(symptom_of).collect();
    let are_all_sick = below.iter().all(Option::is_some)
        && (below.len() > 1 || below.contains(&Some(Symptom::SickSwitch)));
    let answers = survey.switches.get(&id).is_none_or(|(_, ports)| !ports.is_empty());
    if answers && !are_all_sick {
        return None;
    }
    let mut switch =
        SickSwitch { switch: id.to_string(), answers, links: Vec::new(), ailment: None };
    for link in &links {
        let Some(link) = sick.get_mut(link) else {
            continue;
        };
        link.part_of.get_or_insert_with(|| id.to_string());
        switch.links.push(link.link.clone());
        let worst = switch.ailment.filter(|it| it.loss_rate >= link.ailment.loss_rate);
        switch.ailment = worst.or(Some(link.ailment));
    }
    Some(switch)
}
