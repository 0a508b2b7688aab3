use std::collections::VecDeque;
use std::time::Duration;

use graywire_wire::Time;

use crate::entry::Entry;
use crate::mail::Letter;
use crate::{Buffers, Completion, Done, Error, Event, Ticket};

/// What the engine's parts have produced, and the engine has yet to pass on.
#[derive(Default)]
pub(crate) struct Effects {
    /// The latest time that the driver gave.
    pub now: Time,
    /// Since when the store has not answered, by the driver's latest word.
    pub store_silent_since: Option<Time>,
    pub letters: VecDeque<Letter>,
    pub entries: VecDeque<Entry>,
    pub completions: VecDeque<Completion>,
    pub events: VecDeque<(Time, Event)>,
    pub stale_letters: u64,
    /// The deadline of a call that has used up a grave part of it, here or by a neighbour.
    pub overdue: Option<Duration>,
}

impl Effects {
    pub fn report(&mut self, event: Event) {
        self.events.push_back((self.now, event));
    }

    pub fn complete(
        &mut self,
        ticket: Ticket,
        result: Result<Done, Error>,
        buffers: Option<Box<dyn Buffers>>,
    ) {
        self.completions.push_back(Completion { ticket, result, buffers });
    }
}
