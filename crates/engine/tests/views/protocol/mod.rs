//! Membership as one sequence of numbered views, as in Viewstamped Replication (Oki and Liskov, 1988).
//!
//! The deciders of each view choose the next, by the engine's own election, and nothing goes back. A change is asked
//! for by a present member of its communicator, which makes no more calls there until it has a
//! later view. Every call needs every member, so an epoch has ended before the next is chosen.
//!
//! Each message bears its sender's view, and whichever side is behind takes the other's. A chosen
//! view is a fact, so it may also come from a store that has forgotten or gone back.
//!
//! Nothing here does I/O or knows the time. Messages may be lost, late or repeated.

mod spread;
pub mod view;

use std::collections::BTreeMap;
use std::sync::Arc;

use graywire_engine::views::election::{self, Acceptor, Ballot, Proposer, Support};
use graywire_wire::Rank;

use self::spread::{Share, Spread};
use self::view::{Change, Group, Place, Process, View, ViewId};

type Vote = election::Vote<Arc<View>>;
/// A ballot, with the view that its proposer wants.
type Proposal = (Proposer<Process, Arc<View>>, Arc<View>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Message {
    pub from: Process,
    pub to: Process,
    pub view: Arc<View>,
    pub body: Body,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Body {
    Ask(Change),
    Prepare(Ballot),
    Promise(Ballot, Option<Vote>),
    Accept(Vote),
    Accepted(Ballot),
    /// The sender has promised a ballot of this round.
    Refused(u32),
    /// The addressee is the first of this share of the changed members, and is to tell the rest.
    Share(Share),
    /// The sender has taken on the share that begins at this place.
    Receipt(u32),
    /// Only the view.
    News,
}

/// One process's part. The arbiter is one too, which is never a member.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Node {
    me: Process,
    view: Option<Arc<View>>,
    term: Term,
    last_vote: ViewId,
    /// The processes that have ended, each with the last view in which it may have voted.
    exits: BTreeMap<Process, ViewId>,
    outbox: Vec<Message>,
}

/// What lasts only as long as one view.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Term {
    /// Each with how many times it has been sent.
    asks: BTreeMap<Group, (Change, usize)>,
    acceptor: Acceptor<Arc<View>>,
    proposer: Option<Proposal>,
    /// The highest round that it has heard of.
    round: u32,
    spread: Spread,
}

impl Node {
    pub fn new(me: Process) -> Self {
        let (view, term, last_vote, exits, outbox) = Default::default();
        Self { me, view, term, last_vote, exits, outbox }
    }

    pub fn view(&self) -> Option<&Arc<View>> {
        self.view.as_ref()
    }

    /// Its place in the communicator that was made with these ranks, if it is a member.
    pub fn place(&self, group: Group, origin: &[Rank]) -> Option<Place> {
        self.view.as_ref()?.place(group, origin, self.me)
    }

    /// While it is, it must vote for no call of that communicator.
    pub fn is_asking(&self, group: Group) -> bool {
        self.term.asks.contains_key(&group)
    }

    /// The last view in which it has voted. Before a driver passes on any output, it must see to it
    /// that whoever sees this process exit is given this, or else told that it is unknown.
    pub fn last_vote(&self) -> ViewId {
        self.last_vote
    }

    /// Asks for a change until there is a later view, which may or may not have it. Only a member
    /// that stays may ask, and it says whether this process is one.
    pub fn ask(&mut self, change: Change) -> bool {
        let (group, stays) = (change.group, change.members.contains(&self.me));
        let is_sound = self.view.as_ref().is_some_and(|it| it.next(&change).is_some());
        let may_ask = stays && is_sound && self.place(group, &change.origin).is_some();
        if may_ask {
            self.term.asks.insert(group, (change, 0));
            self.send_ask(group);
        }
        may_ask
    }

    /// Sends again what has not been answered. A driver lengthens the time between ticks.
    pub fn handle_tick(&mut self) {
        for group in Vec::from_iter(self.term.asks.keys().copied()) {
            self.send_ask(group);
        }
        let shares = self.term.spread.handle_tick();
        self.send_shares(shares);
    }

    /// Learns for certain that a process has ended, with its [last vote](Self::last_vote) if known.
    pub fn handle_exit(&mut self, process: Process, last_vote: Option<ViewId>) {
        let last_vote = last_vote.unwrap_or(ViewId { start: u32::MAX, number: u32::MAX });
        let known = self.exits.entry(process).or_insert(last_vote);
        *known = last_vote.min(*known);
    }

    /// Takes a view that has been chosen, from anywhere. A new process waits for one that names it.
    pub fn handle_view(&mut self, view: &Arc<View>) {
        let is_news = match &self.view {
            Some(own) => own.id < view.id,
            None => view.seated_in(self.me).is_some() || view.electors().any(|it| it == self.me),
        };
        if is_news {
            (self.view, self.term) = (Some(view.clone()), Term::default());
        }
    }

