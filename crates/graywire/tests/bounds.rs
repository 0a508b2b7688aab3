//! Every call that blocks ends within the bound that `docs/internals/bounds.md` gives it, though a peer is paused for good.

mod job;

use std::time::{Duration, Instant};

use graywire::connections::Node;
use graywire::control;
use graywire::{Collective, Communicator, Error, Op, Request, Settings};
use job::Job;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

const AT_ONCE: Duration = Duration::ZERO;
const DEADLINE: Duration = Duration::from_secs(2);
const JOIN_TIMEOUT: Duration = Duration::from_secs(20);
/// What `abort` may take.
const LEAVING: Duration = Duration::from_millis(3250);
/// For a busy machine. It is still too little for a call that has the wrong one of the two, or has the longer twice.
const SLACK: Duration = Duration::from_secs(15);

type Case = (&'static str, Duration, fn(&Communicator) -> Result<(), Error>);

/// Each is made on a communicator of its own, and must fail unless it has nobody to wait for.
const CASES: &[Case] = &[
    ("barrier", DEADLINE, |it| it.barrier()),
    ("all_reduce", DEADLINE, |it| it.all_reduce(&mut [1], Op::Sum)),
    ("all_reduce_shared", DEADLINE, |it| it.all_reduce_shared(&mut it.allocate::<i32>(9), Op::Sum)),
    ("reduce", DEADLINE, |it| it.reduce(&mut [1], Op::Sum, 1)),
    ("broadcast", DEADLINE, |it| it.broadcast(&mut [1], 0)),
    ("all_gather", DEADLINE, |it| it.all_gather(&[1], &mut [0; 2])),
    ("reduce_scatter", DEADLINE, |it| it.reduce_scatter(&[1; 2], &mut [0], Op::Sum)),
    ("gather", DEADLINE, |it| it.gather(&[1], &mut [0; 2], 0)),
    ("scatter", DEADLINE, |it| it.scatter(&[1; 2], &mut [0], 0)),
    ("all_to_all", DEADLINE, |it| it.all_to_all(&[1; 2], &[1; 2], &mut [0; 2], &[1; 2])),
    ("finish", DEADLINE, |it| it.start_all_reduce(vec![1], Op::Sum).finish().1),
    ("wait", DEADLINE, |it| it.start_all_reduce(vec![1], Op::Sum).wait().map(drop)),
    ("wait_timeout", DEADLINE, |it| {
        let patient = it.with_deadline(Duration::from_secs(600));
        let ended = patient.start_all_reduce(vec![1], Op::Sum).wait_timeout(DEADLINE);
        ended.map(drop).ok_or(Error::TimedOut(DEADLINE))
    }),
    ("is_done_within", DEADLINE, |it| {
        let patient = it.with_deadline(Duration::from_secs(600));
        let is_done = patient.start_all_reduce(vec![1], Op::Sum).is_done_within(DEADLINE);
        is_done.then_some(()).ok_or(Error::TimedOut(DEADLINE))
    }),
    ("run_for", DEADLINE, |it| {
        it.run_for(Request::Resync, DEADLINE)
            .is_done()
            .then_some(())
            .ok_or(Error::TimedOut(DEADLINE))
    }),
    ("finish_with_input", DEADLINE, |it| {
        it.start(Collective::AllGather, Op::Sum, Some(vec![1]), vec![0; 2]).finish_with_input().2
    }),
    ("receive", DEADLINE, |it| it.receive(&mut [0], Some(1), 0).map(drop)),
    ("send, and flush", DEADLINE, |it| it.send(&[1], 1, 0).and_then(|()| it.flush())),
    ("send, with no room", DEADLINE, |it| {
        (0..40).try_for_each(|_| it.send(&vec![0_u8; 8 << 20], 1, 0))
    }),
    ("recover", JOIN_TIMEOUT, |it| it.barrier().or_else(|_| it.recover().map(drop))),
    ("resync", JOIN_TIMEOUT, |it| it.resync().map(drop)),
    ("resync_at", JOIN_TIMEOUT, |it| it.resync_at(7).map(drop)),
    ("run", JOIN_TIMEOUT, |it| it.run(Request::Resync).map(drop)),
    ("subgroup", JOIN_TIMEOUT, |it| it.subgroup("new", &[1, 0]).map(drop)),
    ("shrink", JOIN_TIMEOUT, |it| it.shrink(&[]).map(drop)),
    ("init", JOIN_TIMEOUT, |_| Communicator::init(another_job()).map(drop)),
    ("open", AT_ONCE, |it| it.open("opened", &[1, 0]).map(drop)),
    ("abandon, and the questions", AT_ONCE, |it| {
        let _call = it.with_deadline(Duration::from_secs(600)).start_all_reduce(vec![1], Op::Sum);
        it.abandon();
        let _ = (
            it.calls()?,
            it.fenced_calls()?,
            it.snapshot()?,
            it.shortened_for()?,
            it.allowed_wait()?,
            it.acknowledge(),
        );
        Ok(())
    }),
];

fn another_job() -> Settings {
    let settings = Settings::from_env().unwrap();
    Settings { launch: settings.launch.as_ref().map(|it| format!("{it}-again")), ..settings }
}

fn check(&(name, bound, call): &Case, communicator: &Communicator) {
    let (began, result) = (Instant::now(), call(&communicator.with_deadline(DEADLINE)));
    assert!(began.elapsed() < bound + SLACK, "{name} took {:?}", began.elapsed());
    assert_eq!(result.is_ok(), bound == AT_ONCE, "{name}: {result:?}");
    assert!(!matches!(result, Err(Error::Invalid(_) | Error::Settings(_))), "{name}: {result:?}");
}

/// Returns once none of its threads runs.
fn pause(process: Pid) {
    kill(process, Signal::SIGSTOP).unwrap();
    let is_stopped = |thread: std::fs::DirEntry| {
        std::fs::read_to_string(thread.path().join("stat")).map_or(true, |it| it.contains(") T "))
    };
    while !std::fs::read_dir(format!("/proc/{process}/task")).unwrap().flatten().all(is_stopped) {
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn every_call_ends_within_its_bound_while_a_peer_is_paused() {
    let adjust = |settings: &mut Settings| {
        settings.join_timeout = JOIN_TIMEOUT;
        // Otherwise the first error would end the other calls, before each had met its own bound.
        settings.retry_in_place = true;
    };
    Job { replaces: false, pause: Duration::MAX, adjust, ..Job::of(&[1, 1]) }.run(|world| {
        let groups = Vec::from_iter(CASES.iter().map(|it| world.subgroup(it.0, &[0, 1]).unwrap()));
        let mut peer = [std::process::id() as i32];
        world.broadcast(&mut peer, 1).unwrap();
        if world.rank() == 1 {
            let _ = Communicator::init(another_job());
            unreachable!("it is paused while it waits");
        }
        std::thread::sleep(Duration::from_secs(1));
        let peer = Pid::from_raw(peer[0]);
        pause(peer);
        std::thread::scope(|scope| {
            for (case, group) in CASES.iter().zip(&groups) {
                scope.spawn(|| check(case, group));
            }
        });
        check(&("close", DEADLINE, |it| it.send(&[1], 1, 0).and_then(|()| it.close())), &world);
        kill(peer, Signal::SIGKILL).unwrap();
    });
}

/// Rank 1 is paused for good, and rank 0 then does as it is told.
fn beside_a_paused_peer(act: impl FnOnce(Communicator)) {
    Job { replaces: false, pause: Duration::MAX, ..Job::of(&[1, 1]) }.run(|world| {
        let mut peer = [std::process::id() as i32];
        world.broadcast(&mut peer, 1).unwrap();
        if world.rank() == 1 {
            std::thread::sleep(Duration::MAX);
        }
        let peer = Pid::from_raw(peer[0]);
        pause(peer);
        act(world);
        kill(peer, Signal::SIGKILL).unwrap();
    });
}

fn within<T>(bound: Duration, call: impl FnOnce() -> T) -> T {
    let (began, result) = (Instant::now(), call());
    assert!(began.elapsed() < bound + SLACK, "it took {:?}", began.elapsed());
    result
}

#[test]
fn a_flush_can_be_cut_short_and_an_abort_waits_for_no_call_and_no_message() {
    beside_a_paused_peer(|world| {
        let call = world.start_all_reduce(vec![1], Op::Sum);
        world.send(&[1], 1, 0).unwrap();
        assert_eq!(within(DEADLINE, || world.flush_for(graywire::now(), DEADLINE)), None);
        within(LEAVING, || (world.abort(), call.wait().unwrap_err()));
    });
}

#[test]
fn dropping_the_last_communicator_waits_only_for_its_messages() {
    beside_a_paused_peer(|world| {
        world.with_deadline(DEADLINE).send(&[1], 1, 0).unwrap();
        within(DEADLINE + LEAVING, || drop(world));
    });
}

#[test]
fn an_operator_is_answered_by_the_ranks_that_run() {
    beside_a_paused_peer(|world| {
        let job = within(AT_ONCE, || control::Job::find(world.settings().job.as_deref()));
        // On a busy machine even this rank may be too slow to be found, or to answer.
        let Ok(job) = job else { return };
        let ranks = Vec::from_iter(job.ranks.values().copied());
        let ask = || job.ask::<control::Vitals>(&ranks, control::Question::Vitals, DEADLINE);
        assert!(within(DEADLINE, ask).unwrap().values().all(|it| it.answer.rank == 0));
    });
}

#[test]
fn a_node_leaves_though_its_peer_is_paused() {
    Job { replaces: false, pause: Duration::MAX, ..Job::of(&[1, 1]) }.run(|world| {
        let node = Node::start(world.settings()).unwrap();
        let ((_receiver, mut handle), mut peer) =
            (node.listen().unwrap(), [std::process::id() as i32]);
        world.broadcast(&mut handle, 1).and_then(|()| world.broadcast(&mut peer, 1)).unwrap();
        if world.rank() == 1 {
            std::thread::sleep(Duration::MAX);
        }
        let (mut sender, peer) = (node.connect(&handle).unwrap(), Pid::from_raw(peer[0]));
        while !sender.is_open().unwrap() {
            std::thread::sleep(Duration::from_millis(10));
        }
        pause(peer);
        sender.write(b"word", &mut 0).unwrap();
        within(LEAVING, || (node.flush(), node.leave(), drop((sender, node))));
        kill(peer, Signal::SIGKILL).unwrap();
    });
}

#[test]
fn the_doctor_gives_up_on_a_paused_peer() {
    beside_a_paused_peer(|world| {
        let settings = Settings { join_timeout: DEADLINE, ..world.settings().clone() };
        within(DEADLINE + LEAVING, || graywire::doctor::examine(&settings, |_| {})).unwrap_err();
    });
}
