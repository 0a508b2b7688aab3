//! Two sides make overlapping calls among several processes of the store, all of which run at once. Each began with
//! any part of another's log, and each rank goes from one to another at random, giving back what it has read.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use graywire_engine::outcome::Instance;
use graywire_engine::{Append, Error, GroupId, Request, Ticket};
use graywire_plan::Collective;
use graywire_wire::Rank;

use crate::harness::{DEADLINE, Job, buffers, call, on_both_paths};

pub const HOP: Duration = Duration::from_micros(100);

/// A rank's way to the store. Like the real one, it passes on no entry twice.
#[derive(Default)]
pub struct Client {
    store: usize,
    place: usize,
    read: Vec<Append>,
    outbox: Vec<Append>,
    pub is_deaf: bool,
    pub is_mute: bool,
}

pub struct Trial {
    pub job: Job,
    pub rng: fastrand::Rng,
    pub group: GroupId,
    pub members: Vec<Rank>,
    pub stores: Vec<Vec<Append>>,
    /// Those of the processes that have not been killed.
    pub clients: BTreeMap<Rank, Client>,
    pub paused: BTreeSet<Rank>,
    /// The calls of each member's first process, unless that has been killed.
    calls: BTreeMap<Rank, Vec<Ticket>>,
    /// Whether each call has been OK or has failed, on any member.
    pub outcomes: BTreeMap<usize, bool>,
    ended: BTreeSet<(Rank, Ticket)>,
    pub fenced: BTreeSet<Rank>,
}

fn put(store: &mut Vec<Append>, append: &Append) {
    if store.iter().all(|it| it.key != append.key) {
        store.push(append.clone());
    }
}

