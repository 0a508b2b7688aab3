//! Real processes that die, stall, break down or are pestered.

mod job;

use std::io::Write;
use std::net::{TcpStream, UdpSocket};
use std::os::fd::{AsRawFd, RawFd};
use std::time::Duration;

use graywire::{Cause, Communicator, Error, Event, Op};
use job::{Job, die, die_in_turn, input, pause, step};
use nix::sys::signal::{Signal, kill};
use nix::sys::socket::{SockaddrIn, getsockname};
use nix::unistd::Pid;

const ELEMENTS: usize = 100_000;

/// Trains for some steps, in the middle of which the `victims` die once. The deadline is far off, so
/// an `Exited` or `Restarted` cause shows that nobody waited for it.
fn outlive(world: &Communicator, victims: &[u32], before_dying: impl Fn()) {
    let (mut next, mut failures) = (if world.is_replacement() { 3 } else { 0 }, 0);
    if world.is_replacement() {
        world.resync_at(next).unwrap();
    }
    while next < 6 {
        if next == 3 && victims.contains(&world.rank()) && !world.is_replacement() {
            // Until the others have certainly been told of step 2.
            std::thread::sleep(Duration::from_millis(300));
            before_dying();
            die();
        }
        match step(world, next, ELEMENTS) {
            Ok(()) => next += 1,
            Err(Error::Failed {
                step: 3,
                committed: 3,
                cause: Cause::Exited(who) | Cause::Restarted(who),
            }) => {
                assert!(victims.contains(&who.rank));
                failures += 1;
                assert_eq!(world.resync_at(next), Ok(3));
            }
            Err(other) => panic!("{other:?}"),
        }
    }
    assert_eq!(world.is_replacement(), victims.contains(&world.rank()));
    assert!(world.is_replacement() || failures > 0);
}

#[test]
fn a_killed_rank_is_replaced() {
    Job::of(&[2, 2]).run(|world| outlive(&world, &[3], || ()));
}

/// One of these ranks has started the store, and whichever it is, it is killed in its turn.
#[test]
fn every_rank_is_killed_in_turn() {
    Job::of(&[1, 1, 1]).run(|world| die_in_turn(&world, ELEMENTS, || ()));
}

/// The first exit that the survivors of `world` are told of, with nobody replaced.
fn exit_of_server_one(world: &Communicator, last_act: impl FnOnce()) {
    step(world, 0, ELEMENTS).unwrap();
    if world.layout().server_of(world.rank()) == 1 {
        std::thread::sleep(Duration::from_millis(300));
        last_act();
        die();
    }
    let error = step(world, 1, ELEMENTS).unwrap_err();
    assert!(
        matches!(error, Error::Failed { step: 1, cause: Cause::Exited(who), .. } if who.server == 1),
        "{error:?}"
    );
    step(&world.shrink(&[1]).unwrap(), 1, ELEMENTS).unwrap();
}

#[test]
fn a_job_shrinks_by_a_dead_server() {
    Job { replaces: false, ..Job::of(&[2, 2, 2]) }.run(|world| exit_of_server_one(&world, || ()));
}

#[test]
#[allow(unsafe_code)]
fn a_forked_child_does_not_keep_a_rank_alive() {
    Job { replaces: false, first: Some(1), ..Job::of(&[1, 1, 1]) }.run(|world| {
        let world = world.with_deadline(Duration::from_secs(8));
        // SAFETY: the child makes only async-signal-safe calls.
        exit_of_server_one(&world, || unsafe {
            if libc::fork() == 0 {
                libc::close(2);
                libc::sleep(10);
                libc::_exit(0);
            }
        });
    });
}

#[test]
fn a_pause_inside_the_deadline_fails_nothing() {
    Job { pause: Duration::from_millis(700), ..Job::of(&[2, 2]) }.run(|world| {
        let pending = world.start_all_reduce(input(world.rank(), 0, 2_000_000), Op::Sum);
        if world.rank() == 1 {
            pause();
        }
        assert!(pending.finish() == (job::sum(world.members(), 0, 2_000_000), Ok(())));
        step(&world, 1, ELEMENTS).unwrap();
    });
}

