//! Whom a rank keeps liveness connections to: for each of its communicators, a member on the next server that still has one.
//!
//! So each communicator's servers form a ring, which closes again when ranks exit, and which does not lean on servers that a shrink
//! has left out. Both ends of a connection see it close. None is ever given up, since that would look like an exit.
//!
//! Neighbours that exit together take the news of the inner ones with them. So if the servers are few, a rank is connected to
//! one on each. Otherwise it also watches one half way round, which outlasts the loss of any row of up to half of them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use graywire_os::Process;
use graywire_plan::Layout;
use graywire_wire::Rank;

/// The most servers that all watch each other. A rank has two connections on each rail for each of the others.
const FEW_SERVERS: usize = 6;
/// The most that are all connected with no more than that, since of any two only one dials.
const SEVERAL_SERVERS: usize = 2 * FEW_SERVERS - 1;

pub struct Ring {
    own: Rank,
    layout: Arc<Layout>,
    /// For each list of members, whom this rank watches while all of them run.
    successors: BTreeMap<Arc<[Rank]>, Vec<Rank>>,
    watched: BTreeSet<Rank>,
    /// Where each process that is known listens.
    contacts: BTreeMap<Process, Vec<SocketAddr>>,
    /// The processes that are to be dialled though their ranks may have later ones.
    suspects: Vec<Process>,
    /// The ranks that are newly watched, or have a new process.
    due: Vec<Rank>,
}

pub enum RingOutput {
    Dial(Process, Vec<SocketAddr>),
    /// This rank's first process is to be found, and [met](Ring::meet).
    LookUp(Rank),
}

impl Ring {
    pub fn new(own: Rank, layout: Arc<Layout>) -> Self {
        let (successors, watched, contacts, suspects, due) = Default::default();
        Self { own, layout, successors, watched, contacts, suspects, due }
    }

    pub fn meet(&mut self, process: Process, addresses: Vec<SocketAddr>) {
        if self.latest(process.rank).is_none_or(|(known, _)| *known < process) {
            self.due.extend(self.watched.get(&process.rank));
        }
        self.contacts.entry(process).or_insert(addresses);
    }

    /// Follows a process's interface of this index to its new address.
    pub fn handle_move(&mut self, process: Process, index: usize, ip: IpAddr) {
        if let Some(address) = self.contacts.get_mut(&process).and_then(|it| it.get_mut(index)) {
            address.set_ip(ip);
            self.due.extend(self.watched.get(&process.rank));
        }
    }

    /// Has a process dialled that may have exited, wherever it is in the ring.
    pub fn check(&mut self, process: Process) {
        if self.contacts.contains_key(&process) {
            self.suspects.push(process);
        } else if self.watched.insert(process.rank) {
            self.due.push(process.rank);
        }
    }

    fn latest(&self, rank: Rank) -> Option<(&Process, &Vec<SocketAddr>)> {
        let [first, last] = [0, u32::MAX].map(|incarnation| Process { rank, incarnation });
        self.contacts.range(first..=last).next_back()
    }

    /// Takes a communicator's members. If it had none with just those, it returns whom it watches for them.
    pub fn add(&mut self, members: &Arc<[Rank]>, has_exited: impl Fn(Rank) -> bool) -> Vec<Rank> {
        if self.successors.contains_key(members) {
            return Vec::new();
        }
        let proper = self.choose(members, |_| false);
        self.successors.insert(members.clone(), proper);
        self.repair(&has_exited);
        self.choose(members, has_exited)
    }

    /// Watches the nearest members that run, which change with each exit and each replacement.
    pub fn repair(&mut self, has_exited: impl Fn(Rank) -> bool) {
        for (members, proper) in &self.successors {
            let nearest = match proper.iter().any(|&it| has_exited(it)) {
                true => &self.choose(members, &has_exited),
                false => proper,
            };
            self.due.extend(nearest.iter().filter(|&&rank| self.watched.insert(rank)));
        }
    }

    /// One of those that run, on each of the servers that it is to dial.
    fn choose(&self, members: &[Rank], has_exited: impl Fn(Rank) -> bool) -> Vec<Rank> {
        let (own, layout) = (self.own, &self.layout);
        let running = members.iter().copied().filter(|&it| !has_exited(it));
        let servers = BTreeSet::from_iter(members.iter().map(|&it| layout.server_of(it)));
        let alive = BTreeSet::from_iter(running.clone().map(|it| layout.server_of(it)));
        let home = layout.server_of(own);
        let others = Vec::from_iter(servers.range(home + 1..).chain(servers.range(..home)));
        let distances = match servers.len() {
            count @ ..=FEW_SERVERS => Vec::from_iter(1..count),
            count @ ..=SEVERAL_SERVERS => Vec::from_iter(1..=count / 2),
            count => vec![1, count / 2],
        };
        let nearest = |distance: usize| others[distance - 1..].iter().find(|it| alive.contains(it));
        let servers = BTreeSet::from_iter(distances.into_iter().filter_map(nearest).map(|it| **it));
        let on = |server| running.clone().filter(move |&it| layout.server_of(it) == server);
        servers.into_iter().filter_map(|server| successor(own, layout, on(server))).collect()
    }

