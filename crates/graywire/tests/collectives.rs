//! Every call, between real processes on servers of unequal size.

mod job;

use std::sync::mpsc;
use std::time::Duration;

use graywire::{Communicator, Error, Event, Op, SumMode};
use job::{Job, input, step, sum};

fn every_collective(world: Communicator) {
    let (rank, size, all) = (world.rank(), world.size(), world.members());
    let (root, count) = (size - 1, size as usize);
    for (round, n) in (0..).zip([0, 1, 5, 1000, 300_001]) {
        let own = input(rank, round, n);
        let everyones: Vec<_> = all.iter().flat_map(|&rank| input(rank, round, n)).collect();
        let if_root = |data: &[f32]| {
            if rank == root { data.to_vec() } else { Vec::new() }
        };
        step(&world, round, n).unwrap();
        step(&world.with_sum(SumMode::Ordered), round, n).unwrap();
        world.barrier().unwrap();

        let mut data = own.clone();
        world.reduce(&mut data, Op::Sum, root).unwrap();
        assert!(data == if rank == root { sum(all, round, n) } else { own.clone() });

        let mut data = own.clone();
        world.broadcast(&mut data, root).unwrap();
        assert!(data == input(root, round, n));

        let mut data = vec![0.0; count * n];
        world.all_gather(&own, &mut data).unwrap();
        assert!(data == everyones);

        let mut data = if_root(&vec![0.0; count * n]);
        world.gather(&own, &mut data, root).unwrap();
        assert!(data == if_root(&everyones));

        let mut data = vec![0.0; n];
        world.scatter(&if_root(&everyones), &mut data, root).unwrap();
        assert!(data == own);

        world.reduce_scatter(&input(rank, round, count * n), &mut data, Op::Sum).unwrap();
        assert!(data == sum(all, round, count * n)[rank as usize * n..][..n]);
    }
    all_to_all(&world);
}

fn all_to_all(world: &Communicator) {
    let run = |from: u32, to: u32| {
        vec![i64::from(from * 100 + to); ((from + 2 * to) % 3 * 5000) as usize]
    };
    let sent: Vec<_> = (0..world.size()).map(|to| run(world.rank(), to)).collect();
    let expected: Vec<_> = (0..world.size()).map(|from| run(from, world.rank())).collect();
    let lengths = |runs: &[Vec<i64>]| runs.iter().map(Vec::len).collect::<Vec<_>>();
    let mut data = vec![0; expected.concat().len()];
    world.all_to_all(&sent.concat(), &lengths(&sent), &mut data, &lengths(&expected)).unwrap();
    assert!(data == expected.concat());
}

#[test]
fn on_uneven_servers() {
    Job::of(&[3, 1, 2]).run(every_collective);
}

#[test]
fn at_an_ordinary_mtu() {
    let adjust = |settings: &mut graywire::Settings| settings.mtu = Some(1500);
    Job { adjust, ..Job::of(&[2, 2]) }.run(every_collective);
}

#[test]
fn with_one_rank_a_server() {
    Job::of(&[1, 1, 1]).run(every_collective);
}

#[test]
fn on_one_server() {
    Job::of(&[3]).run(every_collective);
}

#[test]
fn alone() {
    Job::of(&[1]).run(every_collective);
}

#[test]
fn messages_go_round_a_ring() {
    Job { adjust: |it| it.retry_in_place = true, ..Job::of(&[2, 2]) }.run(|world| {
        let (next, previous) = ((world.rank() + 1) % 4, (world.rank() + 3) % 4);
        for tag in 0..600 {
            world.send(&[world.rank() as i32, tag], next, tag as u32 % 2).unwrap();
        }
        for tag in (1..600).step_by(2).chain((0..600).step_by(2)) {
            let mut message = [0; 2];
            assert_eq!(world.receive(&mut message, None, tag as u32 % 2), Ok(previous));
            assert_eq!(message, [previous as i32, tag]);
        }
        let brief = world.with_deadline(Duration::from_millis(10));
        assert!(matches!(brief.receive(&mut [0], None, 9), Err(Error::TimedOut(_))));
        world.barrier().unwrap();
    });
}

