//! The job's log: one order for all, reached over connections that are slow, and may be cut.
//!
//! It is durable, so a store that is killed differs from one that is paused only by its next instance, unless it is
//! told to [forget](Store::forget).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use graywire_engine::Append;
use graywire_engine::outcome::Instance;
use graywire_scenario::{Cut, Scenario};
use graywire_wire::{Rank, Time};

use crate::process::Input;
use crate::rng;

/// How long a write takes to be synced, and how long word of it takes to reach a rank.
const LATENCY: [Duration; 2] = [Duration::from_micros(100), Duration::from_millis(2)];

/// A store that has a queue of clients is looked at no more often than this.
const TURNS_EVERY_NS: u64 = 1_000_000;

/// How long after its sender's death a write that was already on its way may still be made.
const AFTERLIFE: Duration = Duration::from_millis(50);

/// Marks the key of an entry that has been written again, and so will be as often as it is lost.
const REFILLED: char = '~';

/// One process's connection.
#[derive(Debug)]
struct Session {
    cut: Cut,
    unwritten: VecDeque<Append>,
    /// When the first of those will be in the log.
    writes_at: Time,
    /// The instance that it has been told of.
    instance: Option<Instance>,
    /// How many entries it has been given.
    read: usize,
    /// When it will be given the rest.
    reads_at: Time,
}

#[derive(Debug)]
struct Stored {
    key: String,
    value: Arc<[u8]>,
    /// The living processes that have written it, and would again until they have read it.
    writers: Vec<Rank>,
}

#[derive(Debug)]
pub(crate) struct Store {
    /// When each instance but the last ended.
    pub restarts: Vec<Time>,
    /// How many bytes of entries it has taken and given.
    pub bytes: u64,
    /// How long it takes to serve one client, and when it will have served those that wait.
    client_time: Duration,
    free_at: Time,
    log: Vec<Stored>,
    /// Where each key is in the log.
    places: BTreeMap<String, usize>,
    sessions: Vec<Session>,
    /// Writes that outlived their processes, or that refill the log, each with when it is made.
    orphans: Vec<(Time, Append)>,
    wake: Time,
    rng: Rng,
}

impl Store {
    pub fn new(scenario: &Scenario) -> Self {
        let (seed, ranks) = (scenario.seed, scenario.fabric.topology.ranks());
        let session = |_| Session {
            cut: Cut::default(),
            unwritten: VecDeque::new(),
            writes_at: Time::NEVER,
            instance: None,
            read: 0,
            reads_at: Time::NEVER,
        };
        Self {
            restarts: Vec::new(),
            bytes: 0,
            client_time: scenario.fabric.direct.map_or(Duration::ZERO, |it| it.store_time),
            free_at: Time::ZERO,
            log: Vec::new(),
            places: BTreeMap::new(),
            sessions: (0..ranks).map(session).collect(),
            orphans: Vec::new(),
            wake: Time::ZERO,
            rng: rng::stream(seed, "store", &[]),
        }
    }

    pub fn append(&mut self, now: Time, rank: Rank, append: Append) {
        self.sessions[rank as usize].unwritten.push_back(append);
        self.schedule(now, rank as usize);
    }

    /// Whether `rank`'s pings go unanswered.
    pub fn is_silent_to(&self, rank: Rank) -> bool {
        let Cut { to_store, from_store } = self.sessions[rank as usize].cut;
        to_store || from_store
    }

    /// Says what is lost between `rank` and the store, whichever of them is at fault.
    pub fn set_cut(&mut self, now: Time, rank: Rank, cut: Cut) {
        self.sessions[rank as usize].cut = cut;
        self.schedule(now, rank as usize);
    }

    /// Forgets a process. What it had yet to write dies with it, except perhaps the one write that
    /// had left already, which may even come after its successor's. That reads from the start.
    pub fn disconnect(&mut self, now: Time, rank: Rank) {
        let session = &mut self.sessions[rank as usize];
        let first = std::mem::take(&mut session.unwritten).pop_front();
        if let Some(append) = first.filter(|_| !session.cut.to_store && self.rng.bool()) {
            let at = now + rng::between(&mut self.rng, LATENCY[0], AFTERLIFE);
            self.orphans.push((at, append));
            self.wake = self.wake.min(at);
        }
        (session.instance, session.read) = (None, 0);
        self.log.iter_mut().for_each(|entry| entry.writers.retain(|&it| it != rank));
        self.schedule(now, rank as usize);
    }