impl Trial {
    fn new(seed: u64) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let shapes: [(u32, u32, &[Rank]); 7] = [
            (2, 1, &[0, 1]),
            (1, 2, &[0, 1]),
            (2, 2, &[0, 1, 2, 3]),
            (2, 2, &[0, 1, 3]),
            (2, 2, &[2, 3, 0]),
            (3, 1, &[2, 1]),
            (3, 2, &[1, 0, 4, 5]),
        ];
        Self::of(rng.choice(shapes).unwrap(), rng)
    }

    pub fn of((servers, nics, members): (u32, u32, &[Rank]), rng: fastrand::Rng) -> Self {
        let mut job = Job::new(servers, nics);
        let (now, mut group) = (job.now, GroupId::WORLD);
        if members != job.ranks() {
            members.iter().for_each(|&it| group = job.engine(it).open(now, "", members).unwrap());
            job.join(group, members);
        }
        (job.store_instance, job.store_is_down) = (None, true);
        let clients = job.ranks().into_iter().map(|it| (it, Client::default())).collect();
        let calls = members.iter().map(|&it| (it, Vec::new())).collect();
        let (members, stores) = (members.to_vec(), vec![Vec::new()]);
        let (paused, outcomes, ended, fenced) = Default::default();
        Self { job, rng, group, members, stores, clients, paused, calls, outcomes, ended, fenced }
    }

    pub fn call(&mut self, rank: Rank) {
        let Some(calls) = self.calls.get_mut(&rank).filter(|_| !self.paused.contains(&rank)) else {
            return;
        };
        let input = buffers(&[(calls.len() as i32 + 1) << rank], 1);
        let request = Request::Collective(call(Collective::AllReduce, 1), input);
        calls.push(self.job.submit(rank, self.group, request).1);
    }

    pub fn act(&mut self) {
        let one = *self.rng.choice(&self.members).unwrap();
        let (stores, is_so) = (self.stores.len(), self.rng.bool());
        let Some(client) = self.clients.get_mut(&one) else { return };
        match self.rng.u32(..16) {
            0..=1 => self.call(one),
            2 => client.is_deaf = is_so,
            3 => client.is_mute = is_so,
            4..=5 => self.connect(one, stores - 1),
            6 => self.connect(one, 0),
            7 => {
                let store = self.rng.usize(..stores);
                self.connect(one, store)
            }
            8..=9 => {
                let mut disk = self.stores[self.rng.usize(..stores)].clone();
                disk.retain(|_| is_so && self.rng.bool());
                self.stores.push(disk);
            }
            10..=11 => {
                let is_paused = is_so && self.rng.bool();
                self.job.set_paused(one, is_paused);
                _ = if is_paused { self.paused.insert(one) } else { self.paused.remove(&one) };
            }
            12 if is_so => {
                self.job.deaf.clear();
                self.job.muted.clear();
            }
            13 if is_so && self.rng.bool() => self.kill(one),
            14 => self.deafen(one),
            _ => {}
        }
    }

    /// Half of the time it is replaced.
    pub fn kill(&mut self, rank: Rank) {
        self.job.kill(rank);
        self.paused.remove(&rank);
        self.calls.remove(&rank);
        self.clients.remove(&rank);
        if self.rng.bool() {
            self.replace(rank);
        }
    }

    fn replace(&mut self, rank: Rank) {
        self.job.start(rank);
        let store = self.rng.usize(..self.stores.len());
        self.clients.insert(rank, Client { store, ..Client::default() });
        let now = self.job.now;
        if self.group != GroupId::WORLD {
            self.job.engine(rank).open(now, "", &self.members).unwrap();
        }
    }

    /// Mends everything, and resyncs unless every call was OK. The old stores remain. Says whether the epoch went on.
    pub fn recover(&mut self) -> bool {
        self.job.cut.clear();
        self.job.muted.clear();
        std::mem::take(&mut self.paused).into_iter().for_each(|it| self.job.set_paused(it, false));
        for rank in self.members.clone() {
            if !self.clients.contains_key(&rank) {
                self.replace(rank);
            }
        }
        self.stores.push(Vec::new());
        for rank in Vec::from_iter(self.clients.keys().copied()) {
            self.connect(rank, self.stores.len() - 1);
            self.clients.entry(rank).and_modify(|it| (it.is_deaf, it.is_mute) = (false, false));
        }
        (0..50).for_each(|_| self.run_for(DEADLINE / 50));
        let goes_on = self.calls.len() == self.members.len()
            && self.fenced.is_empty()
            && self.outcomes.values().all(|&it| it);
        let request = |goes_on| if goes_on { Request::Join } else { Request::ResyncAt(0) };
        let members = self.members.iter();
        let joins = members.map(|&it| self.job.submit(it, self.group, request(goes_on)));
        let joins = Vec::from_iter(joins);
        (0..50).for_each(|_| self.run_for(DEADLINE / 50));
        for join in joins {
            self.job.wait(join).result.unwrap();
            self.job.engine(join.0).acknowledge(self.group).unwrap();
            self.calls.insert(join.0, Vec::new());
        }
        (self.outcomes, self.ended, self.fenced) = Default::default();
        goes_on
    }

    /// Has this member's side hear nothing from the other.
    fn deafen(&mut self, rank: Rank) {
        let layout = self.job.config.layout();
        self.job.deaf.extend(layout.members_of(layout.server_of(rank)));
        self.job.muted.extend((layout.servers() == 1).then_some((1 - rank.min(1), rank)));
    }

    pub fn connect(&mut self, rank: Rank, store: usize) {
        let client = self.clients.get_mut(&rank).unwrap();
        (client.store, client.place) = (store, 0);
        client.outbox.splice(..0, client.read.iter().cloned());
    }

    pub fn run_for(&mut self, span: Duration) {
        self.job.run_for(span);
        for (rank, append) in self.job.lost_appends.drain(..) {
            self.clients.get_mut(&rank).into_iter().for_each(|it| it.outbox.push(append.clone()));
        }
        let now = self.job.now;
        for (&rank, client) in self.clients.iter_mut().filter(|it| !self.paused.contains(it.0)) {
            let store = &mut self.stores[client.store];
            if !client.is_mute {
                client.outbox.iter().for_each(|it| put(store, it));
            }
            if !client.is_deaf {
                let instance = Instance::MIN.saturating_add(client.store as u64);
                self.job.engine(rank).handle_store_instance(instance);
                for entry in &store[std::mem::replace(&mut client.place, store.len())..] {
                    client.outbox.retain(|it| it.key != entry.key);
                    if !client.read.contains(entry) {
                        client.read.push(entry.clone());
                        self.job.engine(rank).handle_entry(now, &entry.value);
                    }
                }
            }
        }
        self.judge();
    }

    fn judge(&mut self) {
        let bits: i32 = self.members.iter().map(|it| 1 << it).sum();
        for (&rank, calls) in &self.calls {
            for (nth, &ticket) in calls.iter().enumerate() {
                if !self.job.has_ended((rank, ticket)) || !self.ended.insert((rank, ticket)) {
                    continue;
                }
                let ended = self.job.wait((rank, ticket));
                self.fenced
                    .extend(matches!(ended.result, Err(Error::Fenced { .. })).then_some(rank));
                let is_ok = match ended.result {
                    Ok(_) => true,
                    Err(Error::Failed { .. }) => false,
                    Err(_) => continue,
                };
                assert!(!is_ok || ended.output == [(nth as i32 + 1) * bits], "a wrong sum");
                assert_eq!(*self.outcomes.entry(nth).or_insert(is_ok), is_ok, "a split");
            }
        }
    }

    /// Says whether the two sides made opposite motions.
    fn run(mut self) -> bool {
        for _ in 0..self.rng.u32(1..=3) {
            for _ in 0..self.rng.u32(1..=3) {
                self.members.clone().into_iter().for_each(|rank| self.call(rank));
                let hops = self.rng.u32(..4);
                (0..hops).for_each(|_| self.run_for(HOP));
                (0..self.rng.u32(..2)).for_each(|_| self.act());
            }
            // The sides differ most if the first still hears the vote of a second that has gone deaf.
            for rank in [*self.members.last().unwrap(), self.members[0]] {
                if self.rng.u32(..8) > 0 {
                    self.deafen(rank);
                }
                (0..self.rng.u32(..4)).for_each(|_| self.run_for(HOP));
            }
            let calm = self.rng.choice([3, 10, 40]).unwrap();
            let wait = DEADLINE * self.rng.u32(83..88) / 100;
            self.run_for(wait);
            for _ in 0..80 {
                (0..self.rng.u32(..calm + 3).saturating_sub(calm)).for_each(|_| self.act());
                self.run_for(DEADLINE / 400);
            }
            self.job.deaf.clear();
            self.job.muted.clear();
        }
        self.was_contested()
    }

    fn was_contested(&self) -> bool {
        let was_moved = |it| self.stores.iter().flatten().any(|entry| entry.key.contains(it));
        was_moved("/Commit(") && was_moved("/Fail(")
    }
}

