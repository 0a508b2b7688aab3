//! Chooses each generation's claim, by [Paxos](crate::outcome::paxos) among the ranks of the job as it is.
//!
//! Every such rank is an acceptor, whatever its caller is doing. The members of a shrink propose in turn, so that as a
//! rule only the first does. The log carries only claims that have been chosen, so it may forget them.
//! A majority does not wait for it.

use std::collections::BTreeSet;
use std::time::Duration;

use graywire_wire::{Rank, Time};
use serde::{Deserialize, Serialize};

use super::Shrink;
use crate::entry::{Claim, LogEntry};
use crate::outcome::paxos::{Acceptor, Proposer, Question, Support};
use crate::relays::Relays;
use crate::votes::Contest;
use crate::{Engine, GroupId};

/// How long a member gives each before it to propose, unless the deadline is short.
pub(super) const TURN: Duration = Duration::from_millis(100);
/// An election has at most so many phases, each a round trip to all.
const PHASES: u32 = 4;
/// About so many of a large shrink's winners write its claim to the log.
const WRITERS: usize = 32;

/// A member's part in getting its shrink chosen.
pub(super) struct Candidacy {
    since: Time,
    proposer: Option<Proposer<Claim>>,
    /// Whether the log has been given a claim that had no majority.
    is_logged: bool,
    pub wake: Time,
}

