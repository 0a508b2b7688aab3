//! Whole programs, drawn from a seed, with the default settings. Every value names its step.
//!
//! A step has sums, sums that the next step waits for, and rings of messages, in the job and in its
//! rows, columns and lone members. One `try` stands around it. The callers recover with more or less
//! care while there are faults, and no call may succeed with another step's value.

use std::collections::VecDeque;
use std::time::Duration;

use fastrand::Rng;
use graywire_engine::*;
use graywire_wire::Rank;

use crate::counting::{WORLD, add};
use crate::harness::{Job, buffers};
use crate::rivals::seeds;

const RANKS: [Rank; 4] = [0, 1, 2, 3];
const TURN: Duration = Duration::from_millis(20);

/// Each names one of a rank's [communicators](members), of which the job's is the first.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Act {
    Sum(usize),
    Start(usize),
    Wait,
    Send(usize),
    Receive(usize),
    Finish,
    Open(usize),
    Recover(usize),
    ResyncWithNoStep(usize),
    Resync(usize),
    Echo(u64),
}

#[derive(Clone, Copy)]
struct Open {
    act: Act,
    group: usize,
    ticket: Ticket,
    place: Option<u64>,
    step: u64,
}

#[derive(Default)]
struct Caller {
    groups: [Option<GroupId>; 4],
    step: u64,
    todo: VecDeque<Act>,
    awaited: Option<Open>,
    started: VecDeque<Open>,
    failed: Option<usize>,
}

struct Run {
    job: Job,
    rng: Rng,
    program: Vec<Act>,
    skips: bool,
    is_careful: bool,
    callers: [Caller; 4],
    checked: u64,
}

fn members(rank: Rank, group: usize) -> Vec<Rank> {
    match group {
        0 => RANKS.to_vec(),
        1 => vec![rank % 2, rank % 2 + 2],
        2 => vec![rank & 2, rank | 1],
        _ => vec![rank],
    }
}

fn draw(rng: &mut Rng) -> Vec<Act> {
    let mut program = Vec::new();
    for _ in 0..rng.usize(1..5) {
        let (group, at) = (rng.usize(..4), rng.usize(..=program.len()));
        match rng.u32(..3) {
            0 => program.insert(at, Act::Sum(group)),
            1 => {
                program.insert(at, Act::Send(group));
                program.insert(rng.usize(at + 1..=program.len()), Act::Receive(group));
            }
            _ => {
                program.insert(at, Act::Start(group));
                program.insert(rng.usize(..=program.len()), Act::Wait);
            }
        }
    }
    program.push(Act::Finish);
    program
}

impl Run {
    fn plan(&mut self, rank: Rank) {
        let (caller, engine) = (&mut self.callers[rank as usize], self.job.engine(rank));
        caller.groups[0] = Some(WORLD);
        let needs_step = caller.groups.iter().any(|it| it.is_none_or(|it| engine.must_resync(it)));
        match (caller.failed.take(), if self.is_careful { 0 } else { self.rng.u32(..5) }) {
            (Some(group), 3) => caller.todo.push_back(Act::Recover(group)),
            // Ranks that give no step must not have an earlier step's calls open.
            (Some(group), 4) if !self.program.contains(&Act::Wait) => {
                caller.todo.push_back(Act::ResyncWithNoStep(group))
            }
            (None, _) if !needs_step => {}
            _ => {
                caller.todo.push_back(Act::Resync(0));
                caller.todo.extend((1..4).flat_map(|it| [Act::Open(it), Act::Resync(it)]));
                if self.is_careful {
                    caller.started.clear();
                }
            }
        }
        caller.todo.extend(&self.program);
    }

    fn act(&mut self, rank: Rank, act: Act) -> Option<Open> {
        let (caller, job) = (&mut self.callers[rank as usize], &mut self.job);
        let (step, now) = (caller.step, job.now);
        let neighbour = |group, by: i32| {
            let members = members(rank, group);
            let place = members.iter().position(|&it| it == rank).unwrap() as i32;
            (place + by).rem_euclid(members.len() as i32) as u32
        };
        let (group, request) = match act {
            Act::Wait => return caller.started.pop_front(),
            Act::Finish => {
                caller.step += 1;
                return None;
            }
            Act::Sum(group) | Act::Start(group) => {
                let place = Some(job.engine(rank).calls(caller.groups[group]?));
                let (_, ticket) = add(job, rank, caller.groups[group]?, step as i32);
                caller.started.push_back(Open { act, group, ticket, place, step });
                return caller.started.pop_back_if(|_| act == Act::Sum(group));
            }
            Act::Send(it) => {
                let buffers = buffers(&[step as i32], 0);
                (it, Request::Send { to: neighbour(it, 1), tag: 0, buffers })
            }
            Act::Receive(it) => {
                let (from, buffers) = (Some(neighbour(it, -1)), buffers(&[], 1));
                (it, Request::Receive { from, tag: 0, buffers })
            }
            Act::Open(it) if caller.groups[it].is_some() => return None,
            Act::Open(it) => {
                let opened = job.engine(rank).open_within(now, WORLD, "", &members(rank, it));
                caller.groups[it] = Some(opened.unwrap());
                (it, Request::Join)
            }
            Act::Recover(it) => (it, Request::Join),
            Act::ResyncWithNoStep(it) => (it, Request::Resync),
            Act::Resync(it) => (it, Request::ResyncAt(step)),
            Act::Echo(highest) => (0, Request::ResyncAt(highest)),
        };
        let (_, ticket) = job.submit(rank, caller.groups[group]?, request);
        Some(Open { act, group, ticket, place: None, step })
    }

