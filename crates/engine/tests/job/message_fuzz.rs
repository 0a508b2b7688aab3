//! Random callers send, receive, recover and resync among random faults. Each message says where it belongs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fastrand::Rng;
use graywire_engine::*;
use graywire_plan::Collective;
use graywire_wire::{Rank, Time};

use crate::counting::WORLD;
use crate::harness::{DEADLINE, Ended, Job, buffers, call, like_etcd};
use crate::rivals::seeds;

/// The other rank, and a tag.
type Stream = (Rank, u32);
/// The sender's incarnation, the epoch of its last resync, and how many it has sent on the stream since.
type Place = [i32; 3];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Act {
    Send(Stream),
    Receive(Stream),
    Sum,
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
    /// The processes that have sent it anything OK on each stream, as far as the run has seen.
    senders: BTreeMap<Stream, BTreeSet<i32>>,
    /// Each rank's incarnation when a receive from it last failed, a call named its end, or there was a resync.
    warned: BTreeMap<Rank, i32>,
    /// Each rank's incarnation when it was last told that it had joined.
    met: BTreeMap<Rank, i32>,
    is_joined: bool,
    has_joined: bool,
    wants_resync: bool,
}

struct Run {
    job: Job,
    rng: Rng,
    /// Whether callers also make collectives and have sends confirmed, and the store may be like etcd.
    varies: bool,
    /// The resyncs after which something has happened that may break a stream, and those after which one was broken.
    may_break_in: BTreeSet<i32>,
    broken_in: BTreeSet<i32>,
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
                match self.varies && self.rng.bool() {
                    true => Request::Deliver { to, tag, buffers: buffers(&words, 0) },
                    false => Request::Send { to, tag, buffers: buffers(&words, 0) },
                }
            }
            Act::Receive((from, tag)) => {
                Request::Receive { from: Some(from), tag, buffers: buffers(&[], length(tag)) }
            }
            Act::Sum => Request::Collective(call(Collective::AllReduce, 1), buffers(&[1], 1)),
            Act::Recover => Request::Join,
            Act::Resync => Request::ResyncAt(0),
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
            Caller { has_joined: true, .. } if self.varies && self.rng.u32(0..30) == 0 => Act::Sum,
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
            match (act, &ended.result) {
                (Act::Send((to, tag)), Ok(_)) => {
                    let senders = self.callers[to as usize].senders.entry((rank, tag));
                    senders.or_default().insert(incarnations[&rank]);
                }
                (Act::Send(_) | Act::Receive(_) | Act::Resync, Err(Error::TimedOut(_))) => {
                    self.allow_breaks()
                }
                (_, Err(Error::StreamBroken { .. })) => {
                    let Caller { era, incarnation, .. } = self.callers[rank as usize];
                    self.broken_in.extend((era > 0 || incarnation == 0).then_some(era));
                }
                _ => {}
            }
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
                (Act::Sum, Ok(_)) => {}
                (_, Ok(_)) => {
                    (caller.is_joined, caller.has_joined) = (true, true);
                    // One warning will do for all the processes that come and go during a recovery.
                    for (rank, &present) in &incarnations {
                        let met = caller.met.insert(*rank, present).unwrap_or(0);
                        if caller.warned.get(rank) >= Some(&met) {
                            let senders = caller.senders.iter_mut().filter(|it| it.0.0 == *rank);
                            senders.for_each(|it| it.1.retain(|&it| it >= present));
                        }
                    }
                    _ = self.job.engine(rank).acknowledge(WORLD);
                }
                (_, Err(error)) => {
                    if let Act::Receive((from, _)) = act {
                        caller.warned.insert(from, incarnations[&from]);
                    }
                    if let (
                        Act::Sum,
                        Error::Failed { cause: Cause::Exited(who) | Cause::Restarted(who), .. },
                    ) = (act, &error)
                    {
                        caller.warned.insert(who.rank, incarnations[&who.rank] + 1);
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
                        Error::Failed { cause: Cause::Resync(_), .. } | Error::ResyncNeeded => {
                            caller.wants_resync = true
                        }
                        _ => caller.is_joined = false,
                    }
                }
            }
        }
    }

    fn allow_breaks(&mut self) {
        self.may_break_in.extend(self.callers.iter().map(|it| it.era));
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
                self.allow_breaks();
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
        assert!(self.broken_in.is_subset(&self.may_break_in), "a stream broke for no reason");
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
        let earlier = self.senders.get(&stream).and_then(|it| it.range(..incarnation).last());
        assert!(
            self.incarnation > 0 || earlier.is_none_or(|&it| warned >= Some(it)),
            "{stream:?}: nothing has said that {place:?} is from another process"
        );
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

fn run(seed: u64, varies: bool) -> u64 {
    println!("seed {seed}");
    let mut rng = Rng::with_seed(seed);
    let job = Job::adjusted(rng.u32(2..=4), rng.u32(1..=2), |job| {
        job.config.retry_in_place = true;
        job.store_instance.take_if(|_| varies && rng.bool());
    });
    let joined = |_| Caller { is_joined: true, has_joined: true, ..Caller::default() };
    let callers = job.ranks().into_iter().map(joined).collect();
    let mut run = Run {
        job,
        rng,
        varies,
        may_break_in: BTreeSet::new(),
        broken_in: BTreeSet::new(),
        callers,
        paused: None,
        lost_entries: Vec::new(),
        received: 0,
    };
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
    let received: u64 = seeds().map(|it| run(it, false)).sum();
    assert!(received > 100 * seeds().count() as u64, "only {received} were received");
}

/// A deaf rank learns late of its joins with two processes in turn, whose messages to it are lost.
#[test]
fn nor_after_joins_that_were_learnt_of_late() {
    run(264, false);
}

#[test]
fn nor_does_one_beside_collectives_and_sends_that_are_confirmed() {
    let received: u64 = seeds().map(|it| run(it, true)).sum();
    assert!(received > 50 * seeds().count() as u64, "only {received} were received");
}

#[test]
fn the_last_recovery_of_a_rare_seed_ends_in_time() {
    run(230, true);
    run(4665, true);
}

/// Every process and the store's entries are lost, twice the job starts anew, and the entries come back.
#[test]
#[should_panic = "two views have one number"]
fn known_issue_a_job_that_has_lost_everything_repeats_no_views_number() {
    run(10_406, true);
}

#[test]
fn nor_without_an_arbiter() {
    assert!(like_etcd(|| (100..120).map(|it| run(it, false)).sum::<u64>()) > 2000);
}
