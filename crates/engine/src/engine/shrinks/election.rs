//! Chooses each generation's claim, by [Paxos](crate::outcome::paxos) among the ranks of the job as it is.
//!
//! Every such rank is an acceptor, whatever its caller is doing. The members of a shrink propose in turn, so that as a
//! rule only the first does. The log carries only claims that have been chosen, so it may forget them.
//! A majority does not wait for it.

use std::collections::BTreeSet;
use std::time::Duration;

use graywire_multipath::Class;
use graywire_wire::{Rank, Time};
use serde::{Deserialize, Serialize};

use super::Shrink;
use crate::entry::{Claim, LogEntry, encode};
use crate::message::{Message, MessageKind};
use crate::outcome::paxos::{Acceptor, Proposer, Question, Support};
use crate::votes::Contest;
use crate::{Engine, GroupId};

/// How long a member gives each before it to propose, unless the deadline is short.
pub(super) const TURN: Duration = Duration::from_millis(100);

/// A member's part in getting its shrink chosen.
pub(super) struct Candidacy {
    since: Time,
    proposer: Option<Proposer<Claim>>,
    /// Whether the log has been given a claim that had no majority.
    is_logged: bool,
    pub wake: Time,
}

#[derive(Serialize, Deserialize)]
struct Body {
    origin: GroupId,
    /// The latest that the sender knows to have been chosen. The step is about the next.
    latest: Option<Claim>,
    step: Step,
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
        let candidacy = shrink.candidacy.get_or_insert(new);
        let lineage = self.shrinks.lineages.entry(origin).or_default();
        let place = shrink.ranks.iter().position(|&it| it == me).unwrap_or(0) as u32;
        let (since, turn) = (candidacy.since, TURN.min(shrink.deadline / 16));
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
                for &to in BTreeSet::from_iter(electorates.iter().flatten()) {
                    if to != me && !self.has_exited(to) {
                        self.send_step(origin, to, Step::Ask(question.clone(), depth));
                    }
                }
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

    pub(super) fn contest(&mut self, origin: GroupId) -> Contest {
        let lineage = self.shrinks.lineages.entry(origin).or_default();
        let left_in = lineage.latest.as_ref().and_then(|it| Some(it.ancestors.first()?.since));
        let start = self.groups.fetch(origin, &mut self.effects).and_then(|it| it.latest_start());
        let regrown_in =
            start.map(|it| it.epoch).filter(|&it| left_in.is_some_and(|left| left <= it));
        Contest { origin, generation: lineage.generation() + 1, regrown_in }
    }

    /// Takes another rank's step in an election.
    pub(in crate::engine) fn handle_election(&mut self, from: Rank, body: &[u8]) {
        let Ok(Body { origin, latest, step }) = postcard::from_bytes(body) else { return };
        if self.is_superseded() {
            // It has told the log of its last votes.
            return;
        }
        self.effects.subgroups_shrink = true;
        let generation = latest.as_ref().map_or(0, |it| it.generation);
        let winner = latest.as_ref().map_or(origin, |it| it.child);
        match latest {
            Some(claim) if !claim.fits(self.config.layout().size()) => return,
            Some(claim) if self.set_aside(&claim) => return,
            Some(claim) if matches!(step, Step::Learn) => self.pass_on(claim),
            Some(claim) => _ = self.learn(claim),
            None => {}
        }
        let (stay, joined) = (self.depth_of_stay(origin), self.depth_joined(origin));
        let lineage = self.shrinks.lineages.entry(origin).or_default();
        if generation < lineage.generation() {
            return self.send_step(origin, from, Step::Learn);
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
                self.send_step(origin, from, Step::Answer { state, remembers });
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
            Step::Enquire(incarnation) => self.handle_enquiry(origin, from, incarnation),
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
    }

    pub(super) fn stand_down(&mut self, shrink: &mut Shrink) {
        if shrink.candidacy.take().is_some() {
            self.drop_questions(shrink.origin);
        }
    }

    /// Stops sending to ranks that may never answer.
    pub(super) fn drop_questions(&mut self, origin: GroupId) {
        self.links.cancel(stream_of(origin), 1, &mut self.effects);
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
        self.tell_winners(&claim, epoch, claim.runs.ranks());
    }

    /// Takes a claim that has been announced. A crowded message is slow to go round a cut, so in a crowd each winner
    /// tells two others far from it, one on each side.
    fn pass_on(&mut self, claim: Claim) {
        let epoch = self.groups.get(claim.child).map_or(0, |it| it.epoch());
        let is_crowd = self.groups.get(claim.origin).is_some_and(|it| it.is_crowd());
        if self.learn(claim.clone()) && is_crowd {
            let ranks = Vec::from_iter(claim.runs.ranks());
            let Some(me) = ranks.iter().position(|&it| it == self.config.rank) else { return };
            let (size, stride) = (ranks.len(), ranks.len() / 3 + 1);
            let others = [me + stride, me + size - stride].map(|it| ranks[it % size]);
            self.tell_winners(&claim, epoch, others.into_iter());
        }
    }

    fn tell_winners(&mut self, claim: &Claim, epoch: u32, ranks: impl Iterator<Item = Rank>) {
        let me = self.config.rank;
        for to in ranks.filter(|&it| it != me) {
            // As one of the winners' own messages, it is given up with their epoch.
            let message = self.step(claim.origin, to, Step::Learn);
            self.effects.messages.push_back(Message { group: claim.child, epoch, ..message });
        }
    }

    /// Takes a chosen claim that the log may lack, and a replacement will need. Says whether it was news.
    fn learn(&mut self, claim: Claim) -> bool {
        let is_news = self.read_claim(claim.clone());
        if is_news {
            self.effects.entries.push_back(LogEntry::Shrunk(claim));
        }
        is_news
    }

    pub(super) fn send_step(&mut self, origin: GroupId, to: Rank, step: Step) {
        let message = self.step(origin, to, step);
        self.effects.messages.push_back(message);
    }

    fn step(&self, origin: GroupId, to: Rank, step: Step) -> Message {
        let latest = self.shrinks.lineages.get(&origin).and_then(|it| it.latest.clone());
        Message {
            from: self.config.rank,
            incarnation: None,
            to,
            group: stream_of(origin),
            epoch: 0,
            kind: MessageKind::Election,
            body: encode(&Body { origin, latest, step }).into(),
            chosen_class: self.groups.get(origin).map_or(Class::Urgent, |it| it.class_for_all()),
        }
    }
}

impl Shrink {
    fn proposer_for(&mut self, generation: u32) -> Option<&mut Proposer<Claim>> {
        self.candidacy.as_mut().filter(|_| self.generation == generation)?.proposer.as_mut()
    }
}

/// No communicator has it, as theirs are odd or 0.
fn stream_of(origin: GroupId) -> GroupId {
    GroupId((origin.0 & !1) | 2)
}
