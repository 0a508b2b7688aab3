//! Where one thread's data path leaves its output.

use std::collections::VecDeque;

use bytes::Bytes;
use graywire_multipath::Class;
use graywire_plan::Member;
use graywire_wire::Time;

use crate::compressor::Compressor;
use crate::compute::Compute;
use crate::garbage::Garbage;
use crate::members::Members;
use crate::message::{DataKind, Header, Label, Outgoing};
use crate::names::GroupId;

/// What all of one thread's communicators have produced.
#[derive(Default)]
pub struct Output {
    /// Those that the links have yet to take, in order. The engine adds its own.
    pub messages: VecDeque<Outgoing>,
    /// What takes the sums and copies.
    pub compute: Box<dyn Compute>,
    pub(crate) compressor: Compressor,
    /// What is left to free.
    pub garbage: Garbage,
    /// How many messages were duplicates, or of an epoch that had ended.
    pub stale_messages: u64,
    /// Whether a long call has had a piece for the network since the demand was last measured.
    pub(crate) has_fed_long_call: bool,
    /// The bytes of such pieces that the links have yet to be told of.
    pub(crate) fed_bytes: usize,
}

/// One epoch of a communicator, in one turn.
pub struct Context<'a> {
    /// When the turn began.
    pub now: Time,
    /// The communicator.
    pub group: GroupId,
    /// Its epoch.
    pub epoch: u32,
    /// Who is in it.
    pub members: &'a Members,
    /// The thread's.
    pub output: &'a mut Output,
}

impl Context<'_> {
    /// Sends a message that has no body, ahead of pieces.
    pub(crate) fn say(&mut self, to: Member, kind: DataKind) {
        self.send(to, kind, Bytes::new());
    }

    /// Sends a short message, ahead of pieces.
    pub(crate) fn send(&mut self, to: Member, kind: DataKind, body: Bytes) {
        self.post(to, kind, body, Class::Urgent);
    }

    pub(crate) fn send_piece(
        &mut self,
        to: Member,
        label: Label,
        piece: Bytes,
        class: fn(u64) -> Class,
    ) {
        self.post(to, DataKind::Piece(label), piece, class);
    }

    fn post(&mut self, to: Member, kind: DataKind, body: Bytes, class: fn(u64) -> Class) {
        let Self { group, epoch, members, .. } = *self;
        let header = Header { group, epoch, words: kind.pack() };
        let message = Outgoing::new(members.rank_of(to), class(group.0), header, body);
        self.output.messages.push_back(message);
    }
}
