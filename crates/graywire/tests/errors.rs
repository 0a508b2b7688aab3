//! Each error that a caller is handed counts, wherever and whenever that is.

mod job;

use std::sync::mpsc;
use std::time::Duration;

use graywire::{Communicator, Error, Op, Request, Settings};
use job::Job;

const SHORT: Duration = Duration::from_millis(100);

/// A call that fails on every member.
fn failing(group: &Communicator) -> graywire::Pending<u8> {
    let call = group.start_all_reduce(vec![0; 1 + group.rank() as usize], Op::Sum);
    assert!(call.is_done_within(Duration::MAX));
    call
}

fn time_out(world: &Communicator) {
    world.with_deadline(SHORT).receive(&mut [0], None, 0).unwrap_err();
}

/// Whether the job that follows this one needs a step.
fn is_remembered(world: Communicator, settings: Settings) -> bool {
    world.close().unwrap();
    Communicator::init(settings).unwrap().must_resync().unwrap()
}

#[test]
fn an_error_from_before_a_resync_calls_for_another_once_it_is_handed_over() {
    Job::of(&[1, 1]).run(|world| {
        for has_callback in [false, true] {
            let old = failing(&world);
            world.resync_at(5).unwrap();
            assert_eq!(world.must_resync(), Ok(false));
            world.send(&[5], 1 - world.rank(), 0).unwrap();
            world.barrier().unwrap();
            if has_callback {
                let (sender, receiver) = mpsc::channel();
                old.on_done(move |it| sender.send(it).unwrap());
                receiver.recv().unwrap().unwrap_err();
            } else {
                old.finish().1.unwrap_err();
            }
            assert_eq!(world.must_resync(), Ok(true));
            world.resync_at(5).unwrap();
        }
    });
}

#[test]
fn an_error_that_nobody_hears_stops_nothing() {
    Job::of(&[1, 1]).run(|world| {
        let receive = Request::Receive { from: None, tag: 0, buffers: Box::new(vec![0_u8]) };
        assert!(world.submit_within(receive, SHORT).is_done_within(Duration::MAX));
        world.barrier().unwrap();
    });
}

#[test]
fn a_second_init_remembers_a_receive_that_timed_out() {
    Job::of(&[1]).run(|world| {
        time_out(&world);
        assert!(is_remembered(world, Settings::from_env().unwrap()));
    });
}

#[test]
fn so_does_one_from_the_settings_in_force() {
    Job::of(&[1]).run(|world| {
        world.abandon();
        world.barrier().unwrap_err();
        let settings = world.settings().clone();
        assert!(is_remembered(world, Settings { store: None, ..settings }));
    });
}

#[test]
fn and_one_that_a_watchdogs_close_has_ended() {
    Job::of(&[1]).run(|world| {
        let receive =
            world.submit(Request::Receive { from: None, tag: 0, buffers: Box::new(vec![0_u8]) });
        assert!(!receive.is_done());
        std::thread::scope(|it| _ = it.spawn(|| world.close()));
        receive.wait().unwrap_err();
        assert!(is_remembered(world, Settings::from_env().unwrap()));
    });
}

#[test]
fn a_success_elsewhere_does_not_answer_an_error() {
    Job::of(&[1]).run(|world| {
        let [row, column] = ["row", "column"].map(|it| world.subgroup(it, &[0]).unwrap());
        row.abandon();
        row.barrier().unwrap_err();
        column.barrier().unwrap();
        assert!(is_remembered(world, Settings::from_env().unwrap()));
    });
}

#[test]
fn a_resync_of_the_job_does() {
    Job::of(&[1]).run(|world| {
        time_out(&world.subgroup("ring", &[0]).unwrap());
        world.resync_at(5).unwrap();
        assert!(!is_remembered(world, Settings::from_env().unwrap()));
    });
}

fn join(name: &str) -> Communicator {
    let settings = Settings::from_env().unwrap();
    let name = settings.job.as_ref().map(|it| format!("{it}-{name}"));
    Communicator::init(Settings { job: name.clone(), launch: name, ..settings }).unwrap()
}

#[test]
fn an_error_stops_the_other_jobs_of_every_thread() {
    Job::of(&[1, 1]).run(|world| {
        let beside = join("beside");
        let apart = std::thread::spawn(|| join("apart")).join().unwrap();
        beside.barrier().unwrap();
        failing(&world).finish().1.unwrap_err();
        assert_eq!([&world, &beside, &apart].map(|it| it.must_resync().unwrap()), [true; 3]);
    });
}

#[test]
fn so_does_a_start_that_fails() {
    Job::of(&[1, 1]).run(|world| {
        let settings = Settings { join_timeout: 10 * SHORT, ..Settings::from_env().unwrap() };
        let name = settings.job.as_ref().map(|it| format!("{it}-{}", world.rank()));
        assert!(
            Communicator::init(Settings { job: name.clone(), launch: name, ..settings }).is_err()
        );
        assert_eq!(world.must_resync(), Ok(true));
    });
}

