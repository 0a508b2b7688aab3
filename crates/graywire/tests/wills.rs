//! The children that vouch for a rank's exit where kernels cannot sign: when they start, and what they are given.

#![allow(unsafe_code)]

mod job;
mod segments;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, Instant};

use job::{Job, step};
use nix::sys::signal::{Signal, kill};
use nix::unistd::{ForkResult, Pid, fork};
use segments::without_signing;

/// Runs `body` on the first of two ranks, which has a liveness connection by then, and takes another step.
fn on_first_rank(env: Vec<(&'static str, String)>, body: impl FnOnce()) {
    Job { env, ..Job::of(&[1, 1]) }.run(|world| {
        step(&world, 0, 1000).unwrap();
        if world.rank() == 0 {
            body();
            std::thread::sleep(Duration::from_millis(200));
        }
        step(&world, 1, 1000).unwrap();
    });
}

fn executors() -> Vec<Pid> {
    let began = Instant::now();
    while job::children_named("tail").is_empty() {
        assert!(began.elapsed() < Duration::from_secs(30), "no will was left");
    }
    job::children_named("tail")
}

#[test]
fn no_child_is_started_where_kernels_sign() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut request = [0_u64; 27];
    request[0] = libc::AF_INET as u64;
    let socket = std::os::fd::AsRawFd::as_raw_fd(&listener);
    // SAFETY: the kernel reads a `tcp_md5sig`, which asks it to forget a secret that it was never told.
    unsafe {
        libc::setsockopt(socket, libc::IPPROTO_TCP, libc::TCP_MD5SIG, request.as_ptr().cast(), 216)
    };
    let can_sign = std::io::Error::last_os_error().kind() == std::io::ErrorKind::NotFound;
    on_first_rank(Vec::new(), || assert!(!can_sign || job::children_named("tail").is_empty()));
}

#[test]
fn a_rank_outlives_its_executors_signals_and_its_own_forks() {
    without_signing(|| {
        on_first_rank(Vec::new(), || {
            // SAFETY: the child only exits.
            match unsafe { fork() }.unwrap() {
                // SAFETY: this runs no handlers.
                ForkResult::Child => unsafe { libc::_exit(0) },
                ForkResult::Parent { child } => _ = nix::sys::wait::waitpid(child, None),
            }
            let executors = executors();
            for signal in [Signal::SIGSTOP, Signal::SIGCONT, Signal::SIGHUP, Signal::SIGKILL] {
                executors.iter().for_each(|&it| _ = kill(it, signal));
                std::thread::sleep(Duration::from_millis(20));
            }
        })
    });
}

/// A program that had the will could declare a living rank dead, and one that had the environment would have the key.
#[test]
fn no_program_on_the_path_is_trusted_with_a_will() {
    let directory = tempfile::tempdir().unwrap();
    let impostor = directory.path().join("tail");
    fs::write(&impostor, "#!/bin/sh\necho >\"$0.ran\"\nexec /usr/bin/tail \"$@\"\n").unwrap();
    fs::set_permissions(&impostor, fs::Permissions::from_mode(0o755)).unwrap();
    let path = directory.path().display().to_string();
    without_signing(|| on_first_rank(vec![("PATH", path)], || drop(executors())));
    assert!(!directory.path().join("tail.ran").exists());
}

/// Whoever waits for a launcher's pipe to close would otherwise wait until the rank had ended.
#[test]
fn an_executor_has_neither_the_ranks_descriptors_nor_its_environment() {
    let _inheritable = job::is_rank().then(|| nix::unistd::pipe().unwrap());
    let check = |executor: Pid| {
        let open = fs::read_dir(format!("/proc/{executor}/fd")).unwrap().flatten();
        let targets = Vec::from_iter(open.filter_map(|it| fs::read_link(it.path()).ok()));
        assert!(!targets.iter().any(|it| it.to_string_lossy().starts_with("pipe:")), "{targets:?}");
        assert!(fs::read(format!("/proc/{executor}/environ")).unwrap().is_empty());
    };
    without_signing(|| on_first_rank(Vec::new(), || executors().into_iter().for_each(check)));
}
