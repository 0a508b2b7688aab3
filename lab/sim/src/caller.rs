//! A caller that does as it pleases after an error, and never compares notes with the others.
//!
//! For a while it makes overlapping calls, goes on without recovering, recovers late, gives up on a
//! recovery, straggles and abandons, all at random. Then it runs the plain retry loop. Its input says
//! which of its calls each is, so to skip a step and to retry one are the same here.
//!
//! It resyncs if it must, or is told that another has. In some scripts it also does so at random, forgets to
//! acknowledge, and shrinks the communicator to its own side while the other side tries the same.

use std::any::Any;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fastrand::Rng;
use graywire_engine::{
    Call, Cause, Completion, Done, Engine, Error, FencedCall, GroupId, Request, Ticket, shrunk_name,
};
use graywire_plan::{Collective, Member};
use graywire_sum::{Dtype, Op, SumMode};
use graywire_wire::{Rank, Time};

use crate::rng;

/// What all the callers of one communicator share.
#[derive(Clone, Debug)]
pub(crate) struct Script {
    pub seed: u64,
    pub members: Vec<Rank>,
    /// An all-reduce, or a broadcast, which some members can hold before others have called.
    pub collective: Collective,
    pub deadline: Duration,
    /// How many moves each makes before it keeps to the retry loop.
    pub unruly_moves: u32,
    /// One in this many of those is not what the retry loop would do.
    pub odds: u32,
    /// Whether they resync at random, and forget to acknowledge.
    pub resyncs: bool,
    /// If they shrink, how many of the members are on the first side.
    pub first_side: Option<usize>,
}

impl Script {
    /// Whether these ranks could have shrunk by themselves.
    pub fn may_have_won(&self, ranks: &BTreeSet<Rank>) -> bool {
        let count = self.members.iter().filter(|it| ranks.contains(it)).count();
        let has_lowest = self.members.iter().min().is_some_and(|it| ranks.contains(it));
        2 * count + usize::from(has_lowest) > self.members.len()
    }
}

/// One process's `nth` call, from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Nth {
    pub member: Member,
    pub incarnation: u32,
    /// Names its latest resync, from which it counts again. It is 0 before any.
    pub era: u32,
    pub nth: u32,
}

/// A call, and what its caller knew in making it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Made {
    pub nth: Nth,
    /// How many shrinks had won, and how many members they had left.
    pub generation: u32,
    pub size: usize,
    pub group: GroupId,
    /// Whether it had a fenced call to acknowledge.
    pub was_fenced: bool,
    /// Whether it had asked for a resync, which may have taken this call's place away.
    pub was_resyncing: bool,
}

/// What a caller was told of a call.
#[derive(Clone, Debug)]
pub(crate) struct Ending {
    pub at: Time,
    pub call: Made,
    pub told: Told,
}

#[derive(Clone, Debug)]
pub(crate) enum Told {
    /// How it ended, with the calls whose inputs are in its result.
    Result(Result<Vec<Nth>, Error>),
    /// Whether it committed, after it had been fenced.
    Acknowledged(bool),
}

pub(crate) struct Caller {
    script: Script,
    pub origin: GroupId,
    rng: Rng,
    last: Made,
    moves: u32,
    /// Each with its place in the engine's count.
    in_flight: Vec<(Ticket, u64)>,
    /// Its calls, by place.
    made: BTreeMap<u64, Made>,
    /// The calls before this place came before its last acknowledgement.
    acknowledged: u64,
    /// Each with whether it is a resync.
    joins: Vec<(Ticket, bool)>,
    shrink: Option<Ticket>,
    wants_shrink: bool,
    has_joined: bool,
    has_failed: bool,
    /// Whether a call has been OK since it began to keep to the retry loop, or it has no part in the job.
    pub is_settled: bool,
    pub wake: Time,
}

