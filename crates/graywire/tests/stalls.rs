//! What a rank writes to or reads from may stop answering, and its calls must end all the same.

#![allow(unsafe_code)]

mod job;
mod paging;
mod skipping;

use std::fs::File;
use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::mpsc;
use std::thread::{ThreadId, sleep};
use std::time::{Duration, Instant};

use graywire::{
    Buffers, Call, Collective, Communicator, Dtype, Error, Event, Op, Request, Settings,
};
use job::{Job, die, is_rank, step};
use nix::fcntl::{FcntlArg, fcntl};

/// Runs `body` while standard error is a pipe that is full.
fn with_full_stderr<T>(body: impl FnOnce() -> T) -> T {
    let (_outlet, inlet) = nix::unistd::pipe().unwrap();
    let room = fcntl(&inlet, FcntlArg::F_GETPIPE_SZ).unwrap() as usize;
    let (mut inlet, before) = (File::from(inlet), nix::unistd::dup(std::io::stderr()).unwrap());
    inlet.write_all(&vec![0; room]).unwrap();
    nix::unistd::dup2_stderr(&inlet).unwrap();
    let result = body();
    nix::unistd::dup2_stderr(before).unwrap();
    result
}

fn lose_rank_one(world: &Communicator) -> Result<(), Error> {
    if world.rank() == 1 {
        sleep(Duration::from_millis(300));
        die();
    }
    step(world, 0, 10)
}

#[test]
fn a_full_standard_error_holds_up_neither_a_failure_nor_the_close() {
    Job { replaces: false, ..Job::of(&[2]) }.run(|world| {
        let result = with_full_stderr(move || lose_rank_one(&world));
        assert!(matches!(result, Err(Error::Failed { .. })), "{result:?}");
    });
}

#[test]
fn a_full_standard_error_holds_up_no_breakdown() {
    Job::of(&[1]).run(|world| {
        world.observe(|_, event| assert!(!matches!(event, Event::Called { .. }), "planted"));
        let result = with_full_stderr(|| world.barrier().and_then(|()| world.barrier()));
        assert!(matches!(result, Err(Error::Stopped(_))));
    });
}

#[test]
fn a_neighbours_stalled_input_holds_up_only_its_owner() {
    let Some((stalled, _faults)) = paging::evictable_memory(8 << 20) else {
        return skipping::skip("there is no userfaultfd");
    };
    paging::evict(stalled.as_ptr().addr(), stalled.len());
    Job { replaces: false, ..Job::of(&[2, 1]) }.run(|world| {
        step(&world, 0, 1000).unwrap();
        let hurried = world.with_deadline(Duration::from_secs(2));
        if world.rank() == 1 {
            std::thread::spawn(|| (sleep(Duration::from_secs(8)), die()));
            hurried.all_reduce(stalled, Op::Sum).unwrap();
        }
        hurried.all_reduce(&mut vec![0_u8; stalled.len()], Op::Sum).unwrap_err();
        assert!(!world.snapshot().unwrap().exited.contains(&1), "it waited for its neighbour");
    });
}

#[test]
fn a_stalled_flight_directory_holds_up_no_close() {
    let folder = (!is_rank()).then(|| tempfile::tempdir().unwrap());
    let env = folder.iter().map(|it| ("GRAYWIRE_FLIGHTS", it.path().display().to_string()));
    Job { replaces: false, env: env.collect(), ..Job::of(&[2]) }.run(|world| {
        intercept(RENAMES, libc::SECCOMP_RET_USER_NOTIF);
        lose_rank_one(&world).unwrap_err();
    });
}

/// Rank 0 of a second job.
fn another_job(size: u32, join_timeout: Duration) -> Settings {
    let (key, launch) = (Some(graywire::fresh_key().unwrap()), Some("test".into()));
    Settings { key, launch, join_timeout, ..Settings::new(0, size) }
}

/// It lists them only once nobody is changing any of the machine's networks.
#[test]
fn a_kernel_that_does_not_list_the_interfaces_holds_up_no_start() {
    Job::of(&[1]).run(|_| {
        LISTING_STALLS.store(true, SeqCst);
        let error = Communicator::init(another_job(1, Duration::from_secs(1))).err().unwrap();
        assert!(error.to_string().contains("this machine's interfaces"), "{error}");
    });
}

