//! Batches of frames that were long in leaving, because their sender had lost its core.
//!
//! A frame is dated when its batch is begun, and its arrival is dated by the receiver's kernel. So a sender
//! that waits for a core in between would read the wait as a queue on the link, and cut its windows. That is
//! usual on a crowded machine, where the first datagram of a batch wakes a thread that takes the sender's core.

use std::collections::VecDeque;
use std::time::Duration;

use graywire_wire::Time;

/// Less than this is no queue to anybody.
const LEAST: Duration = Duration::from_micros(100);
/// More than are ever unacknowledged.
const MOST_BATCHES: usize = 64;

/// When each slow batch began and ended, the oldest first.
#[derive(Default)]
pub(crate) struct Departures(VecDeque<(Time, Time)>);

impl Departures {
    pub fn handle_batch(&mut self, began: Time, ended: Time) {
        if ended - began >= LEAST {
            if self.0.len() == MOST_BATCHES {
                self.0.pop_front();
            }
            self.0.push_back((began, ended));
        }
    }

    /// How much later than its `date` a frame may have reached the kernel.
    pub fn doubt(&self, date: Time) -> Duration {
        let batch = self.0.iter().rev().take_while(|it| it.0 >= date).find(|it| it.0 == date);
        batch.map_or(Duration::ZERO, |&(began, ended)| ended - began)
    }
}
