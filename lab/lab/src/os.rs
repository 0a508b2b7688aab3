//! The few system calls that have no safe wrapper.

#![allow(unsafe_code)]

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::os::unix::process::CommandExt;
use std::process::Command;

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{SigHandler, SigSet, Signal, signal};
use nix::sys::socket::{getsockopt, sockopt};
use nix::unistd::{getpid, getppid};

/// Has the kernel kill the child, even a paused one, when the thread that spawns it ends.
pub fn die_with_parent(command: &mut Command) {
    let parent = getpid();
    let arrange = move || {
        nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?;
        // The parent may have died before the request was made.
        match getppid() == parent {
            true => Ok(()),
            false => Err(io::ErrorKind::BrokenPipe.into()),
        }
    };
    // SAFETY: the closure makes two system calls, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(arrange) };
}

/// Lowers the child's priority. One leaf does the work of many NICs, and with no more than one rank's
/// share of a busy machine it would starve them all.
pub fn give_way_to_switches(command: &mut Command) {
    let lower = || {
        // SAFETY: the call touches no memory. If it is refused, the child keeps its priority.
        unsafe { libc::nice(10) };
        Ok(())
    };
    // SAFETY: the closure makes system calls, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(lower) };
}

/// Makes Ctrl-C fatal, whatever a shell or an embedding interpreter chose. Nothing needs tidying:
/// children die with us, and no file has a name.
pub fn die_on_interrupt() {
    // SAFETY: the default action runs no code of ours.
    let _ = unsafe { signal(Signal::SIGINT, SigHandler::SigDfl) };
}

/// Ends this process as `cause` would have, but leaves no core.
pub fn die_of(cause: Signal) -> ! {
    let _ = nix::sys::prctl::set_dumpable(false);
    // SAFETY: the default action runs no code of ours.
    let _ = unsafe { signal(cause, SigHandler::SigDfl) };
    let _ = SigSet::from(cause).thread_unblock();
    let _ = nix::sys::signal::raise(cause);
    std::process::exit(128 + cause as i32)
}

/// Gives the calling thread about a third of the weight that it had. Not `SCHED_IDLE`: on a full
/// machine such a thread starves for seconds, with whatever locks it holds.
pub fn give_way_to_engines() {
    // SAFETY: the call touches no memory. If it is refused, the thread keeps its priority.
    unsafe { libc::nice(5) };
}

/// Each rank costs its agent a few descriptors, and the usual soft limit is 1,024.
pub fn allow_many_files() {
    if let Ok((_, hard)) = getrlimit(Resource::RLIMIT_NOFILE) {
        let _ = setrlimit(Resource::RLIMIT_NOFILE, hard, hard);
    }
}

/// The largest packet that the kernel would send to `peer`.
pub fn path_mtu(peer: SocketAddr) -> Option<usize> {
    let socket = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).ok()?;
    socket.connect(peer).ok()?;
    getsockopt(&socket, sockopt::IpMtu).ok()?.try_into().ok()
}

/// The machine's memory, or this process's share of it if its control group has less.
pub fn memory_bytes() -> u64 {
    let read = |path| std::fs::read_to_string(path).unwrap_or_default();
    let total_kib = read("/proc/meminfo").split_whitespace().nth(1).and_then(|n| n.parse().ok());
    let allowed = read("/sys/fs/cgroup/memory.max").trim().parse().unwrap_or(u64::MAX);
    total_kib.map_or(u64::MAX, |kib: u64| kib << 10).min(allowed)
}

/// A command would otherwise inherit its parent's mask.
pub fn unblock_signals(command: &mut Command, signals: SigSet) {
    // SAFETY: the closure makes one system call, and neither allocates nor locks.
    unsafe { command.pre_exec(move || Ok(signals.thread_unblock()?)) };
}
