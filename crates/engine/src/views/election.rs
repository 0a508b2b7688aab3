//! Single-decree Paxos (Lamport, 1998), by which one view's deciders choose the next view.
//!
//! Deciders are processes and not ranks, so none ever forgets, and nothing is written to disk.
//!
//! Once so many deciders are gone that the rest are no quorum, a ballot *of last resort* needs all
//! the rest instead. Any two such ballots share a decider, and they outrank every ordinary ballot.
//! An ordinary one may have chosen a view already, so the last resort also requires that the
//! deciders that have not answered, and may have voted, are no quorum.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// A proposal's number. No two deciders use the same.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ballot {
    /// Whether it needs all the deciders that are not gone, in place of a quorum.
    pub is_last_resort: bool,
    /// Higher than any that its proposer has heard of.
    pub round: u32,
    /// Which decider proposes.
    pub proposer: u32,
}

/// A value that has been accepted, and in which ballot.
pub type Vote<V> = (Ballot, V);

/// How many of the deciders have agreed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Support {
    /// Too few, so far.
    Short,
    /// All that are left, but the others may have chosen a view, or none is left.
    Lost,
    /// All that are left, and the others have chosen nothing.
    Survivors,
    /// Exactly half, with the first.
    Half,
    /// More than half.
    Majority,
}

impl Support {
    /// What the `deciders` that count come to in an ordinary ballot.
    pub fn of<P: Copy>(deciders: &[P], counts: impl Fn(P) -> bool) -> Self {
        let votes = deciders.iter().filter(|&&it| counts(it)).count();
        if 2 * votes > deciders.len() {
            Self::Majority
        } else if 2 * votes == deciders.len() && deciders.first().is_some_and(|&it| counts(it)) {
            Self::Half
        } else {
            Self::Short
        }
    }
}

/// One decider's memory, which lasts for one view.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Acceptor<V> {
    /// It accepts nothing in a lower ballot.
    pub promised: Ballot,
    /// Its last vote.
    pub accepted: Option<Vote<V>>,
}

impl<V> Default for Acceptor<V> {
    fn default() -> Self {
        Self { promised: Ballot::default(), accepted: None }
    }
}

impl<V> Acceptor<V> {
    /// Says whether it has promised.
    pub fn prepare(&mut self, ballot: Ballot) -> bool {
        self.promised = self.promised.max(ballot);
        self.promised == ballot
    }

    /// Says whether it has accepted.
    pub fn accept(&mut self, vote: Vote<V>) -> bool {
        let may_accept = self.prepare(vote.0);
        if may_accept {
            self.accepted = Some(vote);
        }
        may_accept
    }
}

/// One ballot, which first gathers promises from processes `P`, and then votes for a value `V`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Proposer<P, V> {
    ballot: Ballot,
    /// The highest vote that a promise has shown.
    adopted: Option<Vote<V>>,
    proposed: Option<V>,
    /// Those that have agreed in this phase.
    answers: BTreeSet<P>,
}

impl<P: Copy + Ord, V: Clone> Proposer<P, V> {
    /// One that has no promises yet.
    pub fn new(ballot: Ballot) -> Self {
        Self { ballot, adopted: None, proposed: None, answers: BTreeSet::new() }
    }

    /// Its number.
    pub fn ballot(&self) -> Ballot {
        self.ballot
    }

    /// The value of its second phase, which is chosen once that has support.
    pub fn proposed(&self) -> Option<&V> {
        self.proposed.as_ref()
    }

    /// Takes an answer of the first phase.
    pub fn handle_promise(&mut self, from: P, ballot: Ballot, accepted: Option<Vote<V>>) {
        if ballot == self.ballot && self.proposed.is_none() {
            self.answers.insert(from);
            self.adopted = self.adopted.take().into_iter().chain(accepted).max_by_key(|it| it.0);
        }
    }

    /// Takes an answer of the second phase.
    pub fn handle_acceptance(&mut self, from: P, ballot: Ballot) {
        if ballot == self.ballot && self.proposed.is_some() {
            self.answers.insert(from);
        }
    }

    /// The support for the present phase.
    pub fn support(
        &self,
        deciders: &[P],
        is_gone: impl Fn(P) -> bool,
        may_have_voted: impl Fn(P) -> bool,
    ) -> Support {
        let has_answered = |it: P| self.answers.contains(&it);
        let hidden = Support::of(deciders, |it| !has_answered(it) && may_have_voted(it));
        if !self.ballot.is_last_resort {
            Support::of(deciders, has_answered)
        } else if !deciders.iter().all(|&it| has_answered(it) || is_gone(it)) {
            Support::Short
        } else if self.proposed.is_none() && (hidden > Support::Short || self.answers.is_empty()) {
            Support::Lost
        } else {
            Support::Survivors
        }
    }

    /// Ends the first phase. It proposes the `wanted` value, unless another may have been chosen.
    pub fn propose(&mut self, wanted: V) -> Vote<V> {
        self.answers.clear();
        let value = self.adopted.take().map_or(wanted, |it| it.1);
        (self.ballot, self.proposed.insert(value).clone())
    }
}
