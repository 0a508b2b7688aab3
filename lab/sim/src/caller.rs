//! A caller that does as it pleases after an error, and never compares notes with the others.
//!
//! For a while it makes overlapping calls, goes on without recovering, recovers late, gives up on a
//! recovery, straggles and abandons, all at random. Then it runs the plain retry loop. Its input says
//! which of its calls each is, so to skip a step and to retry one are the same here.

use std::any::Any;
use std::time::Duration;

use fastrand::Rng;
use graywire_engine::{Call, Completion, Engine, Error, GroupId, Request, Ticket};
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
}

/// One process's `nth` call, from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Nth {
    pub member: Member,
    pub incarnation: u32,
    pub nth: u32,
}

/// A call that has ended, with the calls whose inputs are in its result.
#[derive(Clone, Debug)]
pub(crate) struct Ending {
    pub at: Time,
    pub call: Nth,
    pub result: Result<Vec<Nth>, Error>,
}

pub(crate) struct Caller {
    script: Script,
    group: GroupId,
    rng: Rng,
    last: Nth,
    moves: u32,
    in_flight: Vec<(Ticket, Nth)>,
    joins: Vec<Ticket>,
    has_joined: bool,
    has_failed: bool,
    /// Whether a call has been OK since it began to keep to the retry loop.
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
        Some(Self {
            group: engine.open(now, "unruly", &script.members).ok()?,
            rng: rng::stream(script.seed, "caller", &[rank.into(), incarnation.into()]),
            script: script.clone(),
            last: Nth { member, incarnation, nth: 0 },
            moves: 0,
            in_flight: Vec::new(),
            joins: Vec::new(),
            has_joined: false,
            has_failed: true,
            is_settled: false,
            wake: now,
        })
    }

    pub fn owns(&self, ticket: Ticket) -> bool {
        self.joins.contains(&ticket) || self.in_flight.iter().any(|&(own, _)| own == ticket)
    }

    /// Makes its next move, if that is due.
    pub fn advance(&mut self, now: Time, engine: &mut Engine) {
        if self.wake > now {
            return;
        }
        let deadline = self.script.deadline;
        self.moves += u32::from(self.has_joined);
        self.wake = now + self.pause();
        let is_unruly = self.has_joined && self.moves <= self.script.unruly_moves;
        match (is_unruly && self.rng.u32(0..self.script.odds) == 0).then(|| self.rng.u32(0..12)) {
            Some(0..=4) => (0..self.rng.u32(1..=3)).for_each(|_| self.call(now, engine)),
            Some(5..=6) => engine.abandon(now, self.group),
            Some(7) => self.wake = now + rng::between(&mut self.rng, deadline / 2, 2 * deadline),
            Some(8..=9) => {
                let patience = self.pause();
                self.join(now, patience, engine);
            }
            // It takes no notice of an error.
            Some(_) => self.has_failed = false,
            None if !self.in_flight.is_empty() || !self.joins.is_empty() => self.wake = Time::NEVER,
            None if self.has_failed => self.join(now, 4 * deadline, engine),
            None => self.call(now, engine),
        }
    }

    pub fn handle_completion(
        &mut self,
        now: Time,
        completion: Completion,
        engine: &mut Engine,
    ) -> Option<Ending> {
        let Completion { ticket, result, buffers } = completion;
        self.wake = if self.wake == Time::NEVER { now + self.pause() } else { self.wake };
        let Some(place) = self.in_flight.iter().position(|&(own, _)| own == ticket) else {
            self.joins.retain(|&own| own != ticket);
            self.has_joined |= result.is_ok();
            if result.is_ok() && engine.acknowledge(self.group).is_err() {
                // A call's end was lost with those who knew it. The resync that must follow skips calls.
                let counted = engine.calls(self.group);
                self.joins.push(engine.submit(
                    now,
                    self.group,
                    Request::Resync,
                    self.script.deadline,
                ));
                self.last.nth += (engine.calls(self.group) - counted) as u32;
            }
            // As in Python, a recovery that timed out may be followed by a call.
            self.has_failed = result.is_err() && (!self.has_joined || self.rng.bool());
            return None;
        };
        self.has_failed |= result.is_err();
        self.is_settled |= result.is_ok() && self.moves > self.script.unruly_moves;
        let bytes = buffers.and_then(|it| (it as Box<dyn Any>).downcast::<Vec<u8>>().ok());
        let words = bytes.iter().flat_map(|it| it.as_chunks().0).copied().map(u64::from_le_bytes);
        let inputs = (0..).zip(words).filter(|&(_, word)| word != 0).map(|(member, word)| Nth {
            member,
            incarnation: (word >> 32) as u32,
            nth: word as u32,
        });
        let (_, call) = self.in_flight.remove(place);
        Some(Ending { at: now, call, result: result.map(|_| inputs.collect()) })
    }

    fn call(&mut self, now: Time, engine: &mut Engine) {
        self.last.nth += 1;
        let mut words = vec![0; self.script.members.len()];
        words[self.last.member as usize] =
            u64::from(self.last.incarnation) << 32 | u64::from(self.last.nth);
        let call = Call {
            collective: self.script.collective.clone(),
            elements: words.len(),
            dtype: Dtype::I64,
            op: Op::Sum,
            sum: SumMode::Exact,
            step: None,
        };
        let bytes: Vec<u8> = words.into_iter().flat_map(u64::to_le_bytes).collect();
        let request = Request::Collective(call, Box::new(bytes));
        let ticket = engine.submit(now, self.group, request, self.script.deadline);
        self.in_flight.push((ticket, self.last));
    }

    fn join(&mut self, now: Time, patience: Duration, engine: &mut Engine) {
        self.joins.push(engine.submit(now, self.group, Request::Join, patience));
    }

    /// From well inside a round trip to several of them.
    fn pause(&mut self) -> Duration {
        let most = [50, 500, 5000][self.rng.usize(0..3)];
        Duration::from_micros(self.rng.u64(1..=most))
    }
}
