//! Has committed results and whole messages copied to their callers, a little in each turn.

use std::collections::VecDeque;

use graywire_datapath::{Command, LEAST_SHARED_BYTES, Loan, Pieces};
use graywire_wire::Time;

use super::executor::PendingCall;
use crate::effects::Effects;
use crate::{Done, Event, GroupId, Ticket};

/// To copy a result of this size takes longer than a turn that only passes its commit on.
const LEAST_POSTPONED_BYTES: usize = 64 << 10;

struct Committed {
    /// `None` for a message.
    seq: Option<u64>,
    /// A message is copied before those that are due later.
    due: Time,
    done: Done,
    ticket: Ticket,
    buffers: Loan,
}

#[derive(Default)]
pub(super) struct CopyOut {
    queue: VecDeque<Committed>,
    /// Whether this turn copies nothing, so that the workers and the ranks that wait for the commit hear of it first.
    is_postponed: bool,
}

impl CopyOut {
    pub fn push(&mut self, seq: u64, pending: PendingCall, effects: &mut Effects) {
        let PendingCall { ticket, buffers, result, whole, workers, .. } = pending;
        self.is_postponed |= self.queue.is_empty() && buffers.lengths()[1] >= LEAST_POSTPONED_BYTES;
        if let Some(whole) = whole {
            buffers.replace_shared(whole);
        }
        effects.output.garbage.add(buffers.commit(result));
        // Whoever is running takes the next pieces, so a worker that is stuck holds none up.
        effects.orders.tell(workers, || Command::Write(buffers.claim().clone()));
        self.queue.push_back(Committed {
            seq: Some(seq),
            due: Time::ZERO,
            done: Done::Finished,
            ticket,
            buffers,
        });
    }

    pub fn push_message(
        &mut self,
        (ticket, due): (Ticket, Time),
        buffers: Loan,
        pieces: Pieces,
        done: Done,
        effects: &mut Effects,
    ) {
        buffers.commit(pieces);
        if buffers.lengths()[1] >= LEAST_SHARED_BYTES {
            effects.orders.tell_all(|| Command::Write(buffers.claim().clone()));
        }
        let place = self.queue.partition_point(|it| it.due <= due);
        self.queue.insert(place, Committed { seq: None, due, done, ticket, buffers });
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn tickets(&self) -> impl Iterator<Item = Ticket> {
        self.queue.iter().map(|it| it.ticket)
    }

    /// Has about `bytes` copied, and ends the calls of which nothing is then left to take. `usize::MAX` is all, now.
    pub fn work(&mut self, mut bytes: usize, group: GroupId, effects: &mut Effects) {
        if std::mem::take(&mut self.is_postponed) && bytes < usize::MAX {
            return;
        }
        while let Some(call) = self.queue.front() {
            if let Some(pieces) = call.buffers.claim().write(bytes) {
                bytes = bytes.saturating_sub(pieces.pieces().iter().map(|it| it.1.len()).sum());
                effects.output.compute.write(effects.now, pieces);
            }
            let Some(call) = self.queue.pop_front_if(|it| !it.buffers.has_unwritten()) else {
                return;
            };
            call.seq.inspect(|&seq| effects.report(Event::Returned { group, seq }));
            effects.give_back(group, call.ticket, Ok(call.done), call.buffers);
        }
    }
}
