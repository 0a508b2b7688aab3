//! How the parts of a communicator send messages to its members.

use bytes::Bytes;
use graywire_multipath::Class;
use graywire_plan::Member;

use super::membership::Membership;
use crate::effects::Effects;
use crate::entry::LogRecord;
use crate::message::{Message, MessageKind};

/// Writes one epoch's messages.
pub(crate) struct SendContext<'a> {
    pub membership: &'a Membership,
    pub epoch: u32,
    pub effects: &'a mut Effects,
}

impl SendContext<'_> {
    pub fn append(&mut self, log_record: LogRecord) {
        self.effects.entries.push_back(self.membership.entry(self.epoch, log_record));
    }

    /// The same, for messages of another epoch.
    pub fn in_epoch(&mut self, epoch: u32) -> SendContext<'_> {
        SendContext { membership: self.membership, epoch, effects: self.effects }
    }

    pub fn say(&mut self, to: Member, kind: MessageKind) {
        self.send(to, kind, Bytes::new());
    }

    pub fn send(&mut self, to: Member, kind: MessageKind, body: Bytes) {
        self.send_as(to, kind, body, Class::Bulk);
    }

    /// As [`send`](Self::send), with [`Message::chosen_class`] given.
    pub fn send_as(
        &mut self,
        to: Member,
        kind: MessageKind,
        body: Bytes,
        chosen_class: fn(u64) -> Class,
    ) {
        let Self { membership, epoch, .. } = *self;
        let (from, to) = (membership.rank_of(membership.me), membership.rank_of(to));
        self.effects.messages.push_back(Message {
            from,
            incarnation: None,
            to,
            group: membership.id,
            epoch,
            kind,
            body,
            chosen_class,
        });
    }
}
