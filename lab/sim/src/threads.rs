//! A rank's data threads, each of which runs one of the engine's workers apart from the engine.
//!
//! The seed decides how late each thread hears of anything, and when it loses its core for a while.
//! A scenario's pause may also stop only some of a rank's threads, as a page fault would.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use graywire_engine::{Block, Engine, Heap, Order, Packet, Report, Worker};
use graywire_wire::{Rank, Time};

use crate::batch::Duplex;
use crate::rng;
use crate::setup::Setup;
use crate::sockets::Sockets;
use crate::threading::{Bulk, Start, Threading};

/// The longest that a thread goes without a core, unless the scenario pauses it.
const LONGEST_STALL: Duration = Duration::from_millis(3);

/// A state machine that asks this often to be run again at once will never stop asking.
pub(crate) const MOST_TURNS: u32 = 1_000_000;

/// Gives out blocks that are not zero, since a real heap's hold whatever they held before.
pub(crate) struct DirtyHeap;

impl Heap for DirtyHeap {
    fn allocate(&self, bytes: usize) -> Box<dyn Block> {
        Box::new(vec![0xa5; bytes])
    }
}

/// A packet for a neighbour, and the number of the thread that sends it and of the one that takes it.
pub(crate) type Local = (Rank, usize, Packet);

/// Anything but a frame that reaches a worker.
pub(crate) enum Letter {
    Order(Order),
    Local(Rank, Packet),
}

pub(crate) struct DataThread {
    /// Among the rank's threads, of which the engine's is 0.
    pub number: usize,
    worker: Worker,
    sockets: Sockets,
    mail: VecDeque<(Time, Letter)>,
    threading: Threading,
    rng: Rng,
    /// It does not run before this.
    away_until: Time,
    timer: Time,
}

impl DataThread {
    /// Gives a new `engine` the workers that `setup` asks for.
    pub fn start_all(
        setup: &Setup,
        (rank, incarnation): (Rank, u32),
        engine: &mut Engine,
        now: Time,
    ) -> Vec<Self> {
        let Some(threading) = setup.threading else { return Vec::new() };
        let start = |number: usize| {
            let names = [rank.into(), incarnation.into(), number as u64];
            Self {
                number,
                worker: (engine.add_worker(Arc::new(DirtyHeap), now))
                    .expect("a seed draws fewer workers than an engine can have"),
                sockets: Sockets::new(setup, rank),
                mail: VecDeque::new(),
                threading,
                rng: rng::stream(setup.scenario.seed, "data thread", &names),
                away_until: now,
                timer: now,
            }
        };
        let threads = (1..=threading.workers).map(start).collect();
        match threading.start {
            Start::AtOnce => {}
            Start::Proven => engine.presume_fast_links(),
            Start::Measured => engine.reserve_workers(),
        }
        threads
    }

    /// Queues `letter` behind all the others.
    pub fn post(&mut self, at: Time, letter: Letter) {
        self.mail.push_back((at, letter));
    }

    /// When something arrives that is handed to or from this thread `now`.
    pub fn handed_over_at(&mut self, now: Time) -> Time {
        now + rng::between(&mut self.rng, Duration::ZERO, self.threading.handover)
    }

    /// When it next runs, if its next frame comes `frame_at`.
    pub fn next_wake(&self, frame_at: Time) -> Time {
        let letter_at = self.mail.front().map_or(Time::NEVER, |&(at, _)| at);
        frame_at.min(letter_at).min(self.timer).max(self.away_until)
    }

    /// One wake-up, which a stall may cut short. Returns its reports, each with when it arrives.
    pub fn run(
        &mut self,
        setup: &Setup,
        now: Time,
        sockets: &mut [Duplex],
        (locals, bulk): (&mut Vec<Local>, &mut Bulk),
    ) -> Vec<(Time, Report)> {
        self.sockets.receive(now, sockets, &mut self.worker, |_| {});
        while let Some((_, letter)) = self.mail.pop_front_if(|it| it.0 <= now) {
            match letter {
                Letter::Order(order) => self.worker.handle_order(now, order),
                Letter::Local(from, packet) => self.worker.handle_local(now, from, packet),
            }
        }
        let stalls = self.rng.u32(0..self.threading.stall_odds) == 0;
        let comes_to_rest =
            (0..MOST_TURNS).any(|_| !self.take_turn(now, sockets, locals, bulk) || stalls);
        assert!(comes_to_rest, "a worker spins at {now:?}");
        let longest = if stalls { LONGEST_STALL } else { setup.sleep };
        self.away_until = now + rng::between(&mut self.rng, setup.sleep, longest);
        let reports = Vec::from_iter(std::iter::from_fn(|| self.worker.poll_report()));
        bulk.worker_reports += reports.len() as u64;
        reports.into_iter().map(|it| (self.handed_over_at(now), it)).collect()
    }

    /// Returns whether it wants another.
    fn take_turn(
        &mut self,
        now: Time,
        sockets: &mut [Duplex],
        locals: &mut Vec<Local>,
        bulk: &mut Bulk,
    ) -> bool {
        self.worker.advance(now);
        while let Some((to, packet)) = self.worker.poll_local() {
            locals.push((to, self.number, packet));
        }
        bulk.worker_trains += self.sockets.send([now; 2], sockets, &mut self.worker, |_| {});
        self.timer = self.worker.next_wake();
        self.timer <= now
    }
}
