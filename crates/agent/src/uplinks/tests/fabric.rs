//! A drawn fabric, whose daemons speak a path-vector protocol as eBGP does, with an agent on most routers.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use fastrand::Rng;

use crate::linux::routes::{Destination, Detours, Route};
use crate::uplinks::choice::{Link, choose};
use crate::uplinks::warnings::Warnings;

/// Each router's ports for each destination. A port has the number of its cable.
pub type Tables = Vec<BTreeMap<Destination, Vec<u32>>>;

pub struct Cable {
    pub ends: [usize; 2],
    pub is_in: bool,
    pub loss_ppm: Option<u32>,
}

#[derive(Default)]
pub struct Agent {
    detours: Detours,
    warnings: Warnings,
    /// For each port, what it has heard, and its own next page.
    heard: BTreeMap<u32, Warnings>,
    next_pages: BTreeMap<u32, u64>,
}

pub struct Router {
    system: usize,
    pub prefixes: Vec<Destination>,
    pub agent: Option<Agent>,
}

#[derive(Default)]
pub struct Fabric {
    /// The leaves come first.
    pub routers: Vec<Router>,
    pub leaves: usize,
    pub cables: Vec<Cable>,
    /// The daemons' routes, which agents do not change.
    pub tables: Tables,
}

pub fn prefix(group: u8, number: usize, length: u8) -> Destination {
    let address = Ipv4Addr::from_bits(u32::from(group) << 24 | (number as u32) << 8).into();
    Destination { table: 254, address, length }
}

impl Fabric {
    /// Two tiers if there is one pod, and three if there are more. Each spine has an address of its own.
    pub fn new(
        pods: usize,
        leaves: usize,
        spines: usize,
        cables: usize,
        own_systems: bool,
    ) -> Self {
        let mut fabric = Self { leaves: pods * leaves, ..Self::default() };
        let add = |fabric: &mut Self, shared_system: Option<usize>| {
            let number = fabric.routers.len();
            let mut prefixes = vec![prefix(1, number, 32)];
            if number < fabric.leaves {
                prefixes.extend((0..6).map(|it| prefix(10 + it, number, 24)));
            }
            let system = shared_system.filter(|_| !own_systems).unwrap_or(number);
            fabric.routers.push(Router { system, prefixes, agent: Some(Agent::default()) });
            number
        };
        let join = |fabric: &mut Self, ends| {
            fabric.cables.extend((0..cables).map(|_| Cable { ends, is_in: true, loss_ppm: None }));
        };
        (0..fabric.leaves).for_each(|_| _ = add(&mut fabric, None));
        for _ in 0..spines {
            let tops =
                Vec::from_iter((0..2).filter(|_| pods > 1).map(|_| add(&mut fabric, Some(1000))));
            for pod in 0..pods {
                let spine = add(&mut fabric, Some(2000 + pod));
                (0..leaves).for_each(|it| join(&mut fabric, [pod * leaves + it, spine]));
                tops.iter().for_each(|&top| join(&mut fabric, [spine, top]));
            }
        }
        fabric
    }

    pub fn draw(random: &mut Rng) -> Self {
        let (pods, leaves, spines) =
            (random.usize(1..=2), random.usize(2..=3), random.usize(2..=4));
        let mut fabric = Self::new(pods, leaves, spines, random.usize(1..=2), random.bool());
        for number in 0..random.usize(..3) {
            for _ in 0..random.usize(2..=3) {
                fabric.routers[random.usize(..fabric.leaves)].prefixes.push(prefix(2, number, 32));
            }
        }
        // More than one page of warnings.
        let more = (0..random.choice([0, 0, 40]).unwrap()).map(|it| prefix(3, it, 24));
        fabric.routers[0].prefixes.extend(more);
        fabric
    }

    pub fn far_end(&self, router: usize, port: u32) -> usize {
        let [a, b] = self.cables[port as usize].ends;
        if a == router { b } else { a }
    }

    fn ports(&self, router: usize) -> impl Iterator<Item = (u32, &Cable)> {
        (0..).zip(&self.cables).filter(move |(_, it)| it.ends.contains(&router))
    }

    pub fn converge(&mut self) {
        self.tables = self.routes();
    }

    /// The shortest paths, of which none is taken by a router whose system is already on it.
    fn routes(&self) -> Tables {
        let mut owners = BTreeMap::<Destination, BTreeSet<usize>>::new();
        for (number, router) in self.routers.iter().enumerate() {
            router.prefixes.iter().for_each(|it| _ = owners.entry(*it).or_default().insert(number));
        }
        let (mut tables, mut known) = (vec![BTreeMap::new(); self.routers.len()], BTreeMap::new());
        for (to, owners) in &owners {
            for (router, ports) in known.entry(owners).or_insert_with(|| self.spread(owners)) {
                tables[*router].insert(*to, ports.clone());
            }
        }
        tables
    }

