//! Three deciders or more, of which any minority may be lost.
//!
//! **A call commits once most of the deciders have accepted its
//! proposal,** and whoever is left of them includes one that knows. A witness tells the root that it has, and just enough of
//! the other witnesses that each can count a majority for itself.
//!
//! A refusal cannot be final, or those who are left might be divided with no majority either way. A decider that is
//! asked about a call, and knows of no proposal, begins a [`Round`] to fail it. All take part as they hear of it, by
//! way of their evidence. If one of them had accepted the opposite, the next round is for that.

use std::collections::BTreeMap;

use graywire_plan::Member;

use super::{Output, Participant};
use crate::outcome::{CommitMessage, Evidence, Round, Seats};

/// The root accepts whatever it proposes.
const ROOT: Seats = 1;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Acceptor {
    /// It has accepted the proposal of the numbers below this.
    proposal: u64,
    /// The number and index of the last other round that it accepted.
    round: (u64, u8),
    /// How far each witness has said that it has accepted.
    answers: BTreeMap<Member, u64>,
}

impl Acceptor {
    /// The latest round that it has accepted for this number.
    fn latest(&self, number: u64) -> Option<u8> {
        (self.round.0 == number).then_some(self.round.1).or((self.proposal > number).then_some(0))
    }
}

impl Participant {
    /// What of its evidence is this member's to tell: all but the other deciders' answers, which each tells itself.
    pub fn own_evidence(&self) -> Evidence {
        let (mut own, seat) = (self.evidence, self.seat(self.member));
        own.accepted &= seat;
        own.round.promised &= seat;
        own.round.accepted &= seat;
        own.round.latest = None;
        own
    }

    /// Frees its answers, if they are all about calls that have committed.
    pub fn shed(&mut self) {
        let Evidence { proposed, committed, round, .. } = self.evidence;
        self.acceptor.take_if(|_| proposed <= committed && round.number == 0);
    }

    /// Whether it is a decider, and only a new round can settle what is due.
    pub(super) fn may_begin_round(&self) -> bool {
        let (known, open) = (self.evidence, self.evidence.first_open());
        let is_idle = known.round.number != open && known.proposed <= open;
        is_idle && !known.is_settled() && self.is_in_epoch() && self.seat(self.member) != 0
    }

    /// Whether the deciders that are left are too few, and have all been heard.
    pub(super) fn lacks_majority(&self) -> bool {
        let known = self.evidence;
        let left = self.tree.deciders().filter(|&it| !self.ledger.is_gone(it));
        let left = left.map(|it| self.seat(it)).sum();
        !self.is_most(left) && left & !(acceptors(known) | known.round.promised) == 0
    }

    /// Takes a witness's word that it has accepted the numbers below `count`.
    pub(super) fn handle_acceptance(&mut self, from: Member, count: u64) {
        let answer = self.acceptor.get_or_insert_default().answers.entry(from).or_default();
        *answer = count.max(*answer);
        // This may have overtaken the proposal.
        self.learn(Evidence { proposed: count, ..Evidence::none(self.evidence.roster) });
        let answers = self.acceptor.iter().flat_map(|it| &it.answers);
        let support = |count| {
            let enough = answers.clone().filter(|&(_, &it)| it >= count);
            enough.fold(ROOT, |seats, (&member, _)| seats | self.seat(member))
        };
        let chosen = answers.clone().map(|(_, &it)| it).filter(|&it| self.is_most(support(it)));
        if let Some(committed) = chosen.max() {
            self.learn(Evidence { committed, ..self.evidence });
        }
    }

    /// Adds this member's answers to what is `known`, and whatever a majority has chosen.
    pub(super) fn deliberate(&mut self, mut known: Evidence) -> Evidence {
        loop {
            let mut news = self.answer(known);
            if self.is_most(acceptors(news)) {
                news.committed = news.proposed;
            } else if self.is_most(news.round.accepted) {
                match news.round.is_to_commit() {
                    true => news.committed = news.round.number.saturating_add(1),
                    false => news.limit = news.round.number,
                }
            }
            let merged = known.merge(news);
            if merged == known {
                return known;
            }
            known = merged;
        }
    }

    /// Takes its next step as an acceptor, if it is one.
    fn answer(&mut self, mut known: Evidence) -> Evidence {
        let (seat, open) = (self.seat(self.member), known.first_open());
        let has_quorum = self.is_most(known.round.promised);
        if seat == 0 || !self.is_in_epoch() || open >= known.limit {
            return known;
        }
        let (own, round) = (self.acceptor.get_or_insert_default(), &mut known.round);
        if seat == ROOT {
            own.proposal = known.proposed;
        }
        if round.number != open {
            if known.proposed > own.proposal.max(open) {
                own.proposal = known.proposed;
                own.answers.insert(self.member, known.proposed);
                known.accepted |= seat;
                self.send_acceptance(known.proposed);
            }
        } else if round.promised & seat == 0 {
            round.promised |= seat;
            round.latest = round.latest.max(own.latest(open));
        } else if round.accepted != 0 || has_quorum && !round.is_opposed() {
            round.accepted |= seat;
            own.round = (open, round.index);
        } else if has_quorum {
            *round = Round::new(open, round.index.saturating_add(1));
        }
        known
    }

    fn send_acceptance(&mut self, count: u64) {
        let (epoch, witnesses) = (self.ledger.epoch(), self.tree.seconds().count());
        let ring = self.tree.seconds().chain(self.tree.seconds());
        let next = ring.skip_while(|&it| it != self.member).take(witnesses.div_ceil(2)).skip(1);
        let sends = [0].into_iter().chain(next);
        self.outputs.extend(sends.map(|to| Output::Send(to, epoch, CommitMessage::Accept(count))));
    }

    /// The set of this member alone, or the empty one if it is no decider.
    fn seat(&self, member: Member) -> Seats {
        self.tree.deciders().position(|it| it == member).map_or(0, |place| 1 << place)
    }

    fn is_most(&self, seats: Seats) -> bool {
        2 * seats.count_ones() as usize > self.tree.deciders().count()
    }
}

/// Those who are known to have accepted the proposal that is open.
fn acceptors(known: Evidence) -> Seats {
    if known.proposed > known.first_open() { known.accepted | ROOT } else { 0 }
}
