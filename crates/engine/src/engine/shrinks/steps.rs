//! How the steps of an [election](super::election) travel: straight to each of a few ranks, and by
//! a [canvass](crate::canvass) to many.

use bytes::Bytes;
use graywire_multipath::Class;
use graywire_wire::Rank;

use super::election::{Body, Step};
use crate::canvass::{Audience, Output, Stream, Word};
use crate::entry::encode;
use crate::message::{Message, MessageKind};
use crate::{Engine, GroupId};

impl Engine {
    /// Takes a step that has come by itself, or a part of a canvass.
    pub(in crate::engine) fn handle_election(&mut self, message: &Message) {
        let &Message { from, group, epoch, kind, ref body, .. } = message;
        if kind == MessageKind::Canvass {
            self.canvasses.handle((group, epoch), from, body);
            self.follow_canvasses();
        } else if let Some((origin, step)) = self.answer_step(from, body) {
            self.send_step(origin, (stream_of(origin), 0), [from], step);
        }
    }

    /// Asks `all` that have not exited, through the `members` if those are many.
    pub(super) fn ask_all(
        &mut self,
        origin: GroupId,
        members: &[Rank],
        all: Vec<Rank>,
        step: Step,
    ) {
        let stream = (stream_of(origin), 0);
        let all = Vec::from_iter(all.into_iter().filter(|&it| !self.has_exited(it)));
        match Audience::new(members, all.iter().copied()) {
            Some(audience) => self.canvasses.begin(stream, audience, self.body(origin, step), true),
            None => self.send_step(origin, stream, all, step),
        }
    }

    /// Tells the `winners` of the latest claim.
    pub(super) fn tell_winners(&mut self, origin: GroupId, stream: Stream, winners: Vec<Rank>) {
        match Audience::new(&winners, []) {
            Some(it) => self.canvasses.begin(stream, it, self.body(origin, Step::Learn), false),
            None => self.send_step(origin, stream, winners, Step::Learn),
        }
    }

    /// Stops sending to ranks that may never answer.
    pub(super) fn drop_questions(&mut self, origin: GroupId) {
        self.links.cancel(stream_of(origin), 1, &mut self.effects);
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
                    // Only the end of a request drops a question that is never answered.
                    let mut requests = self.shrinks.requests.iter();
                    if !self.has_exited(to)
                        && (!may_be_lost || requests.any(|it| stream_of(it.origin) == stream.0))
                    {
                        self.post(stream, to, MessageKind::Canvass, note, Class::Urgent);
                    }
                }
                Output::Question(stream, id, word) => {
                    if let Some((origin, step)) = self.answer_word(&word) {
                        self.canvasses.answer(stream, id, self.body(origin, step));
                    }
                }
                Output::Word(word) => _ = self.answer_word(&word),
            }
        }
    }

    /// A process that is known to have ended is no more heard through relays than it is directly.
    fn answer_word(&mut self, word: &Word) -> Option<(GroupId, Step)> {
        let latest = self.processes.stage_of(word.rank).incarnation;
        let has_ended =
            word.incarnation < latest || word.incarnation == latest && self.has_exited(word.rank);
        if has_ended { None } else { self.answer_step(word.rank, &word.body) }
    }

    fn send_step(
        &mut self,
        origin: GroupId,
        stream: Stream,
        ranks: impl IntoIterator<Item = Rank>,
        step: Step,
    ) {
        let body = Bytes::from(self.body(origin, step));
        let class =
            self.groups.get(origin).map_or(Class::Urgent as fn(_) -> _, |it| it.class_for_all());
        for to in ranks {
            self.post(stream, to, MessageKind::Election, body.clone(), class);
        }
    }

    fn body(&self, origin: GroupId, step: Step) -> Vec<u8> {
        let latest = self.shrinks.lineages.get(&origin).and_then(|it| it.latest.clone());
        encode(&Body { origin, latest, step })
    }

    fn post(
        &mut self,
        (group, epoch): Stream,
        to: Rank,
        kind: MessageKind,
        body: Bytes,
        chosen_class: fn(u64) -> Class,
    ) {
        let from = self.config.rank;
        let message =
            Message { from, incarnation: None, to, group, epoch, kind, body, chosen_class };
        self.effects.messages.extend((to != from).then_some(message));
    }
}

/// No communicator has it, as theirs are odd or 0.
fn stream_of(origin: GroupId) -> GroupId {
    GroupId((origin.0 & !1) | 2)
}
