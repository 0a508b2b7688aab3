//! Real processes whose inputs lie in buckets, where their neighbours read them.

mod job;

use std::time::Duration;

use graywire::{Bucket, Communicator, Op};
use job::{Job, input, pause, sum};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

/// Several rounds for each thread.
const ELEMENTS: usize = 1_000_000;
const RANKS: [u32; 5] = [0, 1, 2, 3, 4];

fn with_workers() -> Job {
    Job { env: vec![("GRAYWIRE_WORKERS", "2".into())], ..Job::of(&[3, 2]) }
}

fn fill<'a>(world: &Communicator, data: &'a mut Bucket<f32>, step: u64) -> &'a mut [f32] {
    data.copy_from_slice(&input(world.rank(), step, ELEMENTS));
    data
}

/// Rank 1 gives ordinary memory.
#[test]
fn buckets_and_other_memory_are_summed_together() {
    with_workers().run(|world| {
        let mut bucket = world.bucket(ELEMENTS);
        for step in 0..3 {
            let mut other = input(world.rank(), step, ELEMENTS);
            let data = if world.rank() == 1 { &mut other } else { fill(&world, &mut bucket, step) };
            let (mut part, whole) = (vec![0.0; ELEMENTS / 5], sum(&RANKS, step, ELEMENTS));
            world.reduce_scatter(data, &mut part, Op::Sum).unwrap();
            assert!(part == whole[world.rank() as usize * part.len()..][..part.len()]);
            world.all_reduce(data, Op::Sum).unwrap();
            assert!(*data == whole);
        }
    });
}

#[test]
fn a_bucket_holds_zeros_and_is_shared_only_where_that_gains() {
    Job::of(&[2, 1]).run(|world| {
        for _ in 0..3 {
            let mut bucket = world.bucket::<f32>(ELEMENTS);
            assert!(*bucket == [0.0; ELEMENTS] && is_shared(&bucket) == (world.rank() < 2));
            bucket.fill(1.0);
        }
        assert!(*world.bucket::<f32>(3) == [0.0; 3] && world.bucket::<f64>(0).is_empty());
    });
}

/// Whether the kernel maps `memory` as shared, as it does a bucket that neighbours can read.
fn is_shared(memory: &[f32]) -> bool {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
    let start = format!("{:x}-", memory.as_ptr().addr());
    maps.lines().any(|it| it.starts_with(&start) && it.contains(" rw-s "))
}

fn is_stopped(pid: i32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap().contains(") T ")
}

/// Rank 2 stops until rank 0, which has lent it parts of its bucket, has failed the call.
#[test]
fn a_paused_neighbour_holds_no_bucket_and_sees_none_of_its_later_contents() {
    Job { pause: Duration::MAX, ..with_workers() }.run(|world| {
        let (mut bucket, mut pids) = (world.bucket(ELEMENTS), [0; 5]);
        world.all_gather(&[std::process::id() as i32], &mut pids).unwrap();
        world.barrier().unwrap();
        match world.rank() {
            0 => {
                while !is_stopped(pids[2]) {
                    std::thread::sleep(Duration::from_millis(1));
                }
                let hurried = world.with_deadline(Duration::from_secs(3));
                hurried.all_reduce(fill(&world, &mut bucket, 0), Op::Sum).unwrap_err();
                assert!(*bucket == input(0, 0, ELEMENTS));
                assert!(!is_shared(&bucket));
                kill(Pid::from_raw(pids[2]), Signal::SIGCONT).unwrap();
            }
            2 => pause(),
            _ => drop(world.all_reduce(fill(&world, &mut bucket, 0), Op::Sum).unwrap_err()),
        }
        world.resync_at(1).unwrap();
        // It is attached again once its readers have returned what they had.
        for step in 1.. {
            let data = fill(&world, &mut bucket, step);
            world.all_reduce(data, Op::Sum).unwrap();
            assert!(*data == sum(&RANKS, step, ELEMENTS));
            let mut are_shared = [u8::from(is_shared(&bucket))];
            world.all_reduce(&mut are_shared, Op::Min).unwrap();
            if are_shared == [1] {
                break;
            }
        }
    });
}
