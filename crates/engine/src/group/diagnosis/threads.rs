//! Whether this rank's own threads hold an overdue call up.
//!
//! An engine answers its peers however its workers fare, so it pings them itself. One that does not answer has stopped.
//! One that does says how long it has worked, which shows whether it ever waits for the network.

use std::collections::VecDeque;
use std::time::Duration;

use graywire_datapath::{Command, Demand};
use graywire_wire::Time;

use crate::effects::Effects;
use crate::intervals::{Intervals, OVERDUE_FRACTION, question_interval, tick};

/// A thread that works for this share of its time is the limit. The rest goes to waiting for other ranks' threads.
const BUSY_SHARE: f64 = 0.75;

#[derive(Default)]
pub(super) struct Threads {
    pinged_at: Option<Time>,
    own: Workload,
    workers: Vec<(Intervals, Workload)>,
}

/// How long a thread had worked in all, at each of the latest pings.
#[derive(Default)]
struct Workload(VecDeque<(Time, Duration)>);

impl Threads {
    /// Pings each worker that has answered the last, unless that was a moment ago.
    pub fn ping(&mut self, deadline: Duration, effects: &mut Effects) {
        let Effects { now, work_time, ref mut orders, .. } = *effects;
        if self.pinged_at.is_some_and(|at| now - at < question_interval(deadline) / 2) {
            return;
        }
        self.pinged_at = Some(now);
        self.own.add(now, work_time);
        // Until links have proved fast, no call needs a worker.
        let count = if orders.demand == Demand::Unproven { 0 } else { orders.workers() };
        self.workers.resize_with(self.workers.len().max(count), Default::default);
        for (worker, (silence, _)) in self.workers.iter_mut().enumerate().take(count) {
            if silence.begin(now + tick(deadline)) {
                orders.push(worker, Command::Ping);
            }
        }
    }

    pub fn handle_pong(&mut self, now: Time, worker: usize, work_time: Duration) {
        if let Some((silence, workload)) = self.workers.get_mut(worker) {
            silence.end(now);
            workload.add(now, work_time);
        }
    }

    /// When each worker owed an answer.
    pub fn silences(&self) -> impl Iterator<Item = &Intervals> {
        self.workers.iter().map(|it| &it.0)
    }

    /// For how much of the time from `called_at` until `now` the busiest thread has worked, if it is the limit.
    pub fn busy_time(&self, called_at: Time, now: Time) -> Option<Duration> {
        let workloads = self.workers.iter().map(|it| &it.1).chain([&self.own]);
        let share = workloads.filter_map(|it| it.share_since(called_at)).reduce(f64::max)?;
        (share >= BUSY_SHARE).then(|| (now - called_at).mul_f64(share.min(1.0)))
    }
}

impl Workload {
    fn add(&mut self, now: Time, total: Duration) {
        self.0.push_back((now, total));
        if self.0.len() > 2 * OVERDUE_FRACTION as usize {
            self.0.pop_front();
        }
    }

    fn share_since(&self, since: Time) -> Option<f64> {
        let (first, last) = (self.0.iter().find(|it| it.0 >= since)?, self.0.back()?);
        (last.0 > first.0).then(|| (last.1 - first.1).div_duration_f64(last.0 - first.0))
    }
}
