//! Single-decree Paxos (Lamport, 1998), by which ranks choose one of several shrinks.
//!
//! An acceptor's memory is its process's, so a replacement's answer counts only once it has been through a join.
//! Beside a majority, all the ranks that still run are a quorum too, unless those that are gone may have chosen a value by
//! themselves. That need not meet a quorum that has only promised, whose proposal may still be on its way to one of them.
//! So they also *seal* theirs, which is a promise to act on no other.
//!
//! A proposer first polls the acceptors, as in Raft's pre-vote, so that one which hears no quorum displaces no other.

use std::collections::BTreeMap;

use graywire_wire::Rank;
use serde::{Deserialize, Serialize};

/// A proposal's number. No two processes use the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Number {
    round: u32,
    rank: Rank,
    incarnation: u32,
}

/// What a proposer asks of the acceptors.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Question<V> {
    Poll,
    Prepare(Number),
    Accept(Number, V),
    Seal(Number),
}

/// An acceptor's whole state, which is also its answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Acceptor<V> {
    promised: Number,
    accepted: Option<(Number, V)>,
    is_sealed: bool,
}

/// How much of an electorate has agreed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Support {
    Short,
    /// All that still run, and no more than half.
    Survivors,
    /// Exactly half, with the lowest rank.
    Half,
    Majority,
}

impl Support {
    /// What the ranks that `count` come to, among an `electorate` that is in ascending order.
    pub fn of(electorate: &[Rank], counts: impl Fn(Rank) -> bool) -> Self {
        let votes = electorate.iter().filter(|&&rank| counts(rank)).count();
        if 2 * votes > electorate.len() {
            Self::Majority
        } else if 2 * votes == electorate.len() && electorate.first().is_some_and(|&it| counts(it))
        {
            Self::Half
        } else {
            Self::Short
        }
    }
}

#[derive(Clone, Copy)]
enum Phase {
    Poll,
    Prepare,
    Accept,
    Seal,
}

pub(crate) struct Proposer<V> {
    number: Number,
    value: V,
    /// The proposal whose value it has had to take for its own.
    adopted: Option<Number>,
    phase: Phase,
    /// Those that have agreed in this phase, each with whether it remembers all that its rank has promised.
    answers: BTreeMap<Rank, bool>,
}

impl<V> Default for Acceptor<V> {
    fn default() -> Self {
        Self { promised: Number::default(), accepted: None, is_sealed: false }
    }
}

impl<V> Acceptor<V> {
    pub fn handle(&mut self, question: Question<V>) {
        match question {
            Question::Prepare(number) => self.promised = self.promised.max(number),
            Question::Accept(number, value) if number >= self.promised => {
                (self.promised, self.accepted) = (number, Some((number, value)));
            }
            Question::Seal(number) => {
                self.is_sealed |= self.accepted.as_ref().is_some_and(|it| it.0 >= number)
            }
            Question::Poll | Question::Accept(..) => {}
        }
    }

    pub fn accepted(&self) -> Option<&V> {
        self.accepted.as_ref().map(|it| &it.1)
    }

    pub fn sealed(&self) -> Option<&V> {
        self.accepted().filter(|_| self.is_sealed)
    }

    /// Promises what another has, so that this process's next proposal is above it.
    pub fn follow(&mut self, other: &Self) {
        self.promised = self.promised.max(other.promised);
    }

    /// A number above all that it has seen.
    pub fn next_number(&self, rank: Rank, incarnation: u32) -> Number {
        Number { round: self.promised.round.saturating_add(1), rank, incarnation }
    }
}

impl<V: Clone> Proposer<V> {
    pub fn new(number: Number, value: V) -> Self {
        Self { number, value, adopted: None, phase: Phase::Poll, answers: BTreeMap::new() }
    }

    pub fn question(&self) -> Question<V> {
        match self.phase {
            Phase::Poll => Question::Poll,
            Phase::Prepare => Question::Prepare(self.number),
            Phase::Accept => Question::Accept(self.number, self.value.clone()),
            Phase::Seal => Question::Seal(self.number),
        }
    }

    pub fn handle_answer(&mut self, from: Rank, answer: Acceptor<V>, remembers: bool) {
        let Acceptor { promised, accepted, is_sealed } = answer;
        let has_agreed = match self.phase {
            Phase::Poll => true,
            Phase::Prepare => promised == self.number,
            Phase::Accept => accepted.as_ref().is_some_and(|it| it.0 == self.number),
            Phase::Seal => is_sealed,
        };
        if !has_agreed {
            return;
        }
        self.answers.insert(from, remembers);
        if let Some((number, value)) = accepted.filter(|it| Some(it.0) > self.adopted) {
            (self.adopted, self.value) = (Some(number), value);
        }
    }

    /// The support for the present phase among these ranks. `may_have_voted` is about processes that are gone.
    pub fn support(
        &self,
        electorate: &[Rank],
        has_exited: impl Fn(Rank) -> bool,
        may_have_voted: impl Fn(Rank) -> bool,
    ) -> Support {
        let counts = |rank| self.counts(rank);
        let are_survivors = electorate
            .iter()
            .all(|&it| self.answers.contains_key(&it) || has_exited(it))
            && Support::of(electorate, |it| !counts(it) && may_have_voted(it)) == Support::Short;
        let least = if are_survivors { Support::Survivors } else { Support::Short };
        Support::of(electorate, counts).max(least)
    }

    /// Whether that rank has answered its present question, and may make a majority.
    pub fn counts(&self, rank: Rank) -> bool {
        self.answers.get(&rank) == Some(&true)
    }

    /// Takes a quorum's support. After the last phase its value is chosen, and after the others it has a new question.
    pub fn advance(&mut self, support: Support) -> Option<V> {
        self.phase = match self.phase {
            Phase::Poll => Phase::Prepare,
            Phase::Prepare => Phase::Accept,
            Phase::Accept if support == Support::Survivors => Phase::Seal,
            Phase::Accept | Phase::Seal => return Some(self.value.clone()),
        };
        self.answers.clear();
        None
    }
}
