//! A stranger who can read a job's connections, and so knows what a reset of each must look like.

#![allow(unsafe_code)]

mod job;
mod segments;
mod skipping;

use std::os::fd::RawFd;
use std::time::Duration;

use graywire::{Cause, Error};
use job::{Job, die, step};
use segments::{FIN_ACK, RESET, forge, raw_socket, without_signing};

fn survive(flags: u8) {
    let raw = raw_socket();
    let Ok(raw) = raw else { return skipping::skip("forging needs root") };
    Job::of(&[1, 1]).run(|world| {
        step(&world, 0, 1000).unwrap();
        std::thread::sleep(Duration::from_secs(1));
        if world.rank() == 0 {
            // Two liveness connections and the store's connection.
            let forged = (3..200).filter_map(|victim| forge(&raw, victim, flags, 0)).count();
            assert!(forged >= 3 || forged == 0, "only {forged} connections");
        }
        std::thread::sleep(Duration::from_millis(500));
        step(&world, 1, 1000).unwrap();
    });
}

#[test]
fn a_forged_reset_is_no_exit() {
    survive(RESET);
}

#[test]
fn a_forged_close_is_no_exit() {
    survive(FIN_ACK);
}

/// Makes `socket` take unsigned segments again, as it would on a kernel that cannot sign.
fn stop_signing(socket: RawFd) {
    let mut request = [0_u64; 27];
    let mut length = 128;
    // SAFETY: a `tcp_md5sig` begins with the peer's address, and with no secret it removes that peer's.
    unsafe {
        libc::getpeername(socket, request.as_mut_ptr().cast(), &mut length);
        libc::setsockopt(socket, libc::IPPROTO_TCP, libc::TCP_MD5SIG, request.as_ptr().cast(), 216);
    }
}

#[test]
fn a_forged_reset_is_no_exit_where_kernels_cannot_sign() {
    let Ok(raw) = raw_socket() else { return skipping::skip("forging needs root") };
    Job::of(&[1, 1]).run(|world| {
        step(&world, 0, 1000).unwrap();
        std::thread::sleep(Duration::from_secs(1));
        if world.rank() == 0 {
            (3..200).for_each(stop_signing);
            (3..200).for_each(|it| _ = forge(&raw, it, RESET, 0));
        }
        std::thread::sleep(Duration::from_secs(1));
        step(&world, 1, 1000).unwrap();
    });
}

/// Each end gives up the connections that it takes for closed, and must not have its will written for that.
#[test]
fn a_forged_close_brings_out_no_will() {
    without_signing(|| survive(FIN_ACK));
}

/// Rank 1, which is a whole server, is killed.
fn lose_a_server_unsigned(deadline_s: u64, before_dying: fn()) {
    without_signing(|| {
        Job { replaces: false, first: Some(0), ..Job::of(&[1, 1, 1]) }.run(|world| {
            step(&world, 0, 1000).unwrap();
            if world.rank() == 1 {
                // Until the others have been told of step 0.
                world.receive(&mut [0_u8], Some(0), 0).unwrap();
                world.receive(&mut [0_u8], Some(2), 0).unwrap();
                before_dying();
                die();
            }
            let _ = world.send(&[0_u8], 1, 0);
            let error = step(&world.with_deadline(Duration::from_secs(deadline_s)), 1, 1000);
            assert!(
                matches!(error, Err(Error::Failed { cause: Cause::Exited(_), .. })),
                "it waits for the deadline: {error:?}"
            );
        })
    })
}

#[test]
fn an_exit_is_seen_where_kernels_cannot_sign() {
    lose_a_server_unsigned(30, || {});
}

#[test]
#[should_panic(expected = "it waits for the deadline")]
fn known_issue_an_unsigned_exit_goes_unseen_if_no_process_outlives_it() {
    lose_a_server_unsigned(3, || {
        for executor in job::children_named("tail") {
            nix::sys::signal::kill(executor, nix::sys::signal::SIGKILL).unwrap();
        }
    });
    assert!(job::is_rank(), "it waits for the deadline, as the survivors have panicked to say");
}