#[test]
fn a_pause_past_the_deadline_fails_the_step_everywhere() {
    Job { pause: Duration::from_secs(4), ..Job::of(&[2, 2]) }.run(|world| {
        step(&world, 0, ELEMENTS).unwrap();
        if world.rank() == 2 {
            std::thread::sleep(Duration::from_millis(300));
            pause();
        }
        match step(&world.with_deadline(Duration::from_secs(2)), 1, ELEMENTS) {
            Err(Error::Failed { step: 1, committed: 1, .. }) => {}
            Err(Error::Fenced { step: 1 }) if world.rank() == 2 => {}
            other => panic!("{other:?}"),
        }
        assert_eq!(world.recover(), Ok(1));
        assert!(world.acknowledge().unwrap().iter().all(|call| call.committed == Some(false)));
        step(&world, 1, ELEMENTS).unwrap();
    });
}

/// Lone ranks splice their payloads, so the sleeper's socket fills with references to their memory.
#[test]
fn a_buffer_that_is_reused_after_an_error_spoils_no_sum() {
    Job { pause: Duration::from_secs(4), ..Job::of(&[1, 1, 1]) }.run(|world| {
        let mut buffer = vec![1; 10 * ELEMENTS];
        world.all_reduce(&mut buffer, Op::Sum).unwrap();
        if world.rank() == 2 {
            std::thread::sleep(Duration::from_millis(300));
            pause();
        }
        match world.with_deadline(Duration::from_secs(2)).all_reduce(&mut buffer, Op::Sum) {
            Err(Error::Failed { step: 1, .. }) => {}
            Err(Error::Fenced { step: 1 }) if world.rank() == 2 => {}
            other => panic!("{other:?}"),
        }
        assert!(buffer.iter().all(|&element: &i32| element == 3));
        buffer.fill(5);
        assert_eq!(world.recover(), Ok(1));
        world.acknowledge().unwrap();
        world.all_reduce(&mut buffer, Op::Sum).unwrap();
        assert!(buffer.iter().all(|&element| element == 15));
    });
}

#[test]
fn a_panic_in_the_engine_is_an_error_for_every_waiter() {
    Job::of(&[2]).run(|world| {
        world.barrier().unwrap();
        if world.rank() == 0 {
            std::thread::sleep(Duration::from_millis(300));
            world.observe(|_, event| {
                assert!(!matches!(event, Event::Called { step: 7, .. }), "planted")
            });
            let earlier = world.start_all_reduce(vec![1, 2, 3], Op::Sum);
            assert!(matches!(world.at_step(7).barrier(), Err(Error::Stopped(_))));
            assert!(
                matches!(earlier.finish(), (data, Err(Error::Stopped(_))) if data == [1, 2, 3])
            );
            assert!(matches!(world.barrier(), Err(Error::Stopped(why)) if why.contains("planted")));
        } else {
            let error = world.receive(&mut [0], Some(0), 0).unwrap_err();
            assert!(matches!(error, Error::Failed { cause: Cause::Exited(_), .. }), "{error:?}");
        }
    });
}

/// The addresses of all this process's IPv4 sockets.
fn own_addresses(beside: RawFd) -> Vec<std::net::SocketAddrV4> {
    let bound =
        (3..200).filter(|&fd| fd != beside).filter_map(|fd| getsockname::<SockaddrIn>(fd).ok());
    bound.map(Into::into).collect()
}

#[test]
fn strangers_are_counted_and_change_nothing() {
    Job::of(&[1, 1]).run(|world| {
        let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
        let targets = own_addresses(stranger.as_raw_fd());
        assert!(targets.iter().all(|target| target.ip().is_loopback()));
        for round in 0..40_u64 {
            let mut noise = vec![0; 30 * round as usize];
            blake3::Hasher::new().update(&round.to_le_bytes()).finalize_xof().fill(&mut noise);
            let no_carrier =
                graywire_wire::datagram::Envelope { no_carrier: true, ..Default::default() };
            for &target in &targets {
                stranger.send_to(&noise, target).unwrap();
                stranger
                    .send_to(&[&no_carrier.to_bytes()[..], &[9, 0], &noise].concat(), target)
                    .unwrap();
                // A port that signs its segments, as libfabric's does, never answers a stranger.
                let line = TcpStream::connect_timeout(&target.into(), Duration::from_millis(100));
                let _ = line.and_then(|mut line| line.write_all(&noise));
            }
            step(&world, round, 10_000).unwrap();
        }
        let snapshot = world.snapshot().unwrap();
        assert!(snapshot.frames_invalid >= 40, "{snapshot:?}");
        assert!(
            snapshot.exited.iter().all(|&rank| rank != world.rank())
                && snapshot.excluded.is_empty()
        );
    });
}