    pub fn handle_message(&mut self, Message { from, to, view, body }: Message) {
        if to != self.me {
            return;
        }
        self.handle_view(&view);
        if self.view.as_ref().is_none_or(|own| own.id != view.id) {
            return self.send(from, Body::News);
        }
        let Term { acceptor, proposer, round, spread, .. } = &mut self.term;
        match body {
            Body::Ask(change) => self.propose(&view, &change),
            Body::Prepare(ballot) if acceptor.prepare(ballot) => {
                let accepted = acceptor.accepted.clone();
                self.send(from, Body::Promise(ballot, accepted));
            }
            Body::Accept(vote) if acceptor.accept(vote.clone()) => {
                self.last_vote = view.id;
                self.send(from, Body::Accepted(vote.0));
            }
            Body::Prepare(_) | Body::Accept(_) => {
                let round = acceptor.promised.round;
                self.send(from, Body::Refused(round));
            }
            Body::Promise(ballot, accepted) => {
                proposer
                    .iter_mut()
                    .for_each(|it| it.0.handle_promise(from, ballot, accepted.clone()));
                self.advance(&view);
            }
            Body::Accepted(ballot) => {
                proposer.iter_mut().for_each(|it| it.0.handle_acceptance(from, ballot));
                self.advance(&view);
            }
            Body::Refused(higher) => *round = higher.max(*round),
            Body::Share((first, end)) => {
                let shares = spread.take((first.saturating_add(1), end));
                self.send(from, Body::Receipt(first));
                self.send_shares(shares);
            }
            Body::Receipt(place) => spread.handle_receipt(place),
            Body::News => {}
        }
    }

    pub fn poll_messages(&mut self) -> Vec<Message> {
        std::mem::take(&mut self.outbox)
    }

    /// One decider is asked at a time, in turn, beginning with this process if it is one.
    fn send_ask(&mut self, group: Group) {
        let (Some(view), Some((change, tries))) = (&self.view, self.term.asks.get_mut(&group))
        else {
            return;
        };
        let deciders = view.deciders();
        let first = deciders.iter().position(|&it| it == self.me).unwrap_or(0);
        let (to, body) = (deciders[(first + *tries) % deciders.len()], Body::Ask(change.clone()));
        *tries += 1;
        self.send(to, body);
    }

    fn propose(&mut self, view: &View, change: &Change) {
        let is_decider = view.deciders().contains(&self.me);
        let Some(next) = view.next(change).filter(|_| is_decider) else { return };
        let round = self.term.round.max(self.term.acceptor.promised.round).saturating_add(1);
        let may_run = |it| view.deciders().contains(&it) && !self.exits.contains_key(&it);
        let is_last_resort = !view.is_quorum(may_run);
        let ballot = Ballot { is_last_resort, round, proposer: self.me.id };
        (self.term.round, self.term.proposer) = (round, Some((Proposer::new(ballot), next.into())));
        self.send_to_electors(view, &Body::Prepare(ballot));
    }

    fn advance(&mut self, view: &View) {
        let Some((proposer, wanted)) = &mut self.term.proposer else { return };
        let is_gone = |it| !view.deciders().contains(&it) || self.exits.contains_key(&it);
        let may_have_voted = |it| self.exits.get(&it).is_none_or(|&last| last >= view.id);
        let support = proposer.support(&Vec::from_iter(view.electors()), is_gone, may_have_voted);
        match proposer.proposed().cloned() {
            _ if support < Support::Survivors => {}
            None => {
                let vote = proposer.propose(wanted.clone());
                self.send_to_electors(view, &Body::Accept(vote));
            }
            Some(next) => {
                self.handle_view(&next);
                next.deciders().iter().for_each(|&it| self.send(it, Body::News));
                let shares = self.term.spread.take((0, next.changed_members().len() as u32));
                self.send_shares(shares);
            }
        }
    }

    /// This process comes last, since its own answer may end the view.
    fn send_to_electors(&mut self, view: &View, body: &Body) {
        let me = self.me;
        view.electors()
            .filter(|&it| it != me)
            .chain([me])
            .for_each(|it| self.send(it, body.clone()));
    }

    fn send_shares(&mut self, shares: Vec<Share>) {
        let Some(view) = self.view.as_ref().filter(|_| !shares.is_empty()) else { return };
        let members = view.changed_members();
        for share in shares {
            members
                .get(share.0 as usize)
                .into_iter()
                .for_each(|&it| self.send(it, Body::Share(share)));
        }
    }

    fn send(&mut self, to: Process, body: Body) {
        let Some(view) = self.view.clone() else { return };
        let message = Message { from: self.me, to, view, body };
        match to == self.me {
            true => self.handle_message(message),
            false => self.outbox.push(message),
        }
    }
}