    /// Begins a new instance.
    pub fn restart(&mut self, now: Time) {
        self.restarts.push(now);
        self.wake = now;
    }

    /// As likely as not, loses any suffix of the log. What a living process has read or written of that is
    /// written again `within` some time, after whatever else has come by then, and even if its key is taken.
    pub fn forget(&mut self, now: Time, within: Duration) {
        if self.rng.bool() {
            return;
        }
        self.restart(now);
        let kept = self.rng.usize(0..=self.log.len());
        let read = self.sessions.iter().map(|session| session.read).max().unwrap_or(0);
        let mut at = now + rng::between(&mut self.rng, LATENCY[0], within);
        for (place, Stored { key, value, writers }) in (kept..).zip(self.log.split_off(kept)) {
            self.places.remove(&key);
            if place < read || !writers.is_empty() || key.contains(REFILLED) {
                at = at + Duration::from_nanos(1);
                let key = format!("{key}{REFILLED}{}", at.0);
                self.orphans.push((at, Append { key, value: value.to_vec() }));
                self.wake = self.wake.min(at);
            }
        }
        self.sessions.iter_mut().for_each(|session| session.read = session.read.min(kept));
    }

    /// Has all that it has forgotten written again at once.
    pub fn refill(&mut self, now: Time) {
        let refills = self.orphans.iter_mut().filter(|(_, append)| append.key.contains(REFILLED));
        refills.for_each(|(at, _)| *at = now);
        self.wake = now;
    }

    pub fn next_wake(&self) -> Time {
        self.wake
    }

    /// Makes the writes that are due, and hands ranks the entries that have reached them.
    pub fn advance(&mut self, now: Time, mut deliver: impl FnMut(Rank, Input)) {
        if self.wake > now {
            return;
        }
        let orphans = self.orphans.extract_if(.., |(at, _)| *at <= now);
        let mut writes: Vec<_> = orphans.map(|(at, append)| (at, None, append)).collect();
        let instance = self.instance();
        for (rank, session) in (0..).zip(&mut self.sessions) {
            if !session.cut.from_store && session.instance.replace(instance) != Some(instance) {
                deliver(rank, Input::StoreInstance(instance));
            }
            if session.reads_at <= now {
                for Stored { key, value, .. } in &self.log[session.read..] {
                    self.bytes += (key.len() + value.len()) as u64;
                    deliver(rank, Input::Entry(value.clone()));
                }
                (session.read, session.reads_at) = (self.log.len(), Time::NEVER);
            }
            if session.writes_at <= now {
                let at = std::mem::replace(&mut session.writes_at, Time::NEVER);
                writes.extend(session.unwritten.pop_front().map(|append| (at, Some(rank), append)));
            }
        }
        writes.sort_by_key(|&(at, ..)| at);
        for (_, writer, Append { key, value }) in writes {
            self.bytes += (key.len() + value.len()) as u64;
            let place = *self.places.entry(key.clone()).or_insert_with(|| {
                self.log.push(Stored { key, value: value.into(), writers: Vec::new() });
                self.log.len() - 1
            });
            self.log[place].writers.extend(writer);
        }
        self.wake = self.orphans.iter().map(|&(at, _)| at).min().unwrap_or(Time::NEVER);
        (0..self.sessions.len()).for_each(|rank| self.schedule(now, rank));
    }

    fn instance(&self) -> Instance {
        Instance::MIN.saturating_add(self.restarts.len() as u64)
    }

    fn schedule(&mut self, now: Time, rank: usize) {
        let (instance, session) = (self.instance(), &mut self.sessions[rank]);
        if !session.cut.from_store && session.instance != Some(instance) {
            self.wake = now;
        }
        let writes = !session.cut.to_store && !session.unwritten.is_empty();
        let reads = !session.cut.from_store && session.read < self.log.len();
        let work = [(writes, &mut session.writes_at, false), (reads, &mut session.reads_at, true)];
        for (has_work, at, takes_turns) in work {
            if !has_work {
                *at = Time::NEVER;
            } else if *at == Time::NEVER {
                *at = now + rng::between(&mut self.rng, LATENCY[0], LATENCY[1]);
                // As in the embedded store, a writer does not wait for the followers to be told.
                if !self.client_time.is_zero() {
                    self.free_at = self.free_at.max(now) + self.client_time;
                    if takes_turns {
                        *at = (*at).max(Time(self.free_at.0.next_multiple_of(TURNS_EVERY_NS)));
                    }
                }
            }
            self.wake = self.wake.min(*at);
        }
    }
}