#[test]
fn a_datagram_of_junk_is_read_no_further_than_its_first_frame() {
    Job::of(&[1, 1]).run(|world| {
        let stranger = UdpSocket::bind("127.0.0.1:0").unwrap();
        let junk = [vec![0; 16], [1, 0, 8].repeat(20_000)].concat();
        let targets = own_addresses(stranger.as_raw_fd());
        targets.iter().for_each(|target| _ = stranger.send_to(&junk, target).unwrap());
        step(&world, 0, ELEMENTS).unwrap();
        assert!((1..1000).contains(&world.snapshot().unwrap().frames_invalid));
    });
}

/// Rank 1 keeps to ordinary memory. Rank 3 sleeps through the deadline of one step, and later reads what it was lent.
#[test]
fn a_shared_buffer_gets_the_sum_or_stays_as_it_was() {
    Job::of(&[1, 3]).run(|world| {
        let (rank, elements) = (world.rank(), 700_001);
        let mut data = world.allocate(elements);
        for number in 0..5 {
            let given = input(rank, number, elements);
            data.copy_from_slice(&given);
            let patience = Duration::from_secs(if number == 2 { 1 } else { 60 });
            let hurried = world.with_deadline(patience);
            if (rank, number) == (3, 2) {
                std::thread::sleep(3 * patience);
            }
            let result = match rank {
                1 => hurried.all_reduce(&mut data, Op::Sum),
                _ => hurried.all_reduce_shared(&mut data, Op::Sum),
            };
            assert_eq!(result.is_err(), number == 2, "{result:?}");
            let expected =
                if result.is_ok() { job::sum(world.members(), number, elements) } else { given };
            assert!(data[..] == expected, "wrong data after {result:?} in step {number}");
            if result.is_err() {
                data.fill(Default::default());
                world.recover().unwrap();
                world.acknowledge().unwrap();
            }
        }
        let (alone, before) = (world.subgroup("alone", &[rank]).unwrap(), data.to_vec());
        alone.all_reduce_shared(&mut data, Op::Sum).unwrap();
        assert!(data[..] == before);
        world.all_reduce_shared(&mut world.allocate::<f64>(0), Op::Sum).unwrap();
    });
}

/// The deadline is far off, so the cause shows that the exit was seen.
fn assert_exit_is_seen(group: &Communicator, rank: u32) {
    let error = step(&group.with_deadline(Duration::from_secs(20)), 1, ELEMENTS).unwrap_err();
    assert!(
        matches!(error, Error::Failed { cause: Cause::Exited(who), .. } if who.rank == rank),
        "{error:?}"
    );
}

#[test]
fn an_exit_is_seen_when_the_servers_on_both_sides_have_been_left_out() {
    Job { replaces: false, ..Job::of(&[1; 7]) }.run(|world| {
        step(&world, 0, ELEMENTS).unwrap();
        if world.rank() % 2 == 1 {
            std::thread::sleep(Duration::from_millis(300));
            die();
        }
        world.barrier().unwrap_err();
        let shrunk = world.shrink(&[1, 3, 5]).unwrap();
        step(&shrunk, 0, ELEMENTS).unwrap();
        if world.rank() == 2 {
            std::thread::sleep(Duration::from_millis(300));
            die();
        }
        assert_exit_is_seen(&shrunk, 2);
    });
}

/// So many are left that they watch each other in a ring, in which rank 2 has new neighbours on both sides.
#[test]
fn and_when_those_that_are_left_are_still_a_ring() {
    Job { replaces: false, pause: Duration::MAX, ..Job::of(&[1; 9]) }.run(|world| {
        let mut ids = [0; 9];
        let gathered = world.all_gather(&[std::process::id() as i32], &mut ids);
        // They do not exit, so it is only the shrink that makes the others close the ring.
        while [1, 3].contains(&world.rank()) {
            std::thread::park();
        }
        gathered.unwrap();
        let shrunk = world.shrink(&[1, 3]).unwrap();
        let left_out = [ids[1], ids[3]].map(Pid::from_raw);
        if world.rank() == 2 {
            left_out.iter().for_each(|&it| kill(it, Signal::SIGSTOP).unwrap());
        }
        step(&shrunk, 0, ELEMENTS).unwrap();
        if world.rank() == 2 {
            std::thread::sleep(Duration::from_millis(300));
            die();
        }
        assert_exit_is_seen(&shrunk, 2);
        if world.rank() == 0 {
            left_out.iter().for_each(|&it| kill(it, Signal::SIGKILL).unwrap());
        }
    });
}