impl Caller {
    /// `None` if `rank` is no member.
    pub fn new(
        script: &Script,
        (rank, incarnation): (Rank, u32),
        engine: &mut Engine,
        now: Time,
    ) -> Option<Self> {
        let member = script.members.iter().position(|&it| it == rank)? as Member;
        let group = engine.open(now, "unruly", &script.members).ok()?;
        let (nth, size) = (Nth { member, incarnation, era: 0, nth: 0 }, script.members.len());
        Some(Self {
            origin: group,
            rng: rng::stream(script.seed, "caller", &[rank.into(), incarnation.into()]),
            script: script.clone(),
            last: Made { nth, generation: 0, size, group, was_fenced: false, was_resyncing: false },
            moves: 0,
            in_flight: Vec::new(),
            made: BTreeMap::new(),
            acknowledged: 0,
            joins: Vec::new(),
            shrink: None,
            wants_shrink: false,
            has_joined: false,
            has_failed: true,
            // A replacement cannot tell whether its side has lost.
            is_settled: script.first_side.is_some() && incarnation > 0,
            wake: now,
        })
    }

    pub fn owns(&self, ticket: Ticket) -> bool {
        self.shrink == Some(ticket)
            || self.joins.iter().any(|&(own, _)| own == ticket)
            || self.in_flight.iter().any(|&(own, _)| own == ticket)
    }

    /// Goes back to recovering, unless a shrink has won.
    pub fn stop_shrinking(&mut self) {
        if self.last.generation == 0 && self.shrink.is_none() && self.script.first_side.is_some() {
            (self.script.first_side, self.wants_shrink, self.has_failed) = (None, false, true);
        }
    }

    /// Makes its next move, if that is due.
    pub fn advance(&mut self, now: Time, engine: &mut Engine) {
        // The end of a resync begins another count of calls, so it must be seen before the next is labelled.
        let may_have_resynced = self.joins.iter().any(|it| it.1) && engine.has_completions();
        if self.wake > now || may_have_resynced {
            return;
        }
        let (deadline, group) = (self.script.deadline, self.last.group);
        self.moves += u32::from(self.has_joined);
        self.wake = now + self.pause();
        let is_unruly =
            self.has_joined && self.shrink.is_none() && self.moves <= self.script.unruly_moves;
        let is_waiting =
            !self.in_flight.is_empty() || !self.joins.is_empty() || self.shrink.is_some();
        let moves = if self.script.resyncs { 15 } else { 12 };
        match (is_unruly && self.rng.u32(0..self.script.odds) == 0).then(|| self.rng.u32(0..moves))
        {
            Some(0..=4) => (0..self.rng.u32(1..=3)).for_each(|_| self.call(now, engine)),
            Some(5..=6) => engine.abandon(now, group),
            Some(7) => self.wake = now + rng::between(&mut self.rng, deadline / 2, 2 * deadline),
            Some(8..=9) => {
                let patience = self.pause();
                self.join(now, patience, engine);
            }
            // It takes no notice of an error.
            Some(10..=11) => self.has_failed = false,
            Some(12..=13) => (self.last.was_resyncing, self.has_failed) = (true, true),
            Some(_) => self.wants_shrink = self.script.first_side.is_some(),
            None if is_waiting => self.wake = Time::NEVER,
            None if self.wants_shrink => {
                let patience =
                    if is_unruly && self.rng.bool() { self.pause() } else { 2 * deadline };
                let request = Request::Shrink { origin: self.origin, ranks: self.side().to_vec() };
                self.shrink = Some(engine.submit(now, group, request, patience));
            }
            None if self.has_failed || self.last.was_resyncing => self.join(
                now,
                if self.script.first_side.is_some() { 2 } else { 4 } * deadline,
                engine,
            ),
            None => self.call(now, engine),
        }
    }

    pub fn handle_completion(
        &mut self,
        now: Time,
        completion: Completion,
        engine: &mut Engine,
    ) -> Vec<Ending> {
        let Completion { ticket, result, buffers } = completion;
        self.wake = if self.wake == Time::NEVER { now + self.pause() } else { self.wake };
        if self.shrink.take_if(|&mut own| own == ticket).is_some() {
            self.end_shrink(now, result, engine);
            return Vec::new();
        }
        let Some(index) = self.in_flight.iter().position(|&(own, _)| own == ticket) else {
            let is_resync = self.joins.extract_if(.., |it| it.0 == ticket).any(|it| it.1);
            return self.end_join(now, is_resync, result, engine);
        };
        let (_, place) = self.in_flight.remove(index);
        self.has_failed |= result.is_err();
        self.is_settled |= result.is_ok() && self.moves > self.script.unruly_moves;
        match result {
            Err(Error::Fenced { .. }) => self.last.was_fenced |= place >= self.acknowledged,
            Err(Error::Failed { cause: Cause::Resync(_), .. } | Error::ResyncNeeded) => {
                self.last.was_resyncing = true
            }
            _ => {}
        }
        let bytes = buffers.and_then(|it| (it as Box<dyn Any>).downcast::<Vec<u8>>().ok());
        let words = bytes.iter().flat_map(|it| it.as_chunks().0).copied().map(u64::from_le_bytes);
        let inputs = (0..).zip(words).filter(|&(_, word)| word != 0).map(|(member, word)| Nth {
            member,
            incarnation: (word >> 56) as u32,
            era: (word >> 32) as u32 & 0xff_ffff,
            nth: word as u32,
        });
        let told = Told::Result(result.map(|_| inputs.collect()));
        vec![Ending { at: now, call: self.made[&place], told }]
    }

