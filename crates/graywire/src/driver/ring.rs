//! Whom a rank keeps liveness connections to: for each of its communicators, a member on the next server that still has one.
//!
//! So each communicator's servers form a ring, which closes again when ranks exit, and which does not lean on servers that a shrink
//! has left out. Both ends of a connection see it close. None is ever given up, since that would look like an exit.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;

use graywire_plan::Layout;
use graywire_wire::Rank;

use crate::join::Process;

pub struct Ring {
    own: Rank,
    layout: Arc<Layout>,
    /// For each list of members, whom this rank watches for it.
    successors: BTreeMap<Arc<[Rank]>, Option<Rank>>,
    watched: BTreeSet<Rank>,
    /// Each rank's latest process that is known, and where it listens.
    contacts: BTreeMap<Rank, (Process, Vec<SocketAddr>)>,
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
        let (successors, watched, contacts, due) = Default::default();
        Self { own, layout, successors, watched, contacts, due }
    }

    pub fn meet(&mut self, process: Process, addresses: Vec<SocketAddr>) {
        if self.contacts.get(&process.rank).is_none_or(|(known, _)| *known < process) {
            self.contacts.insert(process.rank, (process, addresses));
            self.due.extend(self.watched.get(&process.rank));
        }
    }

    /// Takes a communicator's members. If it had none with just those, it returns whom it watches for them.
    pub fn add(
        &mut self,
        members: &Arc<[Rank]>,
        has_exited: impl Fn(Rank) -> bool,
    ) -> Option<Rank> {
        if self.successors.contains_key(members) {
            return None;
        }
        let next = successor(
            self.own,
            &self.layout,
            members.iter().copied().filter(|&it| !has_exited(it)),
        );
        self.successors.insert(members.clone(), next);
        self.due.extend(next.filter(|&rank| self.watched.insert(rank)));
        next
    }

    /// Finds other successors for those that have exited.
    pub fn repair(&mut self, has_exited: impl Fn(Rank) -> bool) {
        for (members, next) in self.successors.iter_mut().filter(|it| it.1.is_none_or(&has_exited))
        {
            *next = successor(
                self.own,
                &self.layout,
                members.iter().copied().filter(|&it| !has_exited(it)),
            );
            self.due.extend(next.filter(|&rank| self.watched.insert(rank)));
        }
    }

    pub fn poll(&mut self) -> Option<RingOutput> {
        let rank = self.due.pop()?;
        Some(match self.contacts.get(&rank) {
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
