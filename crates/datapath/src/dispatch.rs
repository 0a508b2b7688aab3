//! The engine's end of its workers: the orders that they have yet to get, and what is known of them.

use std::collections::VecDeque;
use std::sync::Arc;

use graywire_transport::Heap;
use graywire_wire::Time;

use crate::config::Config;
use crate::counters::Totals;
use crate::demand::{Demand, DemandMeter, Load};
use crate::links::Links;
use crate::orders::{Command, News, Order, Report};
use crate::output::Output;
use crate::worker::Worker;

/// The most workers that an engine can have.
pub const MOST_WORKERS: usize = graywire_plan::MOST_SHARES - 1;

/// The orders that the driver has yet to take. Workers are counted from 0, in the order made.
#[derive(Default)]
pub struct Orders {
    /// Whether calls need the workers.
    pub demand: Demand,
    /// Whether short calls then get them too, so that a simulation needs few bytes to reach them.
    pub deals_short_calls: bool,
    meter: DemandMeter,
    /// One for each worker.
    totals: Vec<Totals>,
    queue: VecDeque<(usize, Order)>,
    /// The revision of link health that the workers have been told.
    told_revision: u64,
    has_silenced: bool,
}

impl Orders {
    /// Makes one more worker, unless there are [`MOST_WORKERS`]. It keeps its pieces in `heap`, and
    /// shares each NIC's window with the engine's `links`.
    pub fn add_worker(
        &mut self,
        config: &Config,
        links: &Links,
        heap: Arc<dyn Heap>,
        now: Time,
    ) -> Option<Worker> {
        let index = Some(self.workers()).filter(|&it| it < MOST_WORKERS)?;
        self.totals.push(Totals::default());
        let mut worker = Worker::new(index, config, heap, now);
        for (index, own) in links.multipath.carriers().iter().enumerate() {
            worker.carrier(index).share_window_with(own.frames());
        }
        Some(worker)
    }

    /// How many there are.
    pub fn workers(&self) -> usize {
        self.totals.len()
    }

    /// What each had moved when it last reported.
    pub fn totals(&self) -> &[Totals] {
        &self.totals
    }

    /// Gives one worker an order.
    pub fn push(&mut self, worker: usize, command: Command) {
        self.queue.push_back((worker, Order(command)));
    }

    /// Gives each of these `workers` an order.
    pub fn tell(
        &mut self,
        workers: impl IntoIterator<Item = usize>,
        command: impl Fn() -> Command,
    ) {
        workers.into_iter().for_each(|worker| self.push(worker, command()));
    }

    /// Gives every worker an order.
    pub fn tell_all(&mut self, command: impl Fn() -> Command) {
        self.tell(0..self.workers(), command);
    }

    /// Tells the workers how healthy the engine finds its `links`, if that has changed.
    pub fn tell_health(&mut self, links: &Links) {
        let revision = links.multipath.health_revision();
        if std::mem::replace(&mut self.told_revision, revision) != revision {
            self.tell_all(|| Command::Health(Box::new(links.multipath.health().clone())));
        }
    }

    /// Tells the workers, once, that another process holds this rank.
    pub fn silence(&mut self) {
        if !std::mem::replace(&mut self.has_silenced, true) {
            self.tell_all(|| Command::Silence);
        }
    }

    /// The next order, and the worker that it is for.
    pub fn pop(&mut self) -> Option<(usize, Order)> {
        self.queue.pop_front()
    }

    /// Whether the driver has taken them all.
    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    /// Keeps a report's totals, and returns the rest.
    pub fn handle_report(&mut self, Report { worker, news, totals }: Report) -> News {
        if let Some(last) = self.totals.get_mut(worker) {
            *last = totals;
        }
        news
    }

    /// Follows a turn's sending on the engine's `links`.
    pub fn measure_demand(
        &mut self,
        now: Time,
        config: &Config,
        links: &mut Links,
        output: &mut Output,
    ) {
        let threads = match self.demand {
            Demand::Presumed => return,
            Demand::Unproven => 1,
            Demand::Proven => 1 + self.workers(),
        };
        let ranks = config.layout().members_of(config.layout().server_of(config.rank)).len();
        let load = Load {
            totals: links.multipath.carriers().iter().map(|it| it.counters()).sum(),
            is_loaded: links.multipath.exceeds(3 * config.network.piece_bytes()),
            feeds_long_call: std::mem::take(&mut output.has_fed_long_call),
            has_queue: links.is_link_bound(),
        };
        let found = self.meter.measure(now, (ranks * threads) as u32, load);
        self.demand = found.unwrap_or(self.demand);
        links.are_proven = self.demand == Demand::Proven;
    }
}
