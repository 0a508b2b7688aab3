//! Real processes whose large calls are shared among threads, and whose pieces go as trains.

mod job;

use std::time::Duration;

use graywire::{Communicator, Error, Op};
use job::{Job, die_in_turn, input, pause, step, sum};

/// Every thread has many rounds of it.
const ELEMENTS: usize = 2_000_000;

fn threaded() -> Job {
    let adjust = |it: &mut graywire::Settings| (it.workers, it.mtu) = (Some(3), Some(1500));
    Job { adjust, ..Job::of(&[1, 1, 1]) }
}

fn workers() -> usize {
    let name = |task: std::fs::DirEntry| std::fs::read_to_string(task.path().join("comm")).ok();
    let names = std::fs::read_dir("/proc/self/task").unwrap().flatten().filter_map(name);
    names
        .filter(|it| it.trim().strip_prefix("graywire-").is_some_and(|it| it.parse::<u8>().is_ok()))
        .count()
}

#[test]
fn threads_give_the_same_sums_and_end_with_the_communicator() {
    threaded().run(|world| {
        for (number, elements) in (0..).zip([ELEMENTS, 1, ELEMENTS + 1, 70_000, ELEMENTS]) {
            step(&world, number, elements).unwrap();
        }
        assert_eq!(workers(), 2);
        world.close().unwrap();
        while workers() > 0 {
            std::thread::sleep(Duration::from_millis(5));
        }
    });
}

#[test]
fn ranks_that_share_a_server_have_workers_for_sums_and_messages() {
    Job { servers: &[2, 1], ..threaded() }.run(|world| {
        step(&world, 0, ELEMENTS).unwrap();
        assert_eq!(workers(), 2);
        let (next, previous) = ((world.rank() + 1) % 3, (world.rank() + 2) % 3);
        let mut data = input(world.rank(), 1, ELEMENTS);
        world.send(&data, next, 0).unwrap();
        world.receive(&mut data, Some(previous), 0).unwrap();
        assert!(data == input(previous, 1, ELEMENTS));
    });
}

#[test]
fn workers_reach_the_replacements_of_their_neighbours() {
    Job { servers: &[2, 1], ..threaded() }.run(|world| die_in_turn(&world, ELEMENTS, || ()));
}

#[test]
fn every_rank_is_killed_in_turn_and_its_replacement_has_workers() {
    threaded().run(|world| die_in_turn(&world, ELEMENTS, || ()));
}

/// The others' workers have sent all that they may by the deadline, and go on in the next epoch.
#[test]
fn a_paused_rank_fails_the_step_and_leaves_every_buffer_as_it_was() {
    Job { pause: Duration::from_secs(3), ..threaded() }.run(|world| {
        step(&world, 0, ELEMENTS).unwrap();
        if world.rank() == 2 {
            pause();
        }
        step(&world.with_deadline(Duration::from_secs(1)), 1, ELEMENTS).unwrap_err();
        world.resync_at(1).unwrap();
        step(&world, 1, ELEMENTS).unwrap();
    });
}

/// A checked all-reduce, which rank 0 gives up after `delay`.
fn abandon_after(world: &Communicator, number: u64, delay: Duration) -> Result<(), Error> {
    let given = input(world.rank(), number, ELEMENTS);
    let mut data = given.clone();
    let result = std::thread::scope(|scope| {
        if world.rank() == 0 {
            scope.spawn(|| {
                std::thread::sleep(delay);
                world.abandon();
            });
        }
        world.at_step(number).all_reduce(&mut data, Op::Sum)
    });
    assert!(data == if result.is_ok() { sum(world.members(), number, ELEMENTS) } else { given });
    result
}

#[test]
fn a_call_that_is_abandoned_at_any_moment_is_whole_or_untouched() {
    abandon_at_many_moments(threaded());
}

#[test]
fn so_is_one_of_ranks_that_share_a_server() {
    abandon_at_many_moments(Job { servers: &[2, 1], ..threaded() });
}

fn abandon_at_many_moments(job: Job) {
    job.run(|world| {
        for number in 0..16 {
            let _ = abandon_after(&world, number, Duration::from_micros(number * number * 150));
            world.resync_at(number + 1).unwrap();
        }
        step(&world, 16, ELEMENTS).unwrap();
    });
}