#[test]
fn the_first_of_a_few_servers_goes_on_alone_after_the_rest_exit_at_once() {
    Job { replaces: false, pause: Duration::MAX, ..Job::of(&[1; 5]) }.run(|world| {
        let mut ids = [0; 5];
        let gathered = world.all_gather(&[std::process::id() as i32], &mut ids);
        if world.rank() > 0 {
            loop {
                std::thread::park();
            }
        }
        gathered.unwrap();
        for signal in [Signal::SIGSTOP, Signal::SIGKILL] {
            ids[1..].iter().for_each(|&id| kill(Pid::from_raw(id), signal).unwrap());
        }
        world.barrier().unwrap_err();
        world.shrink(&[1, 2, 3, 4]).unwrap().barrier().unwrap();
    });
}

/// The exits of the ranks in the middle are seen by nobody. Their replacements find that they have ended.
#[test]
fn most_of_a_job_is_killed_at_once_and_replaced() {
    Job { pause: Duration::MAX, ..Job::of(&[1; 8]) }.run(|world| {
        if !world.is_replacement() {
            let mut ids = [0; 8];
            let gathered = world.all_gather(&[std::process::id() as i32], &mut ids);
            if world.rank() > 0 {
                loop {
                    std::thread::park();
                }
            }
            gathered.unwrap();
            for signal in [Signal::SIGSTOP, Signal::SIGKILL] {
                ids[1..].iter().for_each(|&id| kill(Pid::from_raw(id), signal).unwrap());
            }
            world.barrier().unwrap_err();
            // Unless a stop came late, so many have ended unseen that they could have shrunk the job first.
            if let Err(error) = world.recover() {
                assert_eq!(error, Error::Outlived);
                world.recover().unwrap();
            }
        }
        world.resync_at(1).unwrap();
        step(&world, 1, ELEMENTS).unwrap();
    });
}

/// Their exits show that they had chosen no shrink since the first.
#[test]
fn one_rank_goes_on_after_the_rest_of_a_shrunk_job_have_closed() {
    Job { replaces: false, ..Job::of(&[1; 4]) }.run(|world| {
        if world.rank() < 3 {
            let shrunk = world.shrink(&[3]).unwrap();
            shrunk.barrier().unwrap();
            if world.rank() == 2 {
                shrunk.barrier().unwrap_err();
                shrunk.shrink(&[0, 1]).unwrap().barrier().unwrap();
            }
        }
    });
}

/// If the call went on, rank 1's first would be OK, and rank 0's retry would be added to its second.
#[test]
fn a_wait_that_times_out_ends_the_call() {
    Job { adjust: |it| it.retry_in_place = true, ..Job::of(&[1, 1]) }.run(|world| {
        let side = world.subgroup("side", &[0, 1]).unwrap();
        if world.rank() == 0 {
            let call = world.start_all_reduce(vec![1], graywire::Op::Sum);
            assert!(!call.is_done_within(Duration::from_millis(20)));
            assert_eq!(call.wait_timeout(Duration::from_millis(20)), None);
            assert!(call.is_done());
        }
        side.barrier().unwrap();
        if world.rank() == 1 {
            let error = world.all_reduce(&mut [1], graywire::Op::Sum).unwrap_err();
            assert!(matches!(error, Error::Failed { cause: Cause::Abandoned(_), .. }), "{error}");
        }
        world.recover().unwrap();
        assert_eq!(world.acknowledge().unwrap().len(), 1 - world.rank() as usize);
        step(&world, 0, 10).unwrap();

        let buffers = Box::new(vec![0]);
        let receive = world.submit(graywire::Request::Receive { from: None, tag: 3, buffers });
        assert_eq!(receive.wait_timeout(Duration::from_millis(20)), None);
        assert_eq!(world.receive(&mut [0_u8], None, 3), Err(Error::StreamBroken { tag: 3 }));
        step(&world, 1, 10).unwrap();
    });
}
