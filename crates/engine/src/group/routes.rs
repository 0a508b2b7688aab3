//! Whom a member tells and asks when it goes [round the store](super::bypass).
//!
//! In a small communicator all talk to the deciders. In a large one, evidence is merged on its way up
//! the [relays](crate::relays), and closes and exits are flooded down them, so that no member hears
//! from or speaks to more than about 64 others.

use std::time::Duration;

use bytes::Bytes;
use graywire_multipath::Class;
use graywire_plan::Member;

use super::Group;
use super::timing::CROWD;
use crate::effects::Effects;
use crate::entry::{LogEntry, LogRecord};
use crate::message::{MessageKind, Purpose};
use crate::relays::Relays;

/// A member asks the deciders itself if so many sets of relays in a row are known to be gone.
const MOST_ATTEMPTS: u32 = 8;
/// The round trips that the deciders take to settle a call and to agree on its close.
const DECIDING_ROUND_TRIPS: u32 = 3;

impl Group {
    /// Has an entry reach every member that is not known to be gone.
    pub fn tell_all(&self, entry: &LogEntry, effects: &mut Effects) {
        let Some(relays) = self.relays() else {
            let members = (0..self.membership.size()).filter(|&it| self.may_run(it));
            return self.tell(members, Purpose::Tell, entry, effects);
        };
        let top = relays.top().filter(|&it| self.may_run(it) && !self.has_seat(it));
        self.tell(self.deciders().chain(top), Purpose::Tell, entry, effects);
    }

    /// Passes on an entry that is for all. The members of its own server get it too, so that a
    /// server has it if any one of them does.
    pub fn relay(&self, entry: &LogEntry, effects: &mut Effects) {
        let Some(relays) = self.relays() else { return };
        let (layout, me) = (&self.membership.layout, self.membership.me);
        let remote = relays.children(me).filter(|&it| !self.membership.is_local(it));
        let members = remote.chain(layout.members_of(layout.server_of(me)).iter().copied());
        self.tell(members.filter(|&it| self.may_run(it)), Purpose::Tell, entry, effects);
    }

    /// Whether its members are so many that what all send to one has to be paced.
    pub fn is_crowd(&self) -> bool {
        self.membership.size() > CROWD
    }

    /// The class of a message that one member may send to all, or all to one.
    pub fn class_for_all(&self) -> fn(u64) -> Class {
        if self.is_crowd() { Class::Crowded } else { Class::Urgent }
    }

    /// How long word of a failure takes up the relays, among the deciders and down again, with as
    /// much to spare. The usual margin is enough for a communicator that has none.
    pub(super) fn relaying_time(&self, round_trip: Duration) -> Duration {
        let round_trips = self.relays().map_or(0, |it| it.depth() + DECIDING_ROUND_TRIPS);
        2 * round_trips * round_trip
    }

    /// Sends what this member knows toward the deciders, and asks for what is known there.
    pub(super) fn ask_upward(&self, record: LogRecord, effects: &mut Effects) {
        self.send_upward(Purpose::Ask, &self.membership.entry(self.epoch.number, record), effects);
    }

    /// Sends an entry one step toward the deciders.
    pub(super) fn send_upward(&self, purpose: Purpose, entry: &LogEntry, effects: &mut Effects) {
        let members = self.parents().unwrap_or_else(|| self.deciders().collect());
        self.tell(members, purpose, entry, effects);
    }

    /// The relays that it asks, unless it asks the deciders.
    pub(super) fn parents(&self) -> Option<Vec<Member>> {
        let first = self.epoch.bypass.unanswered_questions;
        let relays = self.relays().filter(|_| !self.is_decider())?;
        let sets =
            (first..first + MOST_ATTEMPTS).map_while(|it| relays.parents(self.membership.me, it));
        sets.map(|set| self.running(set)).find(|it| !it.is_empty())
    }

    /// The relays that `member` asks first, and which keep its excuse. `None` if those are the deciders.
    pub(super) fn first_parents_of(&self, member: Member) -> Option<Vec<Member>> {
        Some(self.running(self.relays()?.parents(member, 0)?))
    }

    fn running(&self, members: impl Iterator<Item = Member>) -> Vec<Member> {
        members.filter(|&it| self.may_run(it)).collect()
    }

    /// Whether `member` is one that it asks.
    pub(super) fn is_above(&self, member: Member) -> bool {
        self.deciders().chain(self.parents().into_iter().flatten()).any(|it| it == member)
    }

    pub(super) fn tell_deciders(&self, purpose: Purpose, record: LogRecord, effects: &mut Effects) {
        let entry = self.membership.entry(self.epoch.number, record);
        self.tell(self.deciders(), purpose, &entry, effects);
    }

    pub(super) fn tell(
        &self,
        members: impl IntoIterator<Item = Member>,
        purpose: Purpose,
        entry: &LogEntry,
        effects: &mut Effects,
    ) {
        let body = Bytes::from(entry.seal(&self.resources.key).value);
        let hurry = self.timetable().and_then(|it| it.tell(effects.now));
        for to in members.into_iter().filter(|&it| it != self.membership.me) {
            self.context(effects).send(to, MessageKind::Entry(purpose, hurry), body.clone());
        }
    }

    /// Those that are not known to be gone.
    pub(super) fn deciders(&self) -> impl Iterator<Item = Member> {
        self.participant.tree().deciders().filter(|&member| self.may_run(member))
    }

    fn has_seat(&self, member: Member) -> bool {
        self.participant.tree().deciders().any(|it| it == member)
    }

    fn may_run(&self, member: Member) -> bool {
        !self.participant.ledger().is_gone(member)
    }

    fn relays(&self) -> Option<Relays> {
        Relays::of(self.membership.size())
    }
}