static LISTING_STALLS: AtomicBool = AtomicBool::new(false);
static LISTING_HAS_STALLED: AtomicBool = AtomicBool::new(false);

/// Takes the place of the C library's.
#[unsafe(no_mangle)]
extern "C" fn getifaddrs(list: *mut *mut libc::ifaddrs) -> libc::c_int {
    while LISTING_STALLS.load(SeqCst) {
        LISTING_HAS_STALLED.store(true, SeqCst);
        std::thread::park();
    }
    // SAFETY: the next function of this name is the C library's, and has this type.
    let real: extern "C" fn(*mut *mut libc::ifaddrs) -> libc::c_int =
        unsafe { std::mem::transmute(libc::dlsym(libc::RTLD_NEXT, c"getifaddrs".as_ptr())) };
    real(list)
}

#[test]
fn nor_does_it_hold_up_the_news_of_an_exit_or_the_close() {
    Job::of(&[1]).run(|_| {
        let ip = |words: &str| {
            let status = std::process::Command::new("ip").args(words.split(' ')).status();
            status.is_ok_and(|it| it.success())
        };
        // SAFETY: it takes no pointer. Only this thread moves, with those that it starts.
        let is_apart = unsafe { libc::unshare(libc::CLONE_NEWNET) } == 0;
        if !(is_apart && ip("link set lo up") && ip("address add 10.0.0.1/24 dev lo")) {
            return skipping::skip("there is no network of its own");
        }
        let first = Settings {
            interfaces: vec!["10.0.0.1".into()],
            ..another_job(2, Duration::from_secs(60))
        };
        let second = Settings { rank: 1, ..first.clone() };
        let second = std::thread::spawn(|| Communicator::init(second).unwrap());
        let (first, second) = (Communicator::init(first).unwrap(), second.join().unwrap());
        LISTING_STALLS.store(true, SeqCst);
        assert!(ip("address add 10.0.1.1/24 dev lo"));
        while !LISTING_HAS_STALLED.load(SeqCst) {
            sleep(Duration::from_millis(10));
        }
        second.abort();
        let error = first.barrier().unwrap_err();
        assert!(
            matches!(error, Error::Failed { cause: graywire::Cause::Exited(_), .. }),
            "{error}"
        );
    });
}

/// Each close waited its own second. A busy machine gets several tries.
#[test]
fn a_full_standard_error_holds_up_a_failed_start_only_briefly() {
    Job::of(&[1]).run(|_| {
        let lingering = || {
            let world = Communicator::connect(another_job(1, Duration::from_secs(2))).ok()?;
            world.observe(|_, _| panic!("planted"));
            sleep(Duration::from_secs(2));
            let _ = world.recover();
            let began = Instant::now();
            world.give_up();
            drop(world);
            Some(began.elapsed())
        };
        let is_brief = || lingering().is_some_and(|it| it < Duration::from_secs(1));
        assert!(with_full_stderr(|| (0..10).any(|_| is_brief())));
    });
}

#[test]
fn callbacks_run_when_no_thread_can_be_started() {
    Job::of(&[1]).run(|world| {
        intercept(
            &[libc::SYS_clone, libc::SYS_clone3],
            libc::SECCOMP_RET_ERRNO | libc::EAGAIN as u32,
        );
        let (done, heard) = mpsc::channel();
        world.start_all_reduce(vec![1], Op::Sum).on_done(move |it| done.send(it).unwrap());
        heard.recv_timeout(Duration::from_secs(30)).unwrap().unwrap();
    });
}

/// The pages are never touched, and so 4 s are kept for filling them. A busy machine gets several tries.
#[test]
fn the_engine_keeps_a_deadline_that_leaves_time_to_copy() {
    Job::of(&[1]).run(|world| {
        let (world, mut output) =
            (world.with_deadline(Duration::from_secs(8)), vec![0_u8; 2 << 30]);
        let mut wait = |tag| {
            let began = Instant::now();
            assert_eq!(
                world.receive(&mut output, None, tag),
                Err(Error::TimedOut(world.deadline()))
            );
            began.elapsed()
        };
        assert!((0..5).any(|tag| wait(tag) < Duration::from_millis(7500)));
    });
}