#[test]
fn and_a_job_in_which_the_process_has_changed_its_rank() {
    Job::of(&[1, 1]).run(|world| {
        let first = join("side");
        first.close().unwrap();
        world.barrier().unwrap();
        let (job, launch) = (first.settings().job.clone(), first.settings().job.clone());
        let settings =
            Settings { job, launch, rank: 1 - world.rank(), ..Settings::from_env().unwrap() };
        let fail = || Communicator::init(settings).and_then(|it| failing(&it).finish().1);
        std::thread::spawn(fail).join().unwrap().unwrap_err();
        assert_eq!(world.must_resync(), Ok(true));
    });
}

#[test]
fn a_new_attempt_starts_afresh_and_leaves_the_error_for_a_return_to_the_last() {
    Job::of(&[1, 1]).run(|world| {
        failing(&world).finish().1.unwrap_err();
        let settings = Settings::from_env().unwrap();
        assert!(!is_remembered(
            world,
            Settings { attempt: Some("second".into()), ..settings.clone() }
        ));
        assert_eq!(Communicator::init(settings).unwrap().must_resync(), Ok(true));
    });
}

#[test]
fn a_call_that_was_refused_for_want_of_a_step_may_fence_its_caller_too() {
    Job::of(&[1, 1]).run(|world| {
        time_out(&world);
        world.close().unwrap();
        let world = Communicator::init(Settings::from_env().unwrap()).unwrap();
        let call = world.start_all_reduce(vec![0_u8], Op::Sum);
        assert_eq!(call.wait(), Err(Error::ResyncNeeded));
        world.fence(&call);
        assert!(matches!(world.barrier(), Err(Error::Fenced { .. })));
        world.resync_at(5).unwrap();
        world.barrier().unwrap();
    });
}

#[test]
fn a_job_of_fewer_ranks_does_not_use_up_an_error() {
    Job::of(&[1, 1]).run(|world| {
        failing(&world).finish().1.unwrap_err();
        world.close().unwrap();
        let settings = Settings::from_env().unwrap();
        let job = settings.job.as_ref().map(|it| format!("{it}-{}", world.rank()));
        let key = graywire::fresh_key().ok();
        let alone = Settings {
            job,
            key,
            rank: 0,
            size: 1,
            store: None,
            master_port: 0,
            ..settings.clone()
        };
        Communicator::init(alone).unwrap().resync_at(0).unwrap();
        assert_eq!(Communicator::init(settings).unwrap().must_resync(), Ok(true));
    });
}

#[test]
fn a_subgroups_resync_does_not_answer_for_the_job() {
    Job::of(&[1, 1]).run(|world| {
        let row = world.subgroup("row", &[0, 1]).unwrap();
        failing(&row).finish().1.unwrap_err();
        row.resync_at(5).unwrap();
        row.barrier().unwrap();
        assert_eq!(join("side").must_resync(), Ok(true));
    });
}

#[test]
fn a_listener_that_polls_stops_nothing_when_a_resync_or_a_close_ends_its_receive() {
    Job::of(&[1, 1]).run(|world| {
        for (job, closes) in [(world.clone(), false), (join("side"), true)] {
            let (from, buffers) = (Some(job.rank()), Box::new(vec![0_u8]));
            let receive = job.submit(Request::Receive { from, tag: 0, buffers });
            let turn = std::sync::Barrier::new(2);
            std::thread::scope(|scope| {
                scope.spawn(|| {
                    let was_open = !receive.is_done();
                    (0..2).for_each(|_| _ = turn.wait());
                    assert!(was_open && receive.wait().is_err());
                });
                turn.wait();
                world.barrier().unwrap();
                if closes { job.close() } else { job.resync_at(5).map(drop) }.unwrap();
                turn.wait();
            });
            assert_eq!(world.must_resync(), Ok(false));
        }
    });
}

#[test]
fn a_stopped_engine_confirms_no_message_that_had_not_arrived() {
    Job { replaces: false, ..Job::of(&[1, 1]) }.run(|world| {
        let mut receiver = [std::process::id() as i32];
        world.broadcast(&mut receiver, 1).unwrap();
        if world.rank() == 1 {
            // Its engine stands still from its next event on.
            world.observe(|_, _| {
                std::fs::write("/proc/self/comm", "stuck").unwrap();
                std::thread::sleep(Duration::MAX)
            });
            return world.barrier().unwrap();
        }
        while std::fs::read_to_string(format!("/proc/{}/comm", receiver[0])).unwrap() != "stuck\n" {
            std::thread::sleep(SHORT);
        }
        world.send(&[7_u8; 1000], 1, 0).unwrap();
        world.abort();
        let ends = [world.flush(), world.close()];
        let receiver = nix::unistd::Pid::from_raw(receiver[0]);
        nix::sys::signal::kill(receiver, nix::sys::signal::SIGKILL).unwrap();
        assert_eq!(ends, [const { Err(Error::Undelivered(1)) }; 2]);
    });
}

#[test]
fn a_message_outlives_a_sender_that_exits_without_a_close() {
    Job { replaces: false, ..Job::of(&[1, 1]) }.run(|world| {
        let mut message = vec![7 * u8::from(world.rank() == 1); 64 << 20];
        if world.rank() == 1 {
            world.send(&message, 0, 0).unwrap();
            std::process::exit(0);
        }
        world.receive(&mut message, Some(1), 0).unwrap();
        assert_eq!(message.last(), Some(&7));
    });
}
