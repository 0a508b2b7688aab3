//! Random callers send, receive, recover and resync among random faults. Each message says where it belongs.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use graywire_engine::*;
use graywire_wire::{Rank, Time};

use crate::counting::WORLD;
use crate::harness::{DEADLINE, Ended, Job, buffers};

/// The other rank, and a tag.
type Stream = (Rank, u32);
/// The sender's incarnation, the epoch of its last resync, and how many it has sent on the stream since.
type Place = [i32; 3];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Act {
    Send(Stream),
    Receive(Stream),
    Recover,
    Resync,
}

#[derive(Default)]
struct Caller {
    incarnation: i32,
    started_ms: i32,
    era: i32,
    under_way: BTreeMap<Act, (Rank, Ticket)>,
    sent: BTreeMap<Stream, i32>,
    last: BTreeMap<Stream, Place>,
    /// Each rank's incarnation when a receive from it last failed, or there was a resync.
    warned: BTreeMap<Rank, i32>,
    is_joined: bool,
    has_joined: bool,
    wants_resync: bool,
}

struct Run {
    job: Job,
    rng: Rng,
    callers: Vec<Caller>,
    paused: Option<Rank>,
    lost_entries: Vec<Append>,
    received: u64,
}

impl Run {
    fn now_ms(&self) -> i32 {
        (self.job.now - Time::ZERO).as_millis() as i32
    }

    fn start(&mut self, rank: Rank, act: Act, deadline: Duration) {
        let (now, now_ms) = (self.job.now, self.now_ms());
        let caller = &mut self.callers[rank as usize];
        if caller.under_way.contains_key(&act) {
            return;
        }
        let request = match act {
            Act::Send((to, tag)) => {
                let index = caller.sent.get(&(to, tag)).copied().unwrap_or(0);
                let mut words = vec![caller.incarnation, caller.era, index, now_ms];
                words.resize(length(tag), 0);
                Request::Send { to, tag, buffers: buffers(&words, 0) }
            }
            Act::Receive((from, tag)) => {
                Request::Receive { from: Some(from), tag, buffers: buffers(&[], length(tag)) }
            }
            Act::Recover => Request::Join,
            Act::Resync => Request::Resync,
        };
        let ticket = self.job.engine(rank).submit(now, WORLD, request, deadline);
        caller.under_way.insert(act, (rank, ticket));
    }

    fn act(&mut self, rank: Rank) {
        let size = self.callers.len() as Rank;
        let stream = ((rank + self.rng.u32(1..size)) % size, self.rng.u32(0..2));
        let caller = &self.callers[rank as usize];
        if caller.under_way.keys().any(|it| matches!(it, Act::Recover | Act::Resync)) {
            return;
        }
        let act = match caller {
            Caller { wants_resync: true, has_joined: true, .. } => Act::Resync,
            Caller { is_joined: false, .. } if self.rng.u32(0..4) > 0 => Act::Recover,
            _ if self.rng.bool() => Act::Send(stream),
            _ => Act::Receive(stream),
        };
        let deadline = if self.rng.u32(0..40) == 0 { DEADLINE / 20 } else { 10 * DEADLINE };
        self.start(rank, act, deadline);
    }

    fn collect(&mut self, rank: Rank) {
        let under_way = &mut self.callers[rank as usize].under_way;
        let ended = Vec::from_iter(under_way.extract_if(.., |_, it| self.job.has_ended(*it)));
        let mut ended = Vec::from_iter(ended.into_iter().map(|(act, it)| (act, self.job.wait(it))));
        ended.sort_by_key(|it| it.1.at);
        let incarnations =
            BTreeMap::from_iter((0..).zip(self.callers.iter().map(|it| it.incarnation)));
        for (act, ended) in ended {
            let caller = &mut self.callers[rank as usize];
            match (act, ended.result) {
                (Act::Send(stream), Ok(_)) => *caller.sent.entry(stream).or_default() += 1,
                (Act::Receive(stream), Ok(_)) => {
                    caller.check(stream, &ended.output);
                    self.received += 1;
                }
                (Act::Resync, Ok(Done::Joined { epoch, .. })) => {
                    caller.warned = incarnations.clone();
                    (caller.era, caller.sent) = (epoch as i32, BTreeMap::new());
                    (caller.is_joined, caller.wants_resync) = (true, false);
                }
                (_, Ok(_)) => (caller.is_joined, caller.has_joined) = (true, true),
                (_, Err(error)) => {
                    if let Act::Receive((from, _)) = act {
                        caller.warned.insert(from, incarnations[&from]);
                    }
                    match error {
                        // It may give a resync up, and recover.
                        Error::TimedOut(_) if act == Act::Resync => {
                            (caller.is_joined, caller.wants_resync) = (false, self.rng.bool());
                        }
                        Error::StreamBroken { .. } | Error::TimedOut(_) => {
                            if matches!(act, Act::Send(_) | Act::Receive(_)) {
                                self.callers.iter_mut().for_each(|it| it.wants_resync = true);
                            }
                        }
                        Error::Failed { cause: Cause::Resync(_), .. } => caller.wants_resync = true,
                        _ => caller.is_joined = false,
                    }
                }
            }
        }
    }

