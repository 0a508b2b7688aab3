//! Copies committed results and whole messages to their callers: the only place that writes an output.

use std::collections::VecDeque;

use graywire_wire::prefetch;

use super::executor::PendingCall;
use super::results::{Pieces, put};
use crate::effects::Effects;
use crate::{Buffers, Done, Event, GroupId, Ticket};

/// How far ahead of the copying to ask for pieces.
const PREFETCHED_PIECES: usize = 4;

struct Committed {
    /// `None` for a message.
    seq: Option<u64>,
    done: Done,
    ticket: Ticket,
    buffers: Box<dyn Buffers>,
    pieces: Pieces,
}

#[derive(Default)]
pub(super) struct CopyOut {
    queue: VecDeque<Committed>,
}

impl CopyOut {
    pub fn push(&mut self, seq: u64, pending: PendingCall, effects: &mut Effects) {
        let PendingCall { ticket, mut buffers, call, mut run, .. } = pending;
        let whole = run.as_mut().and_then(|run| run.results.whole.take());
        if let Some((whole, buffer)) = whole.zip(buffers.as_shared()) {
            buffer.replace(whole);
        }
        let pieces = run.map(|run| run.end(&mut effects.garbage)).filter(|_| !call.is_rendezvous());
        let (seq, done, pieces) = (Some(seq), Done::Finished, pieces.unwrap_or_default());
        self.queue.push_back(Committed { seq, done, ticket, buffers, pieces });
    }

    pub fn push_message(
        &mut self,
        ticket: Ticket,
        buffers: Box<dyn Buffers>,
        pieces: Pieces,
        done: Done,
    ) {
        self.queue.push_back(Committed { seq: None, done, ticket, buffers, pieces });
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Copies about `bytes`, and completes the calls that are then whole.
    pub fn work(&mut self, mut bytes: usize, group: GroupId, effects: &mut Effects) {
        while let Some(mut call) = self.queue.pop_front() {
            let output = call.buffers.output();
            while bytes > 0
                && let Some((offset, piece)) = call.pieces.pop()
            {
                let ahead = call.pieces.len().checked_sub(PREFETCHED_PIECES);
                ahead.inspect(|&ahead| prefetch(&call.pieces[ahead].1[..]));
                put(output, offset, &piece);
                bytes = bytes.saturating_sub(piece.len());
            }
            if !call.pieces.is_empty() {
                return self.queue.push_front(call);
            }
            call.seq.inspect(|&seq| effects.report(Event::Returned { group, seq }));
            effects.complete(call.ticket, Ok(call.done), Some(call.buffers));
        }
    }
}