    fn hear(&mut self, rank: Rank, Open { act, group, ticket, place, step }: Open) {
        let (ended, caller) = (self.job.wait((rank, ticket)), &mut self.callers[rank as usize]);
        let terms = match act {
            Act::Sum(_) | Act::Start(_) => members(rank, group).len() as u64,
            Act::Receive(_) => 1,
            _ => 0,
        };
        let Err(error) = ended.result else {
            if terms > 0 {
                assert_eq!(
                    ended.output,
                    [(terms * step) as i32],
                    "rank {rank}, {act:?}, step {step}"
                );
                self.checked += 1;
            } else if let Act::Echo(highest) = act {
                caller.step = highest;
            }
            return;
        };
        let heard = Heard::of(caller.groups[group].unwrap(), Some(ticket), &error).at(place);
        self.job.engine(rank).handle_heard(heard);
        if let (Act::Resync(0), Error::StepMismatch { highest, .. }) = (act, &error) {
            return caller.todo.push_front(Act::Echo(*highest));
        }
        caller.step += u64::from(self.skips && (terms > 0 || matches!(act, Act::Send(_))));
        caller.failed = Some(group);
        caller.todo.clear();
    }

    fn turn(&mut self, late: Option<Rank>) {
        for rank in RANKS.into_iter().filter(|&it| Some(it) != late) {
            for _ in 0..self.rng.u32(..4) {
                let (caller, job) = (&mut self.callers[rank as usize], &self.job);
                if let Some(open) = caller.awaited.take_if(|it| job.has_ended((rank, it.ticket))) {
                    self.hear(rank, open);
                } else if caller.awaited.is_none() {
                    match caller.todo.pop_front() {
                        Some(act) => self.callers[rank as usize].awaited = self.act(rank, act),
                        None => self.plan(rank),
                    }
                }
            }
        }
        self.job.run_for(TURN);
    }

    fn disturb(&mut self) {
        let (rank, turns) = (self.rng.u32(..4), self.rng.u32(50..150));
        match self.rng.u32(..4) {
            0 => {
                self.job.kill_in_sight_of_all(rank);
                self.job.forget_results(rank);
                self.job.start(rank);
                self.callers[rank as usize] = Caller::default();
            }
            1 => {
                self.job.dead_links.insert(rank);
                (0..turns).for_each(|_| self.turn(None));
                self.job.dead_links.clear();
            }
            kind => {
                self.job.set_paused(rank, kind == 2);
                (0..turns).for_each(|_| self.turn(Some(rank)));
                self.job.set_paused(rank, false);
            }
        }
    }
}

fn run(seed: u64) -> u64 {
    let mut rng = Rng::with_seed(seed);
    let (program, skips, callers) = (draw(&mut rng), rng.bool(), Default::default());
    println!("seed {seed}: {program:?}");
    let job = Job::adjusted(4, 1, |job| job.hears_late = true);
    let mut run = Run { job, rng, program, skips, is_careful: false, callers, checked: 0 };
    for _ in 0..8 {
        (0..run.rng.u32(..150)).for_each(|_| run.turn(None));
        run.disturb();
    }
    run.is_careful = true;
    (0..1500).for_each(|_| run.turn(None));
    let before = run.checked;
    (0..50).for_each(|_| run.turn(None));
    // Otherwise some ranks may never learn that the others wait for them in the job's resync.
    let uses_the_job =
        [Act::Sum(0), Act::Start(0), Act::Send(0)].map(|it| run.program.contains(&it));
    assert!(run.checked > before + 8 || !uses_the_job.contains(&true), "the job does not go on");
    run.checked
}

#[test]
fn no_call_succeeds_with_another_steps_value() {
    let seeds = 5 * seeds().start..5 * seeds().end;
    assert!(seeds.clone().map(run).sum::<u64>() > 500 * seeds.count() as u64);
}