    fn disturb(&mut self) {
        let rank = self.rng.u32(0..self.callers.len() as Rank);
        match self.rng.u32(0..12) {
            0 => _ = self.job.deaf.insert(rank),
            1 => _ = self.job.lagging.insert(rank, DEADLINE / self.rng.u32(1..100)),
            2 if self.paused.is_none() => {
                self.paused = Some(rank);
                self.job.set_paused(rank, true);
            }
            3..=4 if self.paused != Some(rank) => {
                self.collect(rank);
                if self.rng.bool() {
                    self.job.kill(rank)
                } else {
                    self.job.close(rank)
                }
                self.job.run_for(Duration::from_micros(1 << self.rng.u32(0..19)));
                self.job.start(rank);
                let (incarnation, started_ms) =
                    (self.callers[rank as usize].incarnation + 1, self.now_ms());
                self.callers[rank as usize] =
                    Caller { incarnation, started_ms, ..Caller::default() };
            }
            5 if self.paused != Some(rank) => {
                let now = self.job.now;
                self.job.engine(rank).abandon(now, WORLD);
            }
            6 => self.lost_entries.extend(self.job.wipe_store()),
            _ => self.heal(),
        }
    }

    fn heal(&mut self) {
        self.job.deaf.clear();
        self.job.lagging.clear();
        self.job.write(std::mem::take(&mut self.lost_entries));
        self.paused.take().into_iter().for_each(|rank| self.job.set_paused(rank, false));
    }

    /// Has all recover. Then no stream between the first processes may lack a message, unless it is broken.
    fn drain(&mut self) {
        self.heal();
        self.job.run_for(DEADLINE);
        let now = self.job.now;
        self.job.ranks().into_iter().for_each(|rank| self.job.engine(rank).abandon(now, WORLD));
        self.job.run_for(DEADLINE);
        self.turn(|_, _| {});
        self.job.join(WORLD, &self.job.ranks());
        let first = |it: &Rank| self.callers[*it as usize].incarnation == 0;
        let first = Vec::from_iter(self.job.ranks().into_iter().filter(first));
        for &from in &first {
            let Caller { era, ref sent, .. } = self.callers[from as usize];
            for ((to, tag), count) in sent.clone().into_iter().filter(|it| first.contains(&it.0.0))
            {
                let is_done = |it: &Caller| {
                    it.era != era || it.last.get(&(from, tag)) >= Some(&[0, era, count - 1])
                };
                while !is_done(&self.callers[to as usize]) {
                    let request = Request::Receive {
                        from: Some(from),
                        tag,
                        buffers: buffers(&[], length(tag)),
                    };
                    let receive = self.job.submit(to, WORLD, request);
                    match self.job.wait(receive) {
                        Ended { result: Err(Error::StreamBroken { .. }), .. } => break,
                        Ended { result: Err(error), .. } => {
                            panic!("{from} to {to}, tag {tag}: {error}")
                        }
                        Ended { output, .. } => {
                            self.callers[to as usize].check((from, tag), &output)
                        }
                    }
                }
            }
        }
    }

    fn turn(&mut self, act: impl Fn(&mut Self, Rank)) {
        for rank in self.job.ranks() {
            if self.paused != Some(rank) {
                self.collect(rank);
                act(self, rank);
            }
        }
        self.job.run_for(Duration::from_micros(1 << self.rng.u32(5..16)));
    }
}

impl Caller {
    #[track_caller]
    fn check(&mut self, stream: Stream, words: &[i32]) {
        let &[incarnation, era, index, sent_ms, ..] = words else { unreachable!() };
        let place = [incarnation, era, index];
        let warned = self.warned.get(&stream.0).copied();
        assert!(sent_ms >= self.started_ms, "{stream:?}: {place:?} was for a predecessor");
        let before = self.last.insert(stream, place);
        let is_in_place = match before {
            None => index == 0 || self.incarnation > 0,
            Some([last, ..]) if last != incarnation => {
                last < incarnation && index == 0 && warned > Some(last)
            }
            Some([_, last, _]) if last != era => last < era && index == 0,
            Some([.., last]) => index == last + 1,
        };
        assert!(is_in_place, "{stream:?}: {place:?} is out of its place after {before:?}");
        assert!(
            era >= self.era || incarnation > 0 && era == 0,
            "{stream:?}: {place:?} is from before a resync"
        );
    }
}

/// Those of one tag take several frames.
fn length(tag: u32) -> usize {
    [4, 5000][tag as usize]
}

fn run(seed: u64) -> u64 {
    let mut rng = Rng::with_seed(seed);
    let job = Job::new(rng.u32(2..=4), rng.u32(1..=2));
    let joined = |_| Caller { is_joined: true, has_joined: true, ..Caller::default() };
    let callers = job.ranks().into_iter().map(joined).collect();
    let mut run = Run { job, rng, callers, paused: None, lost_entries: Vec::new(), received: 0 };
    for _ in 0..400 {
        if run.rng.u32(0..12) == 0 {
            run.disturb();
        }
        run.turn(Run::act);
    }
    run.drain();
    run.received
}

#[test]
fn no_message_comes_out_of_its_place_without_an_error_first() {
    let seeds = std::env::var("SEEDS").map_or(20, |it| it.parse().unwrap());
    let received: u64 = (0..seeds).inspect(|seed| println!("seed {seed}")).map(run).sum();
    assert!(received > 100 * seeds, "only {received} were received");
}
