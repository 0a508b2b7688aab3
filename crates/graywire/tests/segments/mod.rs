//! Forges TCP segments on the loopback.

#![allow(unsafe_code)]
#![allow(dead_code, reason = "each test program uses a part")]

use std::os::fd::{AsRawFd, OwnedFd, RawFd};

use nix::sys::socket::{
    AddressFamily, MsgFlags, SockFlag, SockProtocol, SockType, SockaddrIn, getpeername,
    getsockname, sendto, socket,
};

pub const FIN_ACK: u8 = 0x11;
pub const RESET: u8 = 0x04;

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

/// Sends `victim` a segment in its peer's name, `gap` bytes ahead of the stream. `None` if it is no connection on the loopback.
pub fn forge(raw: &OwnedFd, victim: RawFd, flags: u8, gap: u32) -> Option<()> {
    let (to, from) =
        (getsockname::<SockaddrIn>(victim).ok()?, getpeername::<SockaddrIn>(victim).ok()?);
    let [sequence, acknowledged] = sequence_numbers(victim).filter(|_| to.ip().is_loopback())?;
    let mut segment = [from.port().to_be_bytes(), to.port().to_be_bytes()].concat();
    segment.extend([sequence.wrapping_add(gap), acknowledged].map(u32::to_be_bytes).concat());
    segment.extend([5 << 4, flags, 1, 0, 0, 0, 0, 0]);
    let covered = [&from.ip().octets()[..], &to.ip().octets(), &[0, 6, 0, 20], &segment].concat();
    let sum: u32 = covered.as_chunks().0.iter().map(|&it| u32::from(u16::from_be_bytes(it))).sum();
    segment[16..18].copy_from_slice(&(!((sum % 0xffff) as u16)).to_be_bytes());
    sendto(raw.as_raw_fd(), &segment, &to, MsgFlags::empty()).ok().map(drop)
}

/// It needs root.
pub fn raw_socket() -> nix::Result<OwnedFd> {
    socket(AddressFamily::Inet, SockType::Raw, SockFlag::SOCK_CLOEXEC, SockProtocol::Tcp)
}

/// Runs `test` as on a kernel that cannot sign, and so every thread and process that it starts.
pub fn without_signing<T: Send>(test: impl FnOnce() -> T + Send) -> T {
    let op = |code: u32, jf, k| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    let load = |offset| op(libc::BPF_LD | libc::BPF_ABS, 0, offset);
    let unless = |value: i32, skip| op(libc::BPF_JMP | libc::BPF_JEQ, skip, value as u32);
    // The call's number is at 0, and its arguments are from 16 on.
    let mut program = [
        load(0),
        unless(libc::SYS_setsockopt as i32, 5),
        load(24),
        unless(libc::IPPROTO_TCP, 3),
        load(32),
        unless(libc::TCP_MD5SIG, 1),
        op(libc::BPF_RET, 0, libc::SECCOMP_RET_ERRNO | libc::ENOPROTOOPT as u32),
        op(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
    ];
    let filtered = move || {
        let filter = libc::sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
        // SAFETY: the kernel copies the filter.
        unsafe {
            assert_eq!(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1_u64, 0_u64, 0_u64, 0_u64), 0);
            let mode = u64::from(libc::SECCOMP_MODE_FILTER);
            assert_eq!(libc::prctl(libc::PR_SET_SECCOMP, mode, &raw const filter), 0);
        }
        test()
    };
    // The rig finds its test by the thread's name.
    let name = std::thread::current().name().unwrap_or_default().to_owned();
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().name(name).spawn_scoped(scope, filtered).unwrap();
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}
