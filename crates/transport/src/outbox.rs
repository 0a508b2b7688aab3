//! One flow's send buffer: its undelivered messages, and their segmentation.

use std::collections::VecDeque;

use bytes::Bytes;
use graywire_wire::{FrameKind, Time};

use crate::segment::MessageHeader;
use crate::{Queue, TransportMessage};

/// Set in the order of every bulk message, which puts it after all urgent ones and all probes.
pub(crate) const BULK: u64 = 1 << 63;
/// Set as well if its flow is outside the coupled window, so that those can be found while it is shut.
pub(crate) const UNCOUPLED: u64 = 1 << 62;

/// A message that has not been delivered.
pub(crate) struct QueuedMessage {
    pub token: u64,
    /// Its place among all that the endpoint has queued.
    pub order: u64,
    pub kind: FrameKind,
    /// How many like it may meet at one end of its path, or 0 if few do.
    pub crowd: u32,
    pub queued_at: Time,
    pub message: TransportMessage,
}

/// Which bytes a segment carries. A repeat is read from the message again, so nothing is copied aside.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SegmentRef {
    /// Counts the flow's messages.
    message: u64,
    pub offset: u32,
    pub bytes: u32,
    /// Whether it ends its message.
    pub last: bool,
}

/// Messages in the order queued: those wholly cut, perhaps one partly cut, and the rest.
#[derive(Default)]
pub(crate) struct Outbox {
    messages: VecDeque<QueuedMessage>,
    delivered: u64,
    /// The index of the message to cut next, and how much of it is gone.
    cursor: usize,
    offset: usize,
    uncut_bytes: usize,
}

impl Outbox {
    pub fn push(&mut self, message: QueuedMessage) {
        self.uncut_bytes += message.message.body.len();
        self.messages.push_back(message);
    }

    pub fn uncut_bytes(&self) -> usize {
        self.uncut_bytes
    }

    /// The order of the oldest message.
    pub fn oldest(&self) -> Option<u64> {
        self.messages.front().map(|message| message.order)
    }

    /// The order of the message that the next cut will come from. As it is cut it falls back by up to
    /// `company` places, so that about that many messages share the link.
    pub fn upcoming(&self, company: usize) -> Option<u64> {
        let message = self.messages.get(self.cursor)?;
        Some(message.order + (company * self.offset / message.message.body.len().max(1)) as u64)
    }

    /// The message that the next cut will begin, unless one is partly cut.
    pub fn unbegun(&self) -> Option<&QueuedMessage> {
        self.messages.get(self.cursor).filter(|_| self.offset == 0)
    }

    /// Takes up to `limit_bytes` from the upcoming message. The first of several cuts takes `opening_bytes` less, if
    /// the last has room for them.
    pub fn cut(&mut self, limit_bytes: usize, opening_bytes: usize) -> Option<SegmentRef> {
        let left = self.messages.get(self.cursor)?.message.body.len() - self.offset;
        let is_shortened = self.offset == 0
            && left > limit_bytes
            && left.next_multiple_of(limit_bytes) - left >= opening_bytes;
        let bytes = if is_shortened { limit_bytes - opening_bytes } else { left.min(limit_bytes) };
        let cut = SegmentRef {
            message: self.delivered + self.cursor as u64,
            offset: self.offset as u32,
            bytes: bytes as u32,
            last: bytes == left,
        };
        self.uncut_bytes -= bytes;
        self.offset += bytes;
        if cut.last {
            (self.cursor, self.offset) = (self.cursor + 1, 0);
        }
        Some(cut)
    }

    /// What a cut of an undelivered message holds.
    pub fn read(&self, cut: SegmentRef) -> (Option<MessageHeader>, &[u8]) {
        let message = &self.messages[(cut.message - self.delivered) as usize].message;
        let opening = (cut.offset == 0)
            .then(|| MessageHeader { body_bytes: message.body.len() as u32, head: message.head });
        (opening, &message.body[cut.offset as usize..][..cut.bytes as usize])
    }

    /// The kind of frame that a cut goes in.
    pub fn kind(&self, cut: SegmentRef) -> FrameKind {
        self.messages[(cut.message - self.delivered) as usize].kind
    }

    /// The same payload, to keep.
    pub fn share(&self, cut: SegmentRef) -> Bytes {
        let body = &self.messages[(cut.message - self.delivered) as usize].message.body;
        body.slice(cut.offset as usize..(cut.offset + cut.bytes) as usize)
    }

    /// Drops the oldest message, whose last cut has been acknowledged, and returns its token and when it was queued.
    pub fn deliver(&mut self) -> Option<(u64, Time)> {
        let message = self.messages.take_next()?;
        self.delivered += 1;
        self.cursor -= 1;
        Some((message.token, message.queued_at))
    }

    /// Removes the messages that `pick` selects. If any had been begun it returns true, and all
    /// earlier cuts are void.
    pub fn withdraw(&mut self, mut pick: impl FnMut(u64) -> bool) -> bool {
        let begun = self.cursor + usize::from(self.offset > 0);
        let (mut index, mut torn) = (0, false);
        self.messages.retain(|message| {
            let picked = pick(message.token);
            if picked && index < begun {
                torn = true;
            } else if picked {
                self.uncut_bytes -= message.message.body.len();
            }
            index += 1;
            !picked
        });
        if torn {
            self.rewind();
        }
        torn
    }

    /// Voids all cuts, so that every message starts again.
    pub fn rewind(&mut self) {
        (self.cursor, self.offset) = (0, 0);
        self.uncut_bytes = self.messages.iter().map(|message| message.message.body.len()).sum();
    }
}
