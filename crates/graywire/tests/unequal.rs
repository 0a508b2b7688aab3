//! Real processes on unequal servers, where ranks with few cores run several workers on one thread.

mod job;
mod skipping;

use std::time::Duration;

use graywire::{Communicator, Op, Settings};
use job::{Job, die_in_turn, input, is_rank, pause, step};
use nix::sched::{CloneFlags, CpuSet, sched_getaffinity, sched_setaffinity, unshare};
use nix::unistd::Pid;

/// Every worker has many rounds of it.
const ELEMENTS: usize = 2_000_000;
/// The only rank of the small server, which is told how many threads to have.
const LONE: u32 = 4;

/// Runs `body` on a server of four ranks, which each have up to so many `cores`, and a server of one. Ranks open
/// workers' sockets unasked only on an address that is not the loopback's.
fn run(cores: usize, body: impl FnOnce(Communicator)) {
    if is_rank() {
        let (this_thread, rank) = (Pid::from_raw(0), Settings::from_env().unwrap().rank as usize);
        let (allowed, mut own) = (sched_getaffinity(this_thread).unwrap(), CpuSet::new());
        let allowed = (0..CpuSet::count()).filter(|&it| allowed.is_set(it).unwrap());
        allowed.cycle().skip(rank * cores).take(cores).for_each(|it| own.set(it).unwrap());
        sched_setaffinity(this_thread, &own).unwrap();
    } else {
        let ip = |words: &str| {
            let status = std::process::Command::new("ip").args(words.split(' ')).status();
            status.is_ok_and(|it| it.success())
        };
        let is_apart = unshare(CloneFlags::CLONE_NEWNET).is_ok();
        if !(is_apart && ip("link set lo up") && ip("address add 10.0.0.1/24 dev lo")) {
            return skipping::skip("there is no network of its own");
        }
    }
    let adjust = |it: &mut Settings| {
        (it.interfaces, it.mtu) = (vec!["10.0.0.1".into()], Some(9000));
        it.workers = (it.rank == LONE).then_some(4);
    };
    Job { adjust, pause: Duration::from_secs(3), ..Job::of(&[4, 1]) }.run(body);
}

/// For how long each of this process's workers' threads has run.
fn workers_times() -> Vec<Duration> {
    let time = |task: std::fs::DirEntry| {
        let read = |name| std::fs::read_to_string(task.path().join(name)).ok();
        read("comm")?.trim().strip_prefix("graywire-")?.parse::<u8>().ok()?;
        read("schedstat")?.split(' ').next()?.parse().ok().map(Duration::from_nanos)
    };
    std::fs::read_dir("/proc/self/task").unwrap().flatten().filter_map(time).collect()
}

/// Takes steps until all the lone rank's threads work, and so the others' guests do. Returns the next step.
fn start_workers(world: &Communicator) -> u64 {
    for number in 0..200 {
        step(world, number, ELEMENTS).unwrap();
        let times = workers_times();
        let are_busy = times.len() == 3 && times.iter().all(|it| it.as_millis() >= 15);
        let mut have_begun = [i32::from(world.rank() == LONE && are_busy)];
        world.all_reduce(&mut have_begun, Op::Max).unwrap();
        if have_begun == [1] {
            return number + 1;
        }
    }
    panic!("the small server's threads have no work");
}

fn sum_and_send(world: &Communicator) {
    for (number, elements) in (start_workers(world)..).zip([1, ELEMENTS + 1, 70_000, ELEMENTS]) {
        step(world, number, elements).unwrap();
    }
    for (from, to) in [(0, LONE), (LONE, 1)] {
        let (given, mut data) = (input(from, 1, ELEMENTS), vec![0.0; ELEMENTS]);
        if world.rank() == from {
            world.send(&given, to, 0).unwrap();
        } else if world.rank() == to {
            world.receive(&mut data, Some(from), 0).unwrap();
            assert!(data == given);
        }
    }
}

#[test]
fn a_small_server_uses_its_threads_and_a_large_one_starts_none() {
    run(1, |world| {
        sum_and_send(&world);
        assert_eq!(workers_times().len(), if world.rank() == LONE { 3 } else { 0 });
    });
}

/// Given eight cores, each rank of the large server has a worker's thread with a guest.
#[test]
fn so_it_does_beside_ranks_of_two_cores() {
    run(2, |world| {
        sum_and_send(&world);
        assert!(world.rank() == LONE || workers_times().len() <= 1);
        world.close().unwrap();
        while !workers_times().is_empty() {
            std::thread::sleep(Duration::from_millis(5));
        }
    });
}

#[test]
fn guests_reach_every_ranks_replacement() {
    run(1, |world| {
        die_in_turn(&world, ELEMENTS, || ());
        start_workers(&world);
    });
}

#[test]
fn a_paused_rank_fails_the_step_and_its_guests_go_on_in_the_next() {
    run(1, |world| {
        let number = start_workers(&world);
        if world.rank() == 2 {
            std::thread::sleep(Duration::from_millis(300));
            pause();
        }
        step(&world.with_deadline(Duration::from_secs(1)), number, ELEMENTS).unwrap_err();
        world.resync_at(number).unwrap();
        step(&world, number, ELEMENTS).unwrap();
    });
}
