//! Ranks whose processes have limits and modes that most do not.

mod job;

use std::time::Duration;

use graywire::{Communicator, SharedVec};
use job::{Job, input, is_rank, step};
use nix::sys::mman::{MlockAllFlags, mlockall};
use nix::sys::resource::{Resource, setrlimit};

fn limit_files(bytes: u64) {
    if is_rank() {
        setrlimit(Resource::RLIMIT_FSIZE, bytes, bytes).unwrap();
    }
}

/// What is resident in shared mappings. `RssShmem` would also count a program that lies on a tmpfs.
fn shared_kib() -> u64 {
    let smaps = std::fs::read_to_string("/proc/self/smaps").unwrap();
    let fields = |name| smaps.lines().filter_map(move |it| it.strip_prefix(name));
    let shared = fields("Rss:").zip(fields("VmFlags:")).filter(|it| it.1.contains(" ms "));
    shared.map(|it| it.0.trim_end_matches("kB").trim().parse::<u64>().unwrap()).sum()
}

#[test]
fn a_limit_on_files_is_nothing_to_a_lone_rank() {
    limit_files(8 << 20);
    Job::of(&[1, 1]).run(|world| {
        step(&world, 0, 4 << 20).unwrap();
        assert!(shared_kib() < 1 << 10, "it has used its file");
    });
}

#[test]
fn a_call_that_shared_memory_cannot_hold_succeeds() {
    limit_files(4 << 20);
    Job::of(&[2]).run(|world| {
        (0..2).for_each(|number| step(&world, number, 4 << 20).unwrap());
        assert!(shared_kib() >= 1 << 10);
    });
}

/// Leaves the rank's heap with no room for any block.
fn fill_heap(world: &Communicator) -> Vec<SharedVec<u8>> {
    let sizes = (7..20).rev().flat_map(|bits| [1 << bits; 32]);
    sizes.map(|bytes| world.allocate(bytes)).collect()
}

#[test]
fn a_full_heap_stops_no_call_or_message() {
    limit_files(4 << 20);
    Job::of(&[2, 2]).run(|world| {
        let _hoard = fill_heap(&world);
        for (number, elements) in (0..).zip([1, 17, 18, 19, 1000, 1 << 20]) {
            step(&world, number, elements).unwrap();
            let (other, mut heard) = (world.rank() ^ 1, vec![0.0; elements]);
            world.send(&input(world.rank(), number, elements), other, 0).unwrap();
            world.receive(&mut heard, Some(other), 0).unwrap();
            assert!(heard == input(other, number, elements));
        }
        world.barrier().unwrap();
        world.resync_at(0).unwrap();
    });
}

#[test]
fn a_full_heap_keeps_no_replacement_out() {
    limit_files(4 << 20);
    Job::of(&[2]).run(|world| {
        let _hoard = fill_heap(&world);
        job::die_in_turn(&world, 1000, || ());
    });
}

#[test]
fn the_workers_sockets_leave_room_for_the_neighbours_rings() {
    limit_files(2 << 20);
    Job { adjust: |it| it.workers = Some(8), ..Job::of(&[4]) }
        .run(|world| step(&world, 0, 1 << 18).unwrap());
}

#[test]
fn a_small_heap_outlasts_any_number_of_replacements() {
    limit_files(256 << 10);
    Job::of(&[2]).run(|world| {
        let (_hoard, mut deaths) = (fill_heap(&world), [0_i32]);
        loop {
            world.resync_at(0).unwrap();
            let outcome = world.all_reduce(&mut deaths, graywire::Op::Max);
            if deaths == [16] {
                return outcome.unwrap();
            } else if world.rank() == 1 {
                job::die();
            }
            world.barrier().unwrap_err();
            deaths[0] += 1;
        }
    });
}

#[test]
fn neighbours_may_have_unlike_limits_on_their_address_space() {
    if is_rank() && std::env::var("RANK").unwrap() == "1" {
        setrlimit(Resource::RLIMIT_AS, 4 << 30, 4 << 30).unwrap();
    }
    Job::of(&[2]).run(|world| {
        step(&world, 0, 1000).unwrap();
        // Later blocks lie beyond what rank 1 has mapped.
        let _hoard = (world.rank() == 0).then(|| world.allocate::<u8>(512 << 20));
        step(&world, 1, 1 << 20).unwrap();
    });
}

#[test]
fn a_program_may_have_used_most_of_its_address_space() {
    // Nothing is written there.
    let _used = is_rank().then(|| {
        setrlimit(Resource::RLIMIT_AS, 64 << 30, 64 << 30).unwrap();
        std::hint::black_box(Vec::from_iter((0..56).map(|_| Vec::<u8>::with_capacity(1 << 30))))
    });
    Job::of(&[2]).run(|world| step(&world, 0, 1 << 20).unwrap());
}

#[test]
fn a_neighbour_is_replaced_after_the_address_space_has_been_used_up() {
    if is_rank() {
        setrlimit(Resource::RLIMIT_AS, 16 << 30, 16 << 30).unwrap();
    }
    Job::of(&[2]).run(|world| {
        let take = || {
            let mut block = Vec::<u8>::new();
            block.try_reserve_exact(256 << 20).ok().map(|()| block)
        };
        // Under a gibibyte is left, and a heap has nearly two.
        let has_room = |_: &_| status_of("VmSize:", 10) < (15 << 20) + (512 << 10);
        let _used =
            std::hint::black_box(Vec::from_iter(std::iter::from_fn(take).take_while(has_room)));
        job::die_in_turn(&world, 1000, || ());
    });
}