    fn spread(&self, owners: &BTreeSet<usize>) -> BTreeMap<usize, Vec<u32>> {
        let system = |router: usize| self.routers[router].system;
        let mut latest = BTreeMap::from_iter(owners.iter().map(|&it| (it, vec![system(it)])));
        let mut all = BTreeMap::<usize, Vec<u32>>::new();
        while !latest.is_empty() {
            let mut next = BTreeMap::new();
            for (&from, path) in &latest {
                for (port, _) in self.ports(from).filter(|it| it.1.is_in) {
                    let to = self.far_end(from, port);
                    let is_new = next.contains_key(&to) || !all.contains_key(&to);
                    if is_new && !owners.contains(&to) && !path.contains(&system(to)) {
                        next.entry(to).or_insert_with(|| [path, &[system(to)][..]].concat());
                        all.entry(to).or_default().push(port);
                    }
                }
            }
            latest = next;
        }
        all.values_mut().for_each(|it| it.sort_unstable());
        all
    }

    /// One review by one agent, and one query on each of its ports, of which `is_lost` drops some.
    pub fn run(&mut self, router: usize, mut is_lost: impl FnMut() -> bool) {
        let Some(mut agent) = self.routers[router].agent.take() else { return };
        let links = Vec::from_iter(self.ports(router).map(|(index, cable)| {
            let is_alone = self.routers[self.far_end(router, index)].agent.is_none();
            let heard = agent.heard.get(&index).filter(|_| cable.is_in);
            Link {
                index,
                is_testing: false,
                is_mute: false,
                loss_ppm: if cable.is_in { cable.loss_ppm } else { Some(1_000_000) },
                neighbour: (!is_alone).then_some(self.far_end(router, index) as u32),
                warnings: heard.cloned().unwrap_or_default(),
            }
        }));
        let routes = self.tables[router].iter();
        let routes = routes.map(|(&destination, ports)| Route { destination, ports });
        let choice = choose(&links, routes);
        (agent.detours, agent.warnings) = (choice.detours, choice.warnings);
        for link in links {
            let page = agent.warnings.page(agent.next_pages.entry(link.index).or_default());
            let far = self.far_end(router, link.index);
            if let Some(far) = self.routers[far].agent.as_mut().filter(|_| !is_lost()) {
                far.heard.entry(link.index).or_default().hear(page);
            }
        }
        self.routers[router].agent = Some(agent);
    }

    /// Every agent reviews once.
    pub fn step(&mut self) {
        (0..self.routers.len()).for_each(|it| self.run(it, || false));
    }

    pub fn is_untouched(&self) -> bool {
        let is_idle = |it: &Agent| it.detours.is_empty() && it.warnings.is_empty();
        self.routers.iter().flat_map(|it| &it.agent).all(is_idle)
    }

    /// The ports by which a router's kernel sends.
    pub fn next_hops(&self, router: usize, to: Destination) -> &[u32] {
        let detour = self.routers[router].agent.as_ref().and_then(|it| it.detours.get(&to));
        let learnt = self.tables[router].get(&to).map_or(&[][..], |it| it);
        detour.map_or(learnt, |it| it)
    }

    /// The cables that its traffic may cross, unless some of that meets a dead end or a loop.
    pub fn cables_used(&self, router: usize, to: Destination) -> Option<BTreeSet<u32>> {
        let (mut used, mut here) = (BTreeSet::new(), BTreeSet::from([router]));
        for _ in 0..self.routers.len() {
            here.retain(|it| !self.routers[*it].prefixes.contains(&to));
            if here.is_empty() {
                return Some(used);
            }
            for router in std::mem::take(&mut here) {
                let ports = Some(self.next_hops(router, to)).filter(|it| !it.is_empty())?;
                used.extend(ports);
                here.extend(ports.iter().map(|it| self.far_end(router, *it)));
            }
        }
        None
    }

    /// Each leaf, with each leaf's destination that routing alone would give it.
    pub fn journeys(&self) -> impl Iterator<Item = (usize, Destination)> {
        let all = self.routers[..self.leaves].iter().flat_map(|it| &it.prefixes);
        let pairs = (0..self.leaves).flat_map(move |from| all.clone().map(move |to| (from, *to)));
        pairs.filter(|(from, to)| self.tables[*from].contains_key(to))
    }

    pub fn parted(&self) -> Option<(usize, Destination)> {
        self.journeys().find(|(from, to)| self.cables_used(*from, *to).is_none())
    }
}
