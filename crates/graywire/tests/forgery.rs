//! A stranger who can read a job's connections, and so knows what a reset of each must look like.

#![allow(unsafe_code)]

mod job;
mod segments;

use std::os::fd::RawFd;
use std::time::Duration;

use job::{Job, step};
use segments::{FIN_ACK, RESET, forge, raw_socket};

fn survive(flags: u8) {
    let raw = raw_socket();
    let Ok(raw) = raw else { return eprintln!("skipped: forging needs root") };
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
    let Ok(raw) = raw_socket() else { return eprintln!("skipped: forging needs root") };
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