#[test]
fn calls_overlap_and_outlive_their_handles() {
    Job::of(&[2, 2]).run(|world| {
        let events = world.subscribe();
        let start = |round| world.start_all_reduce(input(world.rank(), round, 200_000), Op::Sum);
        drop(start(0));
        std::mem::forget(start(1));
        let pending: Vec<_> = (2..8).map(start).collect();
        let (sender, called) = mpsc::channel();
        pending[5].on_done(move |result| sender.send(result).unwrap());
        // Nobody waits, so it is the engine's own thread that must get this far.
        called.recv().unwrap().unwrap();
        for (round, pending) in (2..).zip(pending) {
            assert!(pending.is_done());
            assert!(pending.finish() == (sum(world.members(), round, 200_000), Ok(())));
        }
        let returned =
            events.try_iter().filter(|(_, event)| matches!(event, Event::Returned { .. }));
        assert_eq!(returned.count(), 8);
    });
}

#[test]
fn subgroups_run_side_by_side_on_several_threads() {
    Job::of(&[2, 2, 2]).run(|world| {
        let parity = world.rank() % 2;
        let rail = world.subgroup("rail", &[parity + 4, parity, parity + 2]).unwrap();
        let first = world.rank() - parity;
        let server = world.subgroup("server", &[first, first + 1]).unwrap();
        assert_eq!(rail.members()[rail.rank() as usize], world.rank());
        std::thread::scope(|scope| {
            for group in [&world, &rail, &server] {
                scope.spawn(|| (0..100).for_each(|round| step(group, round, 3000).unwrap()));
            }
        });
        assert!(matches!(world.subgroup("stranger", &[world.rank(), 6]), Err(Error::Invalid(_))));
    });
}

/// What this process has of private memory.
fn private_kib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim_end_matches("kB").trim().parse().unwrap()
}

#[test]
fn communicators_that_are_dropped_leave_little_and_can_be_opened_again() {
    Job::of(&[2, 1]).run(|world| {
        let use_once = |number: u64| {
            let group = world.subgroup(&number.to_string(), &[0, 1, 2]).unwrap();
            job::step(&group, number, 100_000).unwrap();
        };
        (0..100).for_each(use_once);
        let before = private_kib();
        (100..600).for_each(use_once);
        let bytes_each = private_kib().saturating_sub(before) * 1024 / 500;
        assert!(bytes_each < 16 << 10, "{bytes_each} bytes each");
        assert_eq!(world.subgroup("7", &[0, 1, 2]).unwrap().recover(), Ok(1));
        use_once(7);
        assert!(world.snapshot().unwrap().groups.len() < 10);
    });
}

#[test]
fn a_blocking_call_before_the_first_join_is_refused_and_harms_nothing() {
    Job::of(&[2]).run(|world| {
        let group = world.open("new", &[0, 1]).unwrap();
        if world.rank() == 0 {
            assert!(matches!(group.barrier(), Err(Error::Invalid(_))));
        }
        group.recover().unwrap();
        step(&group, 0, 10).unwrap();
    });
}

/// After so many calls that were awaited at once, the engine's thread is left asleep for the next.
#[test]
fn small_calls_end_though_their_caller_never_comes_back_for_them() {
    Job::of(&[1, 1, 1]).run(|world| {
        let start = |value: i32| world.start_all_reduce(vec![value], Op::Sum);
        for has_callback in [false, true] {
            (0..50).for_each(|value| assert_eq!(start(value).finish(), (vec![3 * value], Ok(()))));
            let (open, (sender, ended)) = ([1, 2, 3].map(start), mpsc::channel());
            if has_callback {
                open[2].on_done(move |result| sender.send(result).unwrap());
                ended.recv().unwrap().unwrap();
            }
            while !open[2].is_done() {
                std::thread::sleep(Duration::from_millis(1));
            }
            assert_eq!(open.map(|it| it.finish().0), [[3], [6], [9]]);
        }
    });
}