    fn end_join(
        &mut self,
        now: Time,
        is_resync: bool,
        result: Result<Done, Error>,
        engine: &mut Engine,
    ) -> Vec<Ending> {
        self.has_joined |= result.is_ok();
        // As in Python, a recovery that timed out may be followed by a call.
        self.has_failed = result.is_err() && (!self.has_joined || self.rng.bool());
        let Ok(Done::Joined { epoch, .. }) = result else {
            self.wants_shrink |= self.script.first_side.is_some();
            return Vec::new();
        };
        if is_resync {
            (self.last.nth.era, self.last.nth.nth) = (self.last.generation << 20 | (epoch + 1), 0);
            self.last.was_resyncing = false;
        } else if self.script.resyncs && self.moves <= self.script.unruly_moves && self.rng.bool() {
            return Vec::new();
        }
        let Ok(calls) = engine.acknowledge(self.last.group) else {
            self.last.was_resyncing = true;
            return Vec::new();
        };
        (self.last.was_fenced, self.acknowledged) = (false, engine.calls(self.last.group));
        let ending = |it: &FencedCall| {
            Some(Ending {
                at: now,
                call: self.made[&it.place],
                told: Told::Acknowledged(it.committed?),
            })
        };
        calls.iter().filter_map(ending).collect()
    }

    fn end_shrink(&mut self, now: Time, result: Result<Done, Error>, engine: &mut Engine) {
        match result {
            Ok(Done::Shrunk { generation }) => {
                let group = engine.open(now, &shrunk_name(self.origin, generation), self.side());
                let group = group.expect("the shrink has opened it already");
                self.last = Made { generation, size: self.side().len(), group, ..self.last };
                (self.wants_shrink, self.has_joined) = (false, true);
            }
            Err(Error::LeftOut) => (self.is_settled, self.wake) = (true, Time::NEVER),
            _ => {}
        }
    }

    fn side(&self) -> &[Rank] {
        let (first, second) = self.script.members.split_at(self.script.first_side.unwrap_or(0));
        if (self.last.nth.member as usize) < first.len() { first } else { second }
    }

    fn call(&mut self, now: Time, engine: &mut Engine) {
        self.last.nth.nth += 1;
        let Nth { member, incarnation, era, nth } = self.last.nth;
        let mut words = vec![0; self.script.members.len()];
        words[member as usize] =
            u64::from(incarnation) << 56 | u64::from(era) << 32 | u64::from(nth);
        let call = Call {
            collective: self.script.collective.clone(),
            elements: words.len(),
            dtype: Dtype::I64,
            op: Op::Sum,
            sum: SumMode::Exact,
            step: None,
        };
        let bytes: Vec<u8> = words.into_iter().flat_map(u64::to_le_bytes).collect();
        let (request, place) =
            (Request::Collective(call, Box::new(bytes)), engine.calls(self.last.group));
        let ticket = engine.submit(now, self.last.group, request, self.script.deadline);
        self.made.insert(place, self.last);
        self.in_flight.push((ticket, place));
    }

    fn join(&mut self, now: Time, patience: Duration, engine: &mut Engine) {
        let is_resync = self.last.was_resyncing && self.joins.is_empty();
        let request = if is_resync { Request::ResyncAt(0) } else { Request::Join };
        self.joins.push((engine.submit(now, self.last.group, request, patience), is_resync));
    }

    /// From well inside a round trip to several of them.
    fn pause(&mut self) -> Duration {
        let most = [50, 500, 5000][self.rng.usize(0..3)];
        Duration::from_micros(self.rng.u64(1..=most))
    }
}
