//! The engine's side of what works for it: its own [`Compute`], and the [`Worker`]s of other threads.

use std::sync::Arc;
use std::time::Duration;

use graywire_datapath::{Command, Demand, Fragments, News, Order, Report, Worker};
use graywire_transport::Heap;
use graywire_wire::Time;

use super::Engine;
use crate::Snapshot;
use crate::compute::{Compute, Finished};
use crate::effects::Effects;

impl Engine {
    /// Has `compute` do the sums and copies of the engine's own shares, in place of the processor. No
    /// call may be under way.
    pub fn set_compute(&mut self, compute: Box<dyn Compute>) {
        self.effects.output.compute = compute;
    }

    /// Makes one more worker, which keeps its pieces in `heap`, unless there are [`MOST_WORKERS`](crate::MOST_WORKERS). That
    /// must come before any other input, and every rank of the job must have as many.
    pub fn add_worker(&mut self, heap: Arc<dyn Heap>, now: Time) -> Option<Worker> {
        let Self { config, links, effects: Effects { orders, .. }, .. } = self;
        let worker = orders.add_worker(config, links, heap, now)?;
        if config.incarnation > 0 {
            let endpoints = config.map.endpoints_of(config.rank).to_vec();
            orders.push(orders.workers() - 1, Command::Start(endpoints, self.started));
        }
        Some(worker)
    }

    /// Leaves the workers idle, and packs partial sums, unless the processor proves to be the limit.
    /// That must come before any other input, and every rank of the job must do the same.
    pub fn reserve_workers(&mut self) {
        self.effects.orders.demand = Demand::Unproven;
    }

    /// As [`reserve_workers`](Self::reserve_workers), in a job whose processors have proved to be
    /// the limit already. That spares a simulation the megabytes that the proof takes, and those that
    /// make a call worth dealing.
    pub fn presume_fast_links(&mut self) {
        (self.effects.orders.demand, self.effects.orders.deals_short_calls) =
            (Demand::Proven, true);
    }

    /// Says whether even the smallest calls get a plan from now on, so that a test can reach the commit
    /// of large calls with a few bytes. Every rank must have said the same when it makes the same call.
    pub fn plan_small_calls(&mut self, is_on: bool) {
        self.effects.plans_small_calls = is_on;
    }

    /// The next order, and the worker that it is for, counted in the order in which they were made.
    pub fn poll_order(&mut self) -> Option<(usize, Order)> {
        self.effects.orders.pop()
    }

    /// As [`Worker::handle_work`], for the engine's own turns.
    pub fn handle_work(&mut self, took: Duration) {
        self.effects.work_time += took;
    }

    /// Takes a worker's report.
    pub fn handle_report(&mut self, now: Time, report: Report) {
        (self.effects.now, self.has_work) = (now, true);
        match self.effects.orders.handle_report(report) {
            News::Share { group, epoch, number, outcome } => {
                if let Some(group) = self.groups.get_mut(group).filter(|it| it.epoch() == epoch) {
                    group.handle_share(number, outcome, &mut self.effects);
                }
            }
            News::Fragments(Fragments { copied, arrived }) => {
                copied.into_iter().for_each(|it| self.handle_finished(it));
                self.effects.handed_in.extend(arrived);
            }
            News::Pong { worker, work_time } => {
                self.self_test.handle_workers_pong(now, worker, work_time)
            }
        }
    }

    fn handle_finished(&mut self, finished: Finished) {
        if let Some(group) = self.groups.get_mut(finished.id.group) {
            group.handle_finished(finished, &mut self.effects);
        }
    }

    /// Takes the jobs that have finished, and ends the requests whose buffers nothing touches any more.
    pub(super) fn collect_work(&mut self) {
        while let Some(finished) = self.effects.output.compute.poll(self.effects.now) {
            self.handle_finished(finished);
        }
        self.effects.completions.extend(self.effects.returns.poll());
    }

    /// Adds what the engine has moved, and what the workers had moved when each last finished a share.
    pub(super) fn count_workers(&self, mut snapshot: Snapshot) -> Snapshot {
        snapshot.count(&self.links.counters());
        for totals in self.effects.orders.totals() {
            snapshot.count(&totals.counters);
            snapshot.bytes_duplicated += totals.bytes_duplicated;
            for (load, added) in snapshot.nics.iter_mut().zip(&totals.nics) {
                load.recent_bytes += added.recent_bytes;
            }
        }
        snapshot
    }
}
