//! A stranger who can read a job's connections, and so knows what a reset of each must look like.

#![allow(unsafe_code)]

mod job;

use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::time::Duration;

use job::{Job, step};
use nix::sys::socket::{
    AddressFamily, MsgFlags, SockFlag, SockProtocol, SockType, SockaddrIn, getpeername,
    getsockname, sendto, socket,
};

const FIN_ACK: u8 = 0x11;
const RESET: u8 = 0x04;

/// What this end expects next, and what it would send next. It asks the kernel, in place of listening in.
fn sequence_numbers(socket: RawFd) -> Option<[u32; 2]> {
    // SAFETY: each option is an integer, as is what it is given.
    let set = |option, value: i32| unsafe {
        libc::setsockopt(socket, libc::IPPROTO_TCP, option, (&raw const value).cast(), 4) == 0
    };
    let of_queue = |queue| {
        let (mut number, mut length) = (0_u32, 4);
        set(libc::TCP_REPAIR_QUEUE, queue);
        let (level, option) = (libc::IPPROTO_TCP, libc::TCP_QUEUE_SEQ);
        // SAFETY: as above.
        unsafe { libc::getsockopt(socket, level, option, (&raw mut number).cast(), &mut length) };
        number
    };
    let numbers = set(libc::TCP_REPAIR, 1).then(|| [1, 2].map(of_queue));
    set(libc::TCP_REPAIR, -1);
    numbers
}

/// Sends `victim` a segment in its peer's name. `None` if it is no connection on the loopback.
fn forge(raw: &OwnedFd, victim: RawFd, flags: u8) -> Option<()> {
    let (to, from) =
        (getsockname::<SockaddrIn>(victim).ok()?, getpeername::<SockaddrIn>(victim).ok()?);
    let [sequence, acknowledged] = sequence_numbers(victim).filter(|_| to.ip().is_loopback())?;
    let mut segment = [from.port().to_be_bytes(), to.port().to_be_bytes()].concat();
    segment.extend([sequence, acknowledged].map(u32::to_be_bytes).concat());
    segment.extend([5 << 4, flags, 1, 0, 0, 0, 0, 0]);
    let covered = [&from.ip().octets()[..], &to.ip().octets(), &[0, 6, 0, 20], &segment].concat();
    let sum: u32 = covered.as_chunks().0.iter().map(|&it| u32::from(u16::from_be_bytes(it))).sum();
    segment[16..18].copy_from_slice(&(!((sum % 0xffff) as u16)).to_be_bytes());
    sendto(raw.as_raw_fd(), &segment, &to, MsgFlags::empty()).ok().map(drop)
}

fn survive(flags: u8) {
    let raw = socket(AddressFamily::Inet, SockType::Raw, SockFlag::SOCK_CLOEXEC, SockProtocol::Tcp);
    let Ok(raw) = raw else { return eprintln!("skipped: forging needs root") };
    Job::of(&[1, 1]).run(|world| {
        step(&world, 0, 1000).unwrap();
        std::thread::sleep(Duration::from_secs(1));
        if world.rank() == 0 {
            // Two liveness connections and the store's connection.
            let forged = (3..200).filter_map(|victim| forge(&raw, victim, flags)).count();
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

/// It also panics where nothing can be forged.
#[test]
#[should_panic(expected = "rank ")]
fn known_issue_a_forged_reset_is_an_exit_where_kernels_cannot_sign() {
    let raw = socket(AddressFamily::Inet, SockType::Raw, SockFlag::SOCK_CLOEXEC, SockProtocol::Tcp);
    Job::of(&[1, 1]).run(|world| {
        step(&world, 0, 1000).unwrap();
        std::thread::sleep(Duration::from_secs(1));
        if world.rank() == 0 {
            (3..200).for_each(stop_signing);
            let forged =
                raw.map_or(0, |raw| (3..200).filter_map(|it| forge(&raw, it, RESET)).count());
            if forged == 0 {
                std::process::exit(1);
            }
        }
        std::thread::sleep(Duration::from_secs(1));
        // To return or to panic would be judged by `should_panic` in this process too.
        std::process::exit(
            step(&world, 1, 1000).inspect_err(|it| eprintln!("{it}")).is_err().into(),
        );
    });
}
