//! How long a worker polls for input before it sleeps.
//!
//! Polling is earned by work. So a worker that waits for the network sleeps, and one that waits for
//! other ranks' processors does not: those ranks would have to wake it.

use std::time::Duration;

use graywire_wire::Time;

/// For how many of its longest polls a worker may save up.
const SAVED_POLLS: u32 = 16;

pub struct Polling {
    longest: Duration,
    credit: Duration,
    /// When the last work ended.
    idle_since: Time,
}

impl Polling {
    /// No poll will last more than `longest`.
    pub fn new(longest: Duration) -> Self {
        Self { longest, credit: Duration::ZERO, idle_since: Time::ZERO }
    }

    pub fn handle_work(&mut self, began: Time, ended: Time) {
        let left = self.credit - (began.min(self.until()) - self.idle_since);
        self.credit = (left + (ended - began) / 2).min(SAVED_POLLS * self.longest);
        self.idle_since = ended;
    }

    /// When to sleep, if no input has come.
    pub fn until(&self) -> Time {
        self.idle_since + self.credit.min(self.longest)
    }
}

#[test]
fn sparse_input_earns_little_polling_and_steady_work_earns_the_most() {
    let us = Duration::from_micros;
    let last_poll = |work, period| {
        let (mut polling, mut began) = (Polling::new(us(400)), Time::ZERO);
        for _ in 0..100 {
            began = began + us(period);
            polling.handle_work(began, began + us(work));
        }
        polling.until() - (began + us(work))
    };
    assert_eq!([last_poll(10, 300), last_poll(250, 300)], [us(5), us(400)]);
}
