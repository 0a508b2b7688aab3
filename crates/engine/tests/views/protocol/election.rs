//! Single-decree Paxos (Lamport, 1998), by which one view's electors choose the next view.
//!
//! Electors are processes and not ranks, so none ever forgets, and nothing is written to disk.
//!
//! Once so many deciders have exited that the rest are no quorum, a ballot *of last resort* needs
//! all the rest instead. Any two such ballots share a decider, and they outrank every ordinary
//! ballot. An ordinary one may have chosen a view already, so the last resort also waits until the
//! electors that have not answered, and may have voted, are no quorum.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::view::{Process, View, ViewId};

/// The processes that are known to have ended, each with the last view in which it may have voted.
pub type Exits = BTreeMap<Process, ViewId>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ballot {
    pub is_last_resort: bool,
    pub round: u32,
    pub proposer: u32,
}

/// A view that has been accepted, and in which ballot.
pub type Vote = (Ballot, Arc<View>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Acceptor {
    pub promised: Ballot,
    pub accepted: Option<Vote>,
}

impl Acceptor {
    /// Says whether it has promised.
    pub fn prepare(&mut self, ballot: Ballot) -> bool {
        self.promised = self.promised.max(ballot);
        self.promised == ballot
    }

    /// Says whether it has accepted.
    pub fn accept(&mut self, vote: Vote) -> bool {
        let may_accept = self.prepare(vote.0);
        if may_accept {
            self.accepted = Some(vote);
        }
        may_accept
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Proposer {
    pub ballot: Ballot,
    value: Arc<View>,
    /// The ballot whose value it has had to take for its own.
    adopted: Option<Ballot>,
    has_promises: bool,
    /// Those that have agreed in this phase.
    answers: BTreeSet<Process>,
}

pub enum Progress {
    Propose(Vote),
    Chosen(Arc<View>),
}

impl Proposer {
    pub fn new(ballot: Ballot, value: Arc<View>) -> Self {
        Self { ballot, value, adopted: None, has_promises: false, answers: BTreeSet::new() }
    }

    pub fn handle_promise(&mut self, from: Process, ballot: Ballot, accepted: Option<Vote>) {
        if ballot == self.ballot && !self.has_promises {
            self.answers.insert(from);
            if let Some((ballot, value)) = accepted.filter(|it| Some(it.0) > self.adopted) {
                (self.adopted, self.value) = (Some(ballot), value);
            }
        }
    }

    pub fn handle_acceptance(&mut self, from: Process, ballot: Ballot) {
        if ballot == self.ballot && self.has_promises {
            self.answers.insert(from);
        }
    }

    /// Ends the present phase, if enough of this view's electors have agreed.
    pub fn advance(&mut self, view: &View, exits: &Exits) -> Option<Progress> {
        let has_answered = |it: Process| self.answers.contains(&it);
        let may_hide_a_vote =
            |it| !has_answered(it) && exits.get(&it).is_none_or(|&last| last >= view.id);
        let is_enough = match self.ballot.is_last_resort {
            false => view.is_quorum(has_answered),
            true => {
                view.deciders().iter().all(|it| has_answered(*it) || exits.contains_key(it))
                    && (self.has_promises || !view.is_quorum(may_hide_a_vote))
            }
        };
        if !is_enough {
            return None;
        }
        self.answers.clear();
        Some(match std::mem::replace(&mut self.has_promises, true) {
            false => Progress::Propose((self.ballot, self.value.clone())),
            true => Progress::Chosen(self.value.clone()),
        })
    }
}

/// Whether the deciders that may still run are no quorum by themselves.
pub fn needs_last_resort(view: &View, exits: &Exits) -> bool {
    !view.is_quorum(|it| view.deciders().contains(&it) && !exits.contains_key(&it))
}