impl Candidacy {
    /// Whether its first turn to propose has yet to come.
    pub fn is_waiting(&self, now: Time) -> bool {
        self.proposer.is_none() && now < self.wake
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Body {
    pub origin: GroupId,
    /// The latest that the sender knows to have been chosen. The step is about the next.
    pub latest: Option<Claim>,
    pub step: Step,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Step {
    /// With the proposer's [depth](Engine::depth_joined).
    Ask(Question<Claim>, usize),
    Answer {
        state: Acceptor<Claim>,
        remembers: bool,
    },
    Learn,
    /// The process of this incarnation asks whether the last winner is still the job.
    Enquire(u32),
    Reply {
        vouches: bool,
        /// Whether the sender is in that winner itself, and would vouch if it were a founder.
        is_in: bool,
        awaited_in: Option<GroupId>,
    },
}

impl Engine {
    /// Takes the election of `claim` as far as it can go now. It needs a quorum of each of the `electorates`.
    pub(super) fn stand(&mut self, shrink: &mut Shrink, claim: Claim, electorates: &[Vec<Rank>]) {
        let (now, origin, me) = (self.effects.now, shrink.origin, self.config.rank);
        let contest = self.contest(origin);
        let new = Candidacy { since: now, proposer: None, is_logged: false, wake: now };
        let turn = self.turn_among(shrink.ranks.len(), shrink.deadline);
        let candidacy = shrink.candidacy.get_or_insert(new);
        let lineage = self.shrinks.lineages.entry(origin).or_default();
        let place = shrink.ranks.iter().position(|&it| it == me).unwrap_or(0) as u32;
        let since = candidacy.since;
        // Rivals back off as time goes on, until one has long enough to finish.
        let next_turn = |asked_at: Option<Time>| match asked_at.filter(|&it| it >= since) {
            Some(at) => at + turn.max((at - since) / 2) * (place + 1),
            None => since + turn * place,
        };
        let mut has_question = next_turn(lineage.asked_at) <= now;
        if has_question {
            let number = lineage.acceptor.next_number(me, self.config.incarnation);
            (candidacy.proposer, lineage.asked_at) =
                (Some(Proposer::new(number, claim)), Some(now));
        }
        candidacy.wake = next_turn(lineage.asked_at);
        let Some(proposer) = &mut candidacy.proposer else { return };
        loop {
            if has_question {
                self.drop_questions(origin);
                let (question, depth) = (proposer.question(), self.depth_joined(origin));
                let all = BTreeSet::from_iter(electorates.iter().flatten().copied());
                let step = Step::Ask(question.clone(), depth);
                self.ask_all(origin, &shrink.ranks, Vec::from_iter(all), step);
                proposer.handle_answer(me, self.accept(origin, question), self.remembers(origin));
            }
            let has_exited = |rank| self.has_exited(rank);
            let may_have_voted = |rank| self.processes.may_have_voted(rank, contest);
            let support = |it: &Vec<Rank>| proposer.support(it, has_exited, may_have_voted);
            let support = electorates.iter().map(support).min().unwrap_or(Support::Short);
            // Those after the first are shrunk jobs. One process that stayed in one may have had the only copy of its state.
            let has_lost_state = |ranks: &Vec<Rank>| {
                !ranks.iter().any(|&it| proposer.counts(it))
                    && ranks.iter().any(|&it| self.processes.has_voted(it, 0, contest))
            };
            if support == Support::Short || electorates.iter().skip(1).any(has_lost_state) {
                return;
            }
            let Some(chosen) = proposer.advance(support) else {
                has_question = true;
                continue;
            };
            if support == Support::Majority {
                return self.announce(chosen);
            }
            // The others may have replaced these ranks, or gone on without them and finished. Only the log can say.
            if !std::mem::replace(&mut candidacy.is_logged, true) {
                self.effects.entries.push_back(LogEntry::Shrunk(chosen));
            }
            return;
        }
    }

    /// How long a member is left to deal with so many `ranks`, before the next one tries.
    pub(super) fn turn_among(&self, ranks: usize, deadline: Duration) -> Duration {
        let usual = TURN.min(deadline / 16);
        let level = usual.max(2 * PHASES * self.effects.round_trip);
        Relays::of(ranks as u32).map_or(usual, |it| (level * it.depth()).min(deadline / 4))
    }

    pub(super) fn contest(&mut self, origin: GroupId) -> Contest {
        let lineage = self.shrinks.lineages.entry(origin).or_default();
        let left_in = lineage.latest.as_ref().and_then(|it| Some(it.ancestors.first()?.since));
        let start = self.groups.fetch(origin, &mut self.effects).and_then(|it| it.latest_start());
        let regrown_in =
            start.map(|it| it.epoch).filter(|&it| left_in.is_some_and(|left| left <= it));
        Contest { origin, generation: lineage.generation() + 1, regrown_in }
    }

    /// Takes another rank's step in an election, and gives the answer, if any, with its origin.
    pub(super) fn answer_step(&mut self, from: Rank, body: &[u8]) -> Option<(GroupId, Step)> {
        let Body { origin, latest, step } = postcard::from_bytes(body).ok()?;
        if self.is_superseded() {
            // It has told the log of its last votes.
            return None;
        }
        self.effects.subgroups_shrink = true;
        let generation = latest.as_ref().map_or(0, |it| it.generation);
        let winner = latest.as_ref().map_or(origin, |it| it.child);
        match latest {
            Some(claim) if !claim.fits(self.config.layout().size()) => return None,
            Some(claim) if self.set_aside(&claim) => return None,
            Some(claim) => self.learn(claim),
            None => {}
        }
        let (stay, joined) = (self.depth_of_stay(origin), self.depth_joined(origin));
        let lineage = self.shrinks.lineages.entry(origin).or_default();
        if generation < lineage.generation() {
            return Some((origin, Step::Learn));
        }
        match step {
            Step::Ask(_, depth) if depth < stay => {}
            Step::Ask(question, depth) => {
                // A rival that only polls may never get further, and is not waited for. Nor is one that others may not answer.
                let is_fellow = |it: &Shrink| it.origin == origin && it.ranks.contains(&from);
                if !matches!(question, Question::Poll)
                    || depth >= joined && self.shrinks.requests.iter().any(is_fellow)
                {
                    lineage.asked_at = Some(self.effects.now);
                }
                let (state, remembers) = (self.accept(origin, question), self.remembers(origin));
                return Some((origin, Step::Answer { state, remembers }));
            }
            Step::Answer { state, remembers } => {
                lineage.acceptor.follow(&state);
                let requests = self.shrinks.requests.iter_mut().filter(|it| it.origin == origin);
                for proposer in requests.filter_map(|it| it.proposer_for(generation + 1)) {
                    proposer.handle_answer(from, state.clone(), remembers);
                }
            }
            // The sender goes by another winner of this generation.
            _ if winner != lineage.winner(origin) => {}
            Step::Enquire(incarnation) => {
                return Some((origin, self.answer_enquiry(origin, from, incarnation)?));
            }
            Step::Reply { vouches, is_in, awaited_in } => {
                if self
                    .shrinks
                    .requests
                    .iter()
                    .any(|it| it.origin == origin && it.ranks.contains(&from))
                {
                    lineage.awaited_in = awaited_in.or(lineage.awaited_in);
                }
                *lineage.replies.entry(from).or_default() |= vouches;
                lineage.has_member |= is_in;
                if is_in && self.has_joined(winner) {
                    self.shrinks.unvouched.remove(&winner);
                }
                self.has_work = true;
            }
            Step::Learn => {}
        }
        None
    }

    pub(super) fn stand_down(&mut self, shrink: &mut Shrink) {
        if shrink.candidacy.take().is_some() {
            self.drop_questions(shrink.origin);
        }
    }

    fn accept(&mut self, origin: GroupId, question: Question<Claim>) -> Acceptor<Claim> {
        if let Question::Accept(_, claim) = &question {
            self.retire_before(claim);
        }
        let lineage = self.shrinks.lineages.entry(origin).or_default();
        lineage.acceptor.handle(question);
        let state = lineage.acceptor.clone();
        if let Some(claim) = state.accepted() {
            let epoch = claim.ancestors.first().map_or(0, |it| it.since);
            self.shrinks.votes.add(origin, claim.generation, epoch);
            self.shrinks.reviewed_with = None;
            self.review_doubles();
        }
        state
    }

    /// Tells the winners. The others read it in the log, or are told when they ask.
    fn announce(&mut self, claim: Claim) {
        let epoch = self.groups.get(claim.child).map_or(0, |it| it.epoch());
        self.learn(claim.clone());
        // As one of the winners' own messages, it is given up with their epoch.
        self.tell_winners(claim.origin, (claim.child, epoch), claim.runs.ranks().collect());
    }

    /// Takes a chosen claim that the log may lack, and a replacement will need. Of thousands of winners
    /// only a few write it at once, and the rest if it is still missing when a replacement comes.
    fn learn(&mut self, claim: Claim) {
        if !self.read_claim(claim.clone()) {
            return;
        }
        let (size, me) = (claim.runs.ranks().count(), self.config.rank);
        let stride = if Relays::are_needed(size as u32) { size / WRITERS } else { 1 };
        let place = claim.runs.ranks().position(|it| it == me);
        match place.is_none_or(|it| it % stride == 0) {
            true => self.effects.entries.push_back(LogEntry::Shrunk(claim)),
            false => self.unconfirmed.hold(&LogEntry::Shrunk(claim)),
        }
    }
}

impl Shrink {
    fn proposer_for(&mut self, generation: u32) -> Option<&mut Proposer<Claim>> {
        self.candidacy.as_mut().filter(|_| self.generation == generation)?.proposer.as_mut()
    }
}
