//! A job that shrinks and takes replacements, while its messages are altered.
//!
//! All its ranks are on one server, so every message passes as a bare packet, with no tag to forge.

use std::sync::Arc;
use std::time::Duration;

use graywire_engine::*;
use graywire_plan::Layout;
use graywire_wire::{Rank, Time};

use crate::same_process::SameProcess;
use crate::tape::Tape;
use crate::{forge, job};

const TICK: Duration = Duration::from_millis(4);
const TICKS: u32 = 60;
const DEADLINE: Duration = Duration::from_millis(120);
/// So many send their questions through relays.
const CROWD: Rank = 70;

struct Process {
    engine: Engine,
    incarnation: u32,
    group: GroupId,
    /// The ranks of the last shrink that it asked for.
    remaining: Vec<Rank>,
}

/// Nothing may panic, hang or run out of memory. Returns how many ranks were told of a shrink.
fn run(mut tape: Tape<'_>) -> u32 {
    let size = if tape.byte() == 0xc7 { CROWD } else { 2 + Rank::from(tape.byte() % 5) };
    let script = Vec::from_iter((0..4).map(|_| [(); 3].map(|()| u32::from(tape.byte()))));
    let (mut now, mut log, mut shrunk) = (Time::ZERO, Vec::<Vec<u8>>::new(), 0);
    let mut ranks = Vec::from_iter((0..size).map(|rank| Process::start(now, size, rank, 0)));
    let mut spared = tape.byte();
    // A message, which may be preceded by an altered copy.
    let mut meddle = |real: Vec<u8>| {
        let forged = (spared == 0 && !tape.0.is_empty()).then(|| {
            let mut forged = real.clone();
            (0..=tape.byte() % 3).for_each(|_| tape.alter(&mut forged));
            forged
        });
        spared = spared.checked_sub(1).unwrap_or_else(|| tape.byte());
        forged.into_iter().chain([real])
    };
    for tick in 1..=TICKS {
        now = now + TICK;
        for &[_, action, victim] in script.iter().filter(|it| it[0] % TICKS == tick) {
            let victim = victim % size;
            act(now, &mut ranks, action, victim, &log);
        }
        for from in 0..size {
            let process = &mut ranks[from as usize];
            shrunk += process.advance(now);
            let packets = Vec::from_iter(std::iter::from_fn(|| process.engine.poll_local()));
            let appends = Vec::from_iter(std::iter::from_fn(|| process.engine.poll_append()));
            for (to, Packet { head, body }) in packets {
                for bytes in meddle([&head[..], &body].concat()) {
                    let Some((&head, body)) = bytes.split_first_chunk() else { continue };
                    let packet = Packet { head, body: body.to_vec().into() };
                    ranks[to as usize].engine.handle_local(now, from, packet);
                }
            }
            for mut entry in appends.into_iter().flat_map(|it| meddle(it.value)) {
                forge::sign_entry(&mut entry);
                ranks.iter_mut().for_each(|it| it.engine.handle_entry(now, &entry));
                log.push(entry);
            }
        }
    }
    shrunk
}

/// Someone with the key alters joins, elections, canvasses, excuses and entries of the log.
pub fn views(input: &[u8]) {
    run(Tape(input));
}

fn act(now: Time, ranks: &mut [Process], action: u32, victim: Rank, log: &[Vec<u8>]) {
    let (size, old) = (ranks.len() as Rank, &ranks[victim as usize]);
    let (incarnation, votes) = (old.incarnation, old.engine.votes());
    for (rank, it) in (0..).zip(ranks) {
        let requests = match (action % 4, rank == victim) {
            (0, false) => {
                it.remaining.retain(|&it| it != victim);
                vec![Request::Shrink { origin: GroupId::WORLD, ranks: it.remaining.clone() }]
            }
            (1, false) => {
                it.engine.handle_exit_with(now, (victim, incarnation), false, Some(votes));
                vec![Request::Join]
            }
            (1, true) => {
                *it = Process::start(now, size, rank, incarnation + 1);
                log.iter().for_each(|entry| it.engine.handle_entry(now, entry));
                continue;
            }
            (2, _) => vec![Request::ResyncAt(0)],
            (3, false) => job::requests(rank % 4, 5).into(),
            _ => continue,
        };
        requests
            .into_iter()
            .for_each(|request| _ = it.engine.submit(now, it.group, request, DEADLINE));
    }
}

impl Process {
    fn start(now: Time, size: Rank, rank: Rank, incarnation: u32) -> Self {
        let map = Arc::new(NicMap::one_each(Arc::new(Layout::uniform(1, size, 1))));
        let mut config = Config { incarnation, map, ..job::config(rank, Policy::default()) };
        config.network.fabric = None;
        let mut engine = Engine::new(config, Arc::new(PrivateHeap), Arc::new(SameProcess), now);
        engine.submit(now, GroupId::WORLD, Request::Join, DEADLINE);
        Self { engine, incarnation, group: GroupId::WORLD, remaining: (0..size).collect() }
    }

    /// Returns how many of its shrinks have just won.
    fn advance(&mut self, now: Time) -> u32 {
        self.engine.advance(now);
        let mut shrunk = 0;
        while let Some(completion) = self.engine.poll_completion() {
            if let Ok(Done::Shrunk { generation }) = completion.result {
                let name = shrunk_name(GroupId::WORLD, generation);
                self.group = self.engine.open(now, &name, &self.remaining).unwrap_or(self.group);
                shrunk += 1;
            }
        }
        while self.engine.poll_event().is_some() {}
        shrunk
    }
}

#[test]
fn a_job_that_is_left_alone_shrinks() {
    assert_eq!(run(Tape(&[0, 2, 15, 0, 3])), 3);
    assert_eq!(run(Tape(&[0xc7, 15, 0, 3])), CROWD - 1);
}
