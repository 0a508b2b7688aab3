//! What processes tell each other of views, and how that travels: straight to each of a few ranks,
//! and by a [canvass](crate::canvass) to many.
//!
//! Each step bears its sender's view, and whichever side is behind takes the other's.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use graywire_wire::Rank;
use serde::{Deserialize, Serialize};

use super::{Told, Views};
use crate::canvass::{Audience, Output, Stream, Word};
use crate::entry::encode;
use crate::message::{Message, MessageKind};
use crate::views::election::{Ballot, Vote};
use crate::views::{Change, View};
use crate::{Engine, GroupId};

/// No communicator has these streams, as theirs are odd or 0.
pub(super) const BALLOTS: Stream = (GroupId(4), 0);
pub(super) const STANDOFFS: Stream = (GroupId(12), 0);
pub(super) const REPLIES: Stream = (GroupId(8), 0);

pub(super) fn questions_of(origin: GroupId) -> Stream {
    (GroupId((origin.0 & !1) | 2), 0)
}

#[derive(Serialize, Deserialize)]
pub(super) enum Step {
    /// With how long the sender waits before it asks again.
    Ask(Change, Duration),
    Prepare(Ballot),
    Promise(Ballot, Option<Vote<Arc<View>>>),
    Accept(Vote<Arc<View>>),
    Accepted(Ballot),
    /// The sender has promised this ballot.
    Refused(Ballot),
    /// Only the view.
    News,
    Enquire(GroupId),
    /// The sender's last join among this origin's communicators, and the one that it waits for.
    Reply {
        origin: GroupId,
        told: Option<Told>,
        joining: Option<GroupId>,
    },
    /// The question of a [standoff](super::standoffs), and the answer that ends it.
    WaitsInSubgroup,
    WaitsInJob,
}

impl Step {
    fn fits(&self, ranks: u32) -> bool {
        match self {
            Self::Ask(change, _) => change.fits(ranks),
            Self::Promise(_, Some(vote)) | Self::Accept(vote) => vote.1.fits(ranks),
            _ => true,
        }
    }
}

impl Views {
    fn body(&self, step: &Step) -> Vec<u8> {
        encode(&(&self.view, step))
    }
}

impl Engine {
    /// Takes a step that has come by itself, or a part of a canvass.
    pub(in crate::engine) fn handle_election(&mut self, message: &Message) {
        let &Message { from, group, epoch, kind, ref body, .. } = message;
        if kind == MessageKind::Canvass {
            self.canvasses.handle((group, epoch), from, body);
            self.follow_canvasses();
        } else if let Some(step) = self.answer_step(from, body) {
            self.send_step(REPLIES, [from], step);
        }
    }

    /// Asks the `others`, through the `members` if those are many.
    pub(super) fn ask_all(
        &mut self,
        origin: GroupId,
        members: &[Rank],
        others: Vec<Rank>,
        step: Step,
    ) {
        match Audience::new(members, others.iter().copied()) {
            Some(it) => {
                self.canvasses.begin(questions_of(origin), it, self.views.body(&step), true)
            }
            None => self.send_step(questions_of(origin), others, step),
        }
    }

    pub(super) fn announce(&mut self, stream: Stream, members: Vec<Rank>, step: Step) {
        match Audience::new(&members, []) {
            Some(it) => self.canvasses.begin(stream, it, self.views.body(&step), false),
            None => self.send_step(stream, members, step),
        }
        self.follow_canvasses();
    }

    /// This process, if it is among the `ranks`, takes its own step at once.
    pub(super) fn send_step(
        &mut self,
        stream: Stream,
        ranks: impl IntoIterator<Item = Rank>,
        step: Step,
    ) {
        let (me, body) = (self.config.rank, Bytes::from(self.views.body(&step)));
        let mut is_for_me = false;
        for to in ranks {
            is_for_me |= to == me;
            self.post(stream, to, MessageKind::Election, body.clone());
        }
        if is_for_me && let Some(answer) = self.vote(me, step) {
            self.vote(me, answer);
        }
    }

    /// Stops sending to ranks that may never answer.
    pub(super) fn cancel(&mut self, (group, epoch): Stream) {
        self.effects.cancel(&mut self.links, group, epoch + 1);
    }

    pub(super) fn advance_canvasses(&mut self) {
        let exited = self.links.multipath.health().exited();
        self.canvasses
            .advance(self.effects.now, self.effects.round_trip, |it| exited.contains(&it));
        self.follow_canvasses();
    }

    fn follow_canvasses(&mut self) {
        while let Some(output) = self.canvasses.poll() {
            match output {
                Output::Send { stream, to, note, may_be_lost } => {
                    // Only the end of a petition drops a question that is never answered.
                    let mut origins = self.views.replies.keys();
                    if !may_be_lost || origins.any(|&it| questions_of(it) == stream) {
                        self.post(stream, to, MessageKind::Canvass, note);
                    }
                }
                Output::Question(stream, id, word) => {
                    if let Some(step) = self.answer_word(&word) {
                        self.canvasses.answer(stream, id, self.views.body(&step));
                    }
                }
                Output::Word(word) => _ = self.answer_word(&word),
            }
        }
    }

    /// A process that is known to have ended is no more heard through relays than it is directly.
    fn answer_word(&mut self, word: &Word) -> Option<Step> {
        let latest = self.processes.stage_of(word.rank).incarnation;
        let has_ended =
            word.incarnation < latest || word.incarnation == latest && self.has_exited(word.rank);
        if has_ended { None } else { self.answer_step(word.rank, &word.body) }
    }

    fn answer_step(&mut self, from: Rank, body: &[u8]) -> Option<Step> {
        let (view, step): (Arc<View>, Step) = postcard::from_bytes(body).ok()?;
        // A process that has been replaced has told the log of its last votes.
        if self.is_superseded() || !view.fits(self.job.size()) || !step.fits(self.job.size()) {
            return None;
        }
        self.learn(&view);
        // Two new starts may have come to one number. Neither's votes or welcomes hold for the other.
        if view.id == self.views.view.id && view != self.views.view {
            return None;
        }
        match step {
            Step::Enquire(origin) => Some(self.reply(origin)),
            Step::Reply { origin, told, joining } => {
                let latest = told.max(self.views.welcomes.get(&origin).copied());
                self.views.welcomes.extend(latest.map(|it| (origin, it)));
                let replies = self.views.replies.get_mut(&origin)?;
                replies.from.insert(from);
                replies.joining = joining.map(|it| (it, told)).or(replies.joining);
                None
            }
            Step::WaitsInSubgroup => self.waits_in_job().then_some(Step::WaitsInJob),
            Step::WaitsInJob => {
                self.views.standoff.as_mut()?.in_job.insert(from);
                None
            }
            _ if view.id == self.views.view.id => self.vote(from, step),
            Step::Ask(..) | Step::Prepare(_) | Step::Accept(_) => Some(Step::News),
            _ => None,
        }
    }

    fn post(&mut self, (group, epoch): Stream, to: Rank, kind: MessageKind, body: Bytes) {
        if to == self.config.rank || self.has_exited(to) {
            return;
        }
        let mut message = kind.message(to, (group, epoch), body);
        if let (MessageKind::Election, Some(it)) = (kind, self.groups.get(group)) {
            message.class = it.class_for_all()(group.0);
        }
        self.effects.output.messages.push_back(message);
    }
}
