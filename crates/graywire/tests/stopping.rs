//! What becomes of memory when a rank closes, breaks down or forks.

#![allow(unsafe_code)]

mod job;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc;
use std::thread::sleep;
use std::time::Duration;

use graywire::{Buffers, Call, Collective, Communicator, Dtype, Event, Op, Request};
use job::Job;
use nix::sys::wait::{WaitStatus, waitpid};
use nix::unistd::{ForkResult, fork};

#[test]
fn a_breakdown_leaves_no_result_behind_an_error() {
    Job::of(&[1]).run(|world| {
        world.observe(|_, event| assert!(!matches!(event, Event::Returned { .. }), "planted"));
        let mut output = [0; 100];
        let result = world.all_gather(&[1; 100], &mut output);
        assert_eq!((result, output), (Ok(()), [1; 100]));
    });
}

const SLOW_MESSAGE_BYTES: usize = 4 << 20;

/// Buffers whose result takes many seconds to copy out, unless it is copied in one go.
struct Slow {
    input: Vec<u8>,
    output: Vec<u8>,
    has_begun: mpsc::Sender<()>,
}

impl Buffers for Slow {
    fn input(&self) -> &[u8] {
        &self.input
    }

    fn output(&mut self) -> &mut [u8] {
        if self.output.iter().step_by(4096).any(|&byte| byte != 0) {
            let _ = self.has_begun.send(());
            sleep(Duration::from_millis(500));
        }
        &mut self.output
    }
}

#[test]
fn a_close_leaves_no_half_of_a_result() {
    Job::of(&[1]).run(|world| {
        let (elements, (has_begun, begun)) = (64 << 20, mpsc::channel());
        let slow = Slow { input: vec![1; elements], output: vec![0; elements], has_begun };
        let (collective, dtype, sum) = (Collective::AllReduce, Dtype::U8, world.sum());
        let call = Call { collective, elements, dtype, op: Op::Sum, sum, step: None };
        let handle = world.submit(Request::Collective(call, Box::new(slow)));
        begun.recv().unwrap();
        world.close().unwrap();
        handle.wait().unwrap();
        assert!(handle.take_buffers().unwrap().output().iter().all(|&byte| byte == 1));
    });
}

/// A receive whose message takes many turns to copy out.
fn receive_slowly(world: &Communicator, bytes: usize) -> graywire::Handle {
    let (has_begun, begun) = mpsc::channel();
    let buffers = Box::new(Slow { input: Vec::new(), output: vec![0; bytes], has_begun });
    let handle = world.submit(Request::Receive { from: Some(0), tag: 0, buffers });
    world.send(&vec![1_u8; bytes], 0, 0).unwrap();
    begun.recv().unwrap();
    handle
}

#[test]
fn a_resync_or_an_abandon_returns_only_once_a_message_is_in_its_buffer() {
    Job::of(&[1]).run(|world| {
        let ends: [fn(&Communicator); 2] = [|it| _ = it.resync_at(0).unwrap(), |it| it.abandon()];
        for end in ends {
            let handle = receive_slowly(&world, SLOW_MESSAGE_BYTES);
            end(&world);
            assert!(handle.take_buffers().unwrap().output().iter().all(|&byte| byte == 1));
        }
    });
}

#[test]
fn a_message_outlasts_its_senders_close_and_allocations() {
    Job::of(&[2]).run(|world| {
        let mut data = vec![7_i32; 4 << 20];
        if world.rank() == 0 {
            let _keeps_the_heap = world.allocate::<i32>(1);
            world.send(&data, 1, 0).unwrap();
            world.close().unwrap();
            let sizes = (4..64).map(|n| n << 10).chain([data.len() * 3 / 4]);
            return drop(Vec::from_iter(sizes.map(|it| world.allocate::<i32>(it))));
        }
        sleep(Duration::from_secs(2));
        data.fill(1);
        world.receive(&mut data, Some(0), 0).unwrap();
        assert!(data.iter().all(|&it| it == 7));
    });
}

/// Where this process has mapped a rank's file.
fn heaps() -> Vec<usize> {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
    let start = |line: &str| usize::from_str_radix(line.split('-').next()?, 16).ok();
    maps.lines().filter(|line| line.contains("memfd:graywire")).filter_map(start).collect()
}

#[test]
fn a_closed_communicator_keeps_no_heap() {
    Job::of(&[2]).run(|world| {
        world.barrier().unwrap();
        world.close().unwrap();
        let closed_at = graywire::now();
        while !heaps().is_empty() {
            assert!(graywire::now() - closed_at < Duration::from_secs(20));
            sleep(Duration::from_millis(10));
        }
        assert_eq!(world.allocate::<f64>(3)[..], [0.0; 3]);
    });
}

/// Puts pages of its own where its parent's heaps were, and files at its parent's descriptors.
fn outlive_inheritance(world: Communicator, vector: graywire::SharedVec<u8>, heaps: &[usize]) {
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_FIXED_NOREPLACE;
    let protection = libc::PROT_READ | libc::PROT_WRITE;
    // SAFETY: no mapping is replaced, and this child uses none of the descriptors.
    unsafe {
        let pages = heaps.iter().map(|&at| libc::mmap(at as _, 4096, protection, flags, -1, 0));
        let pages = Vec::from_iter(pages.filter(|&page| page != libc::MAP_FAILED));
        pages.iter().for_each(|page| page.cast::<u8>().write(7));
        (3..100).for_each(|number| _ = libc::dup2(2, number));
        assert!(catch_unwind(AssertUnwindSafe(|| vector[0])).is_err());
        assert_eq!(world.allocate::<u8>(3)[..], [0; 3]);
        drop((world, vector));
        assert!(pages.iter().all(|page| page.cast::<u8>().read_volatile() == 7));
        assert!((3..100).all(|number| libc::fcntl(number, libc::F_GETFD) >= 0));
    }
}

#[test]
fn a_child_that_drops_a_closed_communicator_keeps_what_is_its_own() {
    Job::of(&[2]).run(|world| {
        world.barrier().unwrap();
        let (vector, heaps) = (world.allocate(1), heaps());
        world.close().unwrap();
        // Until the engine's thread has ended.
        sleep(Duration::from_millis(300));
        // SAFETY: no other thread holds a lock that the child needs.
        match unsafe { fork() }.unwrap() {
            ForkResult::Parent { child } => {
                assert_eq!(waitpid(child, None), Ok(WaitStatus::Exited(child, 0)))
            }
            ForkResult::Child => {
                let body = AssertUnwindSafe(|| outlive_inheritance(world, vector, &heaps));
                // SAFETY: it only ends the process.
                unsafe { libc::_exit(catch_unwind(body).is_err().into()) }
            }
        }
    });
}