/// An output of which each turn's share takes 5 ms to fill, beside whatever the machine takes.
struct Slow(Vec<u8>);

impl Buffers for Slow {
    fn input(&self) -> &[u8] {
        &[]
    }

    fn output(&mut self) -> &mut [u8] {
        sleep(Duration::from_millis(5));
        &mut self.0
    }
}

/// It would usually have 32 ms for the copy, which fit in its margin. A busy machine gets several tries.
#[test]
fn and_as_long_as_the_last_copy_took() {
    Job::of(&[1]).run(|world| {
        let (bytes, hurried) = (64 << 20, world.with_deadline(Duration::from_secs(2)));
        let wait = |tag| {
            world.send(&vec![1_u8; bytes], 0, 0).unwrap();
            let buffers = Box::new(Slow(vec![1; bytes]));
            world.run(Request::Receive { from: Some(0), tag: 0, buffers }).unwrap();
            let (mut output, began) = (vec![1_u8; bytes], Instant::now());
            hurried.receive(&mut output, None, tag).unwrap_err();
            began.elapsed()
        };
        assert!((1..6).map(wait).any(|it| it < Duration::from_millis(1700)));
    });
}

static HAS_RETURNED: AtomicBool = AtomicBool::new(false);

/// Buffers that keep the engine busy for many turns, of which `caller` may take none once its own call has returned.
struct Laborious {
    data: Vec<u8>,
    caller: ThreadId,
}

impl Buffers for Laborious {
    fn input(&self) -> &[u8] {
        assert!(!HAS_RETURNED.load(SeqCst) || std::thread::current().id() != self.caller);
        &self.data
    }

    fn output(&mut self) -> &mut [u8] {
        self.input();
        &mut self.data
    }
}

#[test]
fn a_caller_whose_call_has_ended_does_no_more_work() {
    Job::of(&[1]).run(|world| {
        let (side, ours) = (world.subgroup("side", &[0]).unwrap(), world.group());
        world.observe(move |_, event| {
            let is_ours = matches!(*event, Event::Returned { group, .. } if group == ours);
            HAS_RETURNED.fetch_or(is_ours, SeqCst);
        });
        let (elements, collective, sum) = (128 << 20, Collective::AllReduce, world.sum());
        let call = Call { collective, elements, dtype: Dtype::U8, op: Op::Sum, sum, step: None };
        let buffers = Laborious { data: vec![1; elements], caller: std::thread::current().id() };
        let long = side.submit(Request::Collective(call, Box::new(buffers)));
        world.barrier().unwrap();
        while !long.is_done() {
            sleep(Duration::from_millis(10));
        }
        long.wait().unwrap();
    });
}

const RENAMES: &[i64] = &[
    #[cfg(target_arch = "x86_64")]
    libc::SYS_rename,
    libc::SYS_renameat,
];

/// Has the kernel take this `action` in place of these system calls, on every thread. No supervisor ever answers.
fn intercept(numbers: &[i64], action: u32) {
    let step = |code: u32, jt, k| libc::sock_filter { code: code as u16, jt, jf: 0, k };
    let is = |number: i64, skip| step(libc::BPF_JMP | libc::BPF_JEQ, skip, number as u32);
    let mut steps = vec![step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0)];
    steps.extend((1..=numbers.len() as u8).rev().zip(numbers).map(|(skip, &it)| is(it, skip)));
    let ends = [libc::SECCOMP_RET_ALLOW, action];
    steps.extend(ends.map(|end| step(libc::BPF_RET, 0, end)));
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    nix::sys::prctl::set_no_new_privs().unwrap();
    let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER
        | libc::SECCOMP_FILTER_FLAG_TSYNC
        | libc::SECCOMP_FILTER_FLAG_TSYNC_ESRCH;
    // SAFETY: the program outlives the call. The descriptor that it returns is left open.
    unsafe { libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program) };
}
