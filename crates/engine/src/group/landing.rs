//! Copies committed results to their callers: the only place that writes a collective's output.

use std::collections::VecDeque;

use bytes::Bytes;
use graywire_sum::copy_past_cache;
use graywire_wire::prefetch;

use super::executor::Pending;
use crate::effects::Effects;
use crate::{Buffers, Done, Event, GroupId, Ticket};

/// A result this large would not stay in a core's share of the cache anyway.
const UNCACHED_BYTES: usize = 2 << 20;
/// How far ahead of the copying to ask for pieces.
const PREFETCHED_PIECES: usize = 4;

struct Committed {
    seq: u64,
    ticket: Ticket,
    buffers: Box<dyn Buffers>,
    pieces: Vec<(usize, Bytes)>,
}

#[derive(Default)]
pub(super) struct Landing {
    queue: VecDeque<Committed>,
}

impl Landing {
    pub fn push(&mut self, seq: u64, Pending { ticket, buffers, call, run, .. }: Pending) {
        let run = run.filter(|_| !call.is_rendezvous());
        let pieces = run.map(|run| run.kept.into_pieces()).unwrap_or_default();
        self.queue.push_back(Committed { seq, ticket, buffers, pieces });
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
                if output.len() >= UNCACHED_BYTES {
                    copy_past_cache(&mut output[offset..], &piece);
                } else {
                    output[offset..][..piece.len()].copy_from_slice(&piece);
                }
                bytes = bytes.saturating_sub(piece.len());
            }
            if !call.pieces.is_empty() {
                return self.queue.push_front(call);
            }
            effects.report(Event::Returned { group, seq: call.seq });
            effects.complete(call.ticket, Ok(Done::Finished), Some(call.buffers));
        }
    }
}