#[test]
fn workers_end_with_their_job() {
    Job { adjust: |it| it.workers = Some(8), ..Job::of(&[1, 1]) }.run(|world| {
        let workers = || {
            let tasks = std::fs::read_dir("/proc/self/task").unwrap().flatten();
            let names = tasks.flat_map(|it| std::fs::read_to_string(it.path().join("comm")));
            names.filter_map(|it| it.trim().strip_prefix("graywire-")?.parse::<u8>().ok()).count()
        };
        step(&world, 0, 1000).unwrap();
        // Until they are asleep. They next wake by themselves in 15 s.
        std::thread::sleep(Duration::from_millis(500));
        assert!(workers() > 0);
        drop(world);
        let has_any = |_| {
            workers() > 0 && {
                std::thread::sleep(Duration::from_millis(100));
                true
            }
        };
        assert!(!(0..80).all(has_any), "{} workers are left", workers());
    });
}

#[test]
fn an_average_of_integers_does_not_wrap() {
    Job::of(&[2, 1, 2]).run(|world| {
        for elements in [1, 1000, 3 << 20] {
            let mut bytes = vec![200 + world.rank() as u8; elements];
            world.all_reduce(&mut bytes, graywire::Op::Avg).unwrap();
            assert!(bytes.iter().all(|&it| it == 202));
            let mut words = vec![i64::MIN + i64::from(world.rank() % 2); elements.div_ceil(8)];
            world.all_reduce(&mut words, graywire::Op::Avg).unwrap();
            assert!(words.iter().all(|&it| it == i64::MIN + 1));
        }
    });
}

const CAP_IPC_LOCK: u64 = 1 << 14;

fn status_of(field: &str, radix: u32) -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix(field)).unwrap();
    u64::from_str_radix(line.trim().trim_end_matches(" kB"), radix).unwrap()
}

/// The limit on files keeps a failure from using up the machine's memory.
#[test]
fn locking_all_memory_does_not_fill_the_heaps() {
    limit_files(512 << 20);
    // Only a process that may lock without limit can lock a mapping of that size.
    let is_unlimited = is_rank() && status_of("CapEff:", 16) & CAP_IPC_LOCK != 0;
    let lock = |flags| _ = is_unlimited.then(|| mlockall(flags));
    lock(MlockAllFlags::MCL_FUTURE);
    Job::of(&[2]).run(|world| {
        step(&world, 0, 1000).unwrap();
        lock(MlockAllFlags::MCL_CURRENT);
        step(&world, 1, 1000).unwrap();
        assert!(status_of("RssShmem:", 10) < 100 << 10);
    });
}

#[cfg(all(target_arch = "x86_64", target_env = "gnu"))]
#[test]
#[allow(unsafe_code)]
fn floating_point_traps_are_the_callers_alone() {
    unsafe extern "C" {
        safe fn feenableexcept(exceptions: i32) -> i32;
    }
    const INVALID_AND_DIVISION_BY_ZERO: i32 = 5;
    if is_rank() {
        feenableexcept(INVALID_AND_DIVISION_BY_ZERO);
    }
    Job::of(&[1, 1]).run(|world| {
        (0..5).for_each(|number| step(&world, number, 1 << 20).unwrap());
        let (tell, quotient) = std::sync::mpsc::channel();
        let call = world.start_all_reduce(vec![1], graywire::Op::Sum);
        call.on_done(move |_| tell.send(1.0 / std::hint::black_box(0.0)).unwrap());
        assert_eq!(quotient.recv(), Ok(f64::INFINITY));
    });
}

/// Rank 0 has `spare` descriptors while its neighbour's replacement greets it.
fn lack_descriptors(spare: usize) {
    Job::of(&[2]).run(|world| {
        if !world.is_replacement() {
            step(&world, 0, 10).unwrap();
            let mut files = Vec::new();
            if world.rank() == 1 {
                std::thread::sleep(Duration::from_secs(1));
                job::die();
            }
            setrlimit(Resource::RLIMIT_NOFILE, 200, 200).unwrap();
            let mut hoard = || {
                files.extend(std::iter::from_fn(|| nix::unistd::dup(std::io::stderr()).ok()));
                files.truncate(files.len() - spare);
            };
            hoard();
            step(&world, 1, 10).unwrap_err();
            hoard();
            std::thread::sleep(Duration::from_secs(1));
            drop(files);
        }
        world.resync_at(1).unwrap();
        step(&world, 1, 10).unwrap();
    });
}

#[test]
fn a_neighbour_is_met_after_there_was_room_only_for_its_socket() {
    lack_descriptors(1);
}

#[test]
fn a_neighbour_is_met_after_there_was_room_for_half_of_its_offer() {
    lack_descriptors(2);
}

#[test]
fn a_neighbour_is_met_after_there_was_room_for_its_offer_but_not_for_the_answer() {
    lack_descriptors(3);
}