fn contests(seeds: Range<u64>) -> usize {
    seeds.inspect(|seed| println!("seed {seed}")).filter(|&seed| Trial::new(seed).run()).count()
}

#[test]
fn stores_that_run_at_once_split_no_outcome() {
    on_both_paths(|| {
        let contests = contests(0..2000);
        assert!(contests > 50, "only {contests} calls were contested");
    });
}

#[test]
#[ignore = "takes minutes"]
fn nor_in_many_more_trials() {
    on_both_paths(|| {
        assert!(contests(2000..50_000) > 500);
    });
}

/// One side has its ruling and is gone. The other first reads that motion from a copy, where it carries nothing.
#[test]
fn a_motion_that_was_read_from_a_copy_still_opposes_a_later_one() {
    for (early, late) in [(0, 1), (1, 0)] {
        let is_contested = |&hops: &u32| {
            let mut trial = Trial::of((2, 1, &[0, 1]), fastrand::Rng::with_seed(0));
            trial.run_for(HOP);
            [0, 1].into_iter().for_each(|rank| trial.call(rank));
            for (rank, hops) in [(1, hops), (0, 3)] {
                trial.run_for(HOP * hops + HOP / 2);
                trial.deafen(rank);
            }
            let reach = |trial: &mut Trial, is_deaf, is_mute| {
                let client = trial.clients.get_mut(&late).unwrap();
                (client.is_deaf, client.is_mute) = (is_deaf, is_mute);
            };
            reach(&mut trial, true, true);
            let is_motion = |it: &Append| it.key.contains("/motion/");
            for _ in 0..950 {
                trial.run_for(DEADLINE / 1000);
                let has_moved = trial.stores[0].iter().any(is_motion);
                trial.clients.get_mut(&early).unwrap().is_mute = has_moved;
            }
            let motions =
                Vec::from_iter(trial.stores[0].iter().filter(|it| is_motion(it)).cloned());
            trial.stores.push(motions);
            trial.connect(late, 1);
            reach(&mut trial, false, true);
            trial.run_for(HOP);
            trial.connect(late, 0);
            reach(&mut trial, false, false);
            (0..100).for_each(|_| trial.run_for(DEADLINE / 1000));
            let has_late_won = trial.outcomes.get(&0) == Some(&(late == 0));
            assert!(!(trial.was_contested() && has_late_won), "the later motion carried");
            trial.was_contested()
        };
        assert!((0..4).filter(is_contested).count() > 0);
    }
}
