//! A decider's part in choosing the next view, whatever its caller is doing.
//!
//! A majority's choice needs no store. Fewer deciders may have been replaced unknown to them, so
//! their choice takes effect only by the log, which would have told them of that first.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use graywire_wire::{Rank, Time};

use super::Views;
use super::steps::{BALLOTS, REPLIES, Step};
use crate::entry::LogEntry;
use crate::views::election::{Acceptor, Ballot, Proposer, Support};
use crate::views::{Change, Process, View};
use crate::{Engine, GroupId};

/// A request stands for so many of the pauses after which its sender asks again.
const PAUSES: u32 = 4;

/// What lasts only as long as one view.
#[derive(Default)]
pub(super) struct Term {
    acceptor: Acceptor<Arc<View>>,
    /// The last decider whose ballot had this one's answer, and when.
    answered: Option<(Rank, Time)>,
    /// The highest round that it has heard of.
    round: u32,
    /// By their origins, each with when it lapses.
    requests: BTreeMap<GroupId, (Change, Time)>,
    /// The ranks that have asked this process for a view, or voted for its own.
    listeners: BTreeSet<Rank>,
    proposer: Option<Proposer<Process, Arc<View>>>,
    /// Whether the log has been given that proposer's view.
    is_logged: bool,
}

impl Term {
    /// Whether a vote of last resort has passed this `view` over. A new start gives up the views
    /// that were lost, so its voters take no part in one that turns up later.
    pub fn has_passed_over(&self, view: &View) -> bool {
        let vote = self.acceptor.accepted.as_ref().filter(|it| it.0.is_last_resort);
        vote.is_some_and(|(_, own)| {
            view.id.start == own.follows.start && view.id <= own.id && *view != **own
        })
    }

    pub fn next_wake(&self) -> Time {
        self.requests.values().map(|it| it.1).min().unwrap_or(Time::NEVER)
    }
}

impl Views {
    /// The present view, and the next if this process has voted for one.
    pub(super) fn possible(&self) -> impl Iterator<Item = &View> {
        [&*self.view].into_iter().chain(self.term.acceptor.accepted.as_ref().map(|it| &*it.1))
    }
}

impl Engine {
    /// Takes a step that is about the present view's successor, and gives the answer, if any.
    pub(super) fn vote(&mut self, from: Rank, step: Step) -> Option<Step> {
        let (now, is_decider) = (self.effects.now, self.as_decider().is_some());
        let sender = self.views.view.deciders.iter().copied().find(|it| it.rank == from);
        let Term { acceptor, answered, round, proposer, listeners, .. } = &mut self.views.term;
        if let Step::Ask(..) | Step::Accepted(_) = step {
            listeners.insert(from);
        }
        match step {
            Step::Ask(change, pause) => self.take_request(change, pause),
            _ if !is_decider => {}
            Step::Prepare(ballot) if acceptor.prepare(ballot) => {
                *answered = Some((from, now));
                return Some(Step::Promise(ballot, acceptor.accepted.clone()));
            }
            Step::Accept(vote) if acceptor.accept(vote.clone()) => {
                *answered = Some((from, now));
                self.views.votes.0 = self.views.view.id;
                self.review_processes();
                return Some(Step::Accepted(vote.0));
            }
            Step::Prepare(_) | Step::Accept(_) => return Some(Step::Refused(acceptor.promised)),
            Step::Promise(ballot, vote) => proposer.as_mut()?.handle_promise(sender?, ballot, vote),
            Step::Accepted(ballot) => proposer.as_mut()?.handle_acceptance(sender?, ballot),
            Step::Refused(higher) => {
                *round = higher.round.max(*round);
                proposer.take_if(|it| it.ballot() < higher);
            }
            Step::News | Step::Enquire(_) | Step::Reply { .. } => {}
            Step::WaitsInSubgroup | Step::WaitsInJob => {}
        }
        None
    }

    pub(super) fn advance_ballot(&mut self) {
        let (now, term) = (self.effects.now, &mut self.views.term);
        if term.requests.extract_if(.., |_, it| it.1 <= now).count() > 0 && term.requests.is_empty()
        {
            term.proposer = None;
            self.cancel(BALLOTS);
        }
        let Some(proposer) = self.views.term.proposer.as_ref().filter(|_| !self.is_superseded())
        else {
            return;
        };
        if proposer.ballot().is_last_resort != self.needs_last_resort() {
            return self.begin_ballot();
        }
        let (view, processes) = (&self.views.view, &self.processes);
        let may_have_voted = |it| processes.may_have_voted(it, view.id);
        let support = proposer.support(&view.deciders, |it| processes.is_gone(it), may_have_voted);
        let mut changes = self.views.term.requests.values().map(|it| &it.0);
        match (support, proposer.proposed().cloned()) {
            (Support::Short, _) => {}
            (Support::Lost, _) => {
                if let Some(change) = changes.find(|it| it.may_start_anew) {
                    self.propose(view.anew(change));
                }
            }
            (_, None) => self.propose(view.next(changes)),
            (_, Some(chosen)) => {
                if !std::mem::replace(&mut self.views.term.is_logged, true) {
                    self.effects.entries.push_back(LogEntry::View(Arc::clone(&chosen)));
                }
                if support == Support::Majority {
                    self.install(&chosen);
                }
            }
        }
    }

    /// Comes with each new view.
    pub(super) fn end_term(&mut self) {
        let listeners = std::mem::take(&mut self.views.term).listeners;
        [BALLOTS, REPLIES].into_iter().for_each(|it| self.cancel(it));
        self.send_step(REPLIES, listeners, Step::News);
    }

    /// The ballot of a decider that is in the change is left alone for as long as the asker waits,
    /// which grows with time. Any other decider may be one that hears no answers.
    fn take_request(&mut self, change: Change, pause: Duration) {
        let (now, term) = (self.effects.now, &mut self.views.term);
        let is_busy = term.answered.is_some_and(|(rank, at)| change.has(rank) && now - at < pause);
        term.requests.insert(change.origin, (change, now + pause.saturating_mul(PAUSES)));
        let promised = term.acceptor.promised;
        let is_proposing = term.proposer.as_ref().is_some_and(|it| it.ballot() >= promised);
        if !is_proposing && !is_busy {
            self.begin_ballot();
        }
    }

    fn begin_ballot(&mut self) {
        let (is_last_resort, term) = (self.needs_last_resort(), &mut self.views.term);
        term.round = term.round.max(term.acceptor.promised.round).saturating_add(1);
        let ballot = Ballot { is_last_resort, round: term.round, proposer: self.config.rank };
        (term.proposer, term.is_logged) = (Some(Proposer::new(ballot)), false);
        self.ask_deciders(Step::Prepare(ballot));
    }

    fn propose(&mut self, wanted: View) {
        if let Some(proposer) = &mut self.views.term.proposer {
            let vote = proposer.propose(Arc::new(wanted));
            self.ask_deciders(Step::Accept(vote));
        }
    }

    fn ask_deciders(&mut self, step: Step) {
        self.cancel(BALLOTS);
        let deciders = self.views.view.deciders.iter().filter(|&&it| !self.processes.is_gone(it));
        self.send_step(BALLOTS, Vec::from_iter(deciders.map(|it| it.rank)), step);
        self.has_work = true;
    }

    /// Whether the deciders that may still run are no quorum.
    fn needs_last_resort(&self) -> bool {
        Support::of(&self.views.view.deciders, |it| !self.processes.is_gone(it)) == Support::Short
    }
}
