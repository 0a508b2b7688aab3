//! How the parts of a communicator send messages to its members.

use bytes::Bytes;
use graywire_datapath::{Context, Outgoing};
use graywire_plan::Member;

use super::membership::Membership;
use crate::effects::Effects;
use crate::entry::LogRecord;
use crate::message::MessageKind;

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
        let message = self.message(to, kind, body);
        self.effects.output.messages.push_back(message);
    }

    /// A message that is ready to be sent, by this thread or by a worker.
    pub fn message(&self, to: Member, kind: MessageKind, body: Bytes) -> Outgoing {
        kind.message(self.membership.rank_of(to), (self.membership.id, self.epoch), body)
    }

    /// The same epoch, as the data path sees it.
    pub fn for_data(&mut self) -> Context<'_> {
        let Self { membership, epoch, .. } = *self;
        let Effects { now, output, .. } = self.effects;
        Context { now: *now, group: membership.id, epoch, members: membership, output }
    }
}