    pub fn poll(&mut self) -> Option<RingOutput> {
        if let Some(process) = self.suspects.pop() {
            return Some(RingOutput::Dial(process, self.contacts[&process].clone()));
        }
        let rank = self.due.pop()?;
        Some(match self.latest(rank) {
            Some((process, addresses)) => RingOutput::Dial(*process, addresses.clone()),
            None => RingOutput::LookUp(rank),
        })
    }
}

/// Of these ranks, the one on the next server that is nearest to the same place there as `own`.
pub fn successor(own: Rank, layout: &Layout, ranks: impl Iterator<Item = Rank>) -> Option<Rank> {
    let (server, place) = (layout.server_of(own), layout.place_of(own));
    ranks.filter(|&rank| layout.server_of(rank) != server).min_by_key(|&rank| {
        let other = layout.server_of(rank);
        let places = layout.members_of(other).len();
        (other.wrapping_sub(server), layout.place_of(rank).wrapping_sub(place % places))
    })
}

#[test]
fn a_rank_that_began_while_its_successor_was_away_watches_the_replacement() {
    let mut ring = Ring::new(0, Arc::new(Layout::uniform(16, 1, 8)));
    let dialled = |ring: &mut Ring| match ring.poll() {
        Some(RingOutput::Dial(process, _)) => Some(process.rank),
        _ => None,
    };
    (0..16).for_each(|rank| ring.meet(Process { rank, incarnation: 0 }, Vec::new()));
    ring.add(&(0..16).collect(), |rank| rank == 1);
    assert_eq!([dialled(&mut ring), dialled(&mut ring)], [Some(8), Some(2)]);
    ring.meet(Process { rank: 1, incarnation: 1 }, Vec::new());
    ring.repair(|_| false);
    assert_eq!([dialled(&mut ring), dialled(&mut ring)], [Some(1), None]);
}

#[test]
fn each_of_a_row_of_servers_that_exit_together_was_connected_to_a_survivor() {
    for count in 2..40 {
        let layout = Arc::new(Layout::uniform(count, 1, 8));
        let dials = |rank| Ring::new(rank, layout.clone()).add(&(0..count).collect(), |_| false);
        let dials = Vec::from_iter((0..count).map(dials));
        let links = |a: Rank, b: Rank| usize::from(dials[a as usize].contains(&b));
        let links = |a, b| links(a, b) + links(b, a);
        assert!((0..count).map(|it| links(0, it)).sum::<usize>() <= 10);
        let lost = if count <= 11 { count - 1 } else { count / 2 };
        assert!((0..lost).all(|it| (lost..count).any(|other| links(it, other) > 0)), "{count}");
    }
}

#[test]
fn whichever_servers_go_and_come_the_next_one_that_runs_is_watched() {
    // The bits of each are the ranks that are away.
    for (first, second) in
        (0..128).step_by(2).flat_map(|a| (0..128).step_by(2).map(move |b| (a, b)))
    {
        let mut ring = Ring::new(0, Arc::new(Layout::uniform(7, 1, 7)));
        ring.add(&(0..7).collect(), |rank| first >> rank & 1 == 1);
        ring.repair(|rank| second >> rank & 1 == 1);
        let next = (1..7).find(|rank| second >> rank & 1 == 0);
        assert!(next.is_none_or(|it| ring.watched.contains(&it)), "{first:07b}, {second:07b}");
    }
}

#[test]
fn a_shrunk_communicator_has_a_ring_of_its_own() {
    let mut ring = Ring::new(0, Arc::new(Layout::uniform(16, 1, 9)));
    assert_eq!(ring.add(&(0..16).collect(), |_| false), [1, 8]);
    assert_eq!(ring.add(&[0, 2].into_iter().chain(4..16).collect(), |_| false), [2, 9]);
    // Those that were left out may be silent, and not known to have exited.
    ring.repair(|rank| rank == 2);
    assert_eq!(Vec::from_iter(ring.watched), [1, 2, 4, 8, 9]);
}

#[test]
fn among_a_few_servers_a_rank_that_exits_is_followed_by_another_of_its_server() {
    let mut ring = Ring::new(0, Arc::new(Layout::uniform(3, 2, 3)));
    assert_eq!(ring.add(&(0..6).collect(), |_| false), [2, 4]);
    ring.repair(|rank| rank == 4);
    assert_eq!(Vec::from_iter(ring.watched), [2, 4, 5]);
}
