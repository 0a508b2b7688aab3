//! The engine's side of what works for it: its own [`Compute`], and the [`Worker`]s of other threads.

use std::sync::Arc;

use graywire_transport::Heap;
use graywire_wire::Time;

use super::Engine;
use crate::Snapshot;
use crate::compute::{Compute, Finished};
use crate::worker::{Command, Demand, Fragments, Load, News, Order, Report, Worker};

/// The most workers that an engine can have.
pub const MOST_WORKERS: usize = graywire_plan::MOST_SHARES - 1;

impl Engine {
    /// Has `compute` do the sums and copies of the engine's own shares, in place of the processor. No
    /// call may be under way.
    pub fn set_compute(&mut self, compute: Box<dyn Compute>) {
        self.effects.compute = compute;
    }

    /// Makes one more worker, which keeps its pieces in `heap`, unless there are [`MOST_WORKERS`]. That
    /// must come before any other input, and every rank of the job must have as many.
    pub fn add_worker(&mut self, heap: Arc<dyn Heap>, now: Time) -> Option<Worker> {
        let index = Some(self.effects.orders.workers()).filter(|&it| it < MOST_WORKERS)?;
        self.effects.orders.totals.push(Default::default());
        if self.config.incarnation > 0 {
            let endpoints = self.config.map.endpoints_of(self.config.rank).to_vec();
            self.effects.orders.push(index, Command::Start(endpoints, self.started));
        }
        let mut worker = Worker::new(index, &self.config, heap, now);
        for (index, own) in self.links.multipath.carriers().iter().enumerate() {
            worker.carrier(index).share_window_with(own.frames());
        }
        Some(worker)
    }

    /// Leaves the workers idle, and packs partial sums, unless the processor proves to be the limit.
    /// That must come before any other input, and every rank of the job must do the same.
    pub fn reserve_workers(&mut self) {
        self.effects.orders.demand = Demand::Unproven;
    }

    /// The next order, and the worker that it is for, counted in the order in which they were made.
    pub fn poll_order(&mut self) -> Option<(usize, Order)> {
        self.effects.orders.pop()
    }

    /// Takes a worker's report.
    pub fn handle_report(&mut self, now: Time, report: Report) {
        let Report { worker, news, totals } = report;
        (self.effects.now, self.has_work) = (now, true);
        if let Some(last) = self.effects.orders.totals.get_mut(worker) {
            *last = totals;
        }
        match news {
            News::Share { group, epoch, number, outcome } => {
                if let Some(group) = self.groups.get_mut(group).filter(|it| it.epoch() == epoch) {
                    group.handle_share(number, outcome, &mut self.effects);
                }
            }
            News::Fragments(Fragments { copied, arrived }) => {
                copied.into_iter().for_each(|it| self.handle_finished(it));
                self.links.handed_in.extend(arrived);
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
        while let Some(finished) = self.effects.compute.poll(self.effects.now) {
            self.handle_finished(finished);
        }
        self.effects.completions.extend(self.effects.returns.poll());
    }

    /// Follows a turn's sending.
    pub(super) fn measure_demand(&mut self) {
        let Self { config, links, effects, .. } = self;
        let threads = match effects.orders.demand {
            Demand::Presumed => return,
            Demand::Unproven => 1,
            Demand::Proven => 1 + effects.orders.workers(),
        };
        let ranks = config.layout().members_of(config.layout().server_of(config.rank)).len();
        let load = Load {
            totals: links.multipath.carriers().iter().map(|it| it.counters()).sum(),
            is_loaded: links.multipath.exceeds(3 * config.network.piece_bytes()),
            has_queue: links.is_link_bound(),
        };
        let found = effects.orders.meter.measure(effects.now, (ranks * threads) as u32, load);
        effects.orders.demand = found.unwrap_or(effects.orders.demand);
    }

    /// Tells the workers if this process has been superseded.
    pub(super) fn silence_workers(&mut self) {
        if self.effects.orders.workers() > 0 && !self.has_silenced_workers && self.is_superseded() {
            self.has_silenced_workers = true;
            self.effects.orders.tell_all(|| Command::Silence);
        }
    }

    /// Adds what the engine has moved, and what the workers had moved when each last finished a share.
    pub(super) fn count_workers(&self, mut snapshot: Snapshot) -> Snapshot {
        snapshot.count(&crate::NicCounters::of_each(
            self.links.multipath.carriers().iter().map(|it| &**it),
        ));
        for totals in &self.effects.orders.totals {
            snapshot.count(&totals.counters);
            snapshot.bytes_duplicated += totals.bytes_duplicated;
            for (load, added) in snapshot.nics.iter_mut().zip(&totals.nics) {
                load.recent_bytes += added.recent_bytes;
            }
        }
        snapshot
    }
}
