//! The parent of a launched command, which passes signals on to all its descendants and outlives none of them.
//!
//! A process group is not enough, since `timeout`, `setsid` and torchrun all leave theirs. So the supervisor is a
//! *subreaper*, as tini and systemd are: whatever a descendant orphans becomes its child. Each byte of its standard
//! input is a signal, and the end of that input means that the lab has died.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};

use nix::errno::Errno;
use nix::sys::signal::{SigSet, Signal, kill};
use nix::sys::wait::{WaitStatus, wait};
use nix::unistd::{Pid, getpid};

use crate::os;
use crate::process::Program;

const PASSED_ON: [Signal; 6] = {
    use Signal::*;
    [SIGTERM, SIGINT, SIGHUP, SIGQUIT, SIGUSR1, SIGUSR2]
};

/// Runs `program`, and ends as that does.
pub fn serve(program: &Program) -> io::Result<()> {
    nix::sys::prctl::set_child_subreaper(true)?;
    let mut command = program.command();
    os::die_with_parent(&mut command);
    os::give_way_to_switches(&mut command);
    // These may be meant for every process of the launcher's name, and must not end this one first.
    let passed_on = SigSet::from_iter(PASSED_ON);
    passed_on.thread_block()?;
    os::unblock_signals(&mut command, passed_on);
    let leader = Pid::from_raw(crate::process::spawn(&mut command)?.id() as i32);
    std::thread::spawn(move || {
        std::iter::from_fn(|| passed_on.wait().ok()).for_each(signal_descendants)
    });
    std::thread::spawn(|| {
        let numbers = io::stdin().lock().bytes().map_while(Result::ok);
        let signals = numbers.filter_map(|number| Signal::try_from(i32::from(number)).ok());
        signals.chain([Signal::SIGKILL]).for_each(signal_descendants);
    });
    let ending = loop {
        match wait() {
            Ok(ending) if ending.pid() == Some(leader) => break ending,
            Ok(_) | Err(Errno::EINTR) => {}
            Err(error) => return Err(error.into()),
        }
    };
    signal_descendants(Signal::SIGKILL);
    while wait() != Err(Errno::ECHILD) {}
    match ending {
        WaitStatus::Exited(_, code) => std::process::exit(code),
        WaitStatus::Signaled(_, signal, _) => os::die_of(signal),
        _ => Err(io::Error::other(format!("the command ended as {ending:?}"))),
    }
}

/// One that is to stop or die may have forked first, so those look again until they find no more.
fn signal_descendants(signal: Signal) {
    let mut signalled = BTreeSet::new();
    loop {
        let fresh = Vec::from_iter(descendants().into_iter().filter(|&id| signalled.insert(id)));
        fresh.iter().for_each(|&id| _ = kill(id, signal));
        if fresh.is_empty() || !matches!(signal, Signal::SIGKILL | Signal::SIGSTOP) {
            return;
        }
    }
}

/// Parents come before their children.
fn descendants() -> Vec<Pid> {
    let family = |entry: std::fs::DirEntry| {
        let id = entry.file_name().to_str()?.parse().ok()?;
        let stat = std::fs::read(entry.path().join("stat")).ok()?;
        let parent = String::from_utf8_lossy(&stat).rsplit_once(") ")?.1.split(' ').nth(1)?.parse();
        Some((Pid::from_raw(parent.ok()?), Pid::from_raw(id)))
    };
    let mut children = BTreeMap::<Pid, Vec<Pid>>::new();
    let entries = std::fs::read_dir("/proc").into_iter().flatten().flatten();
    for (parent, child) in entries.filter_map(family) {
        children.entry(parent).or_default().push(child);
    }
    let (mut found, mut next) = (children.remove(&getpid()).unwrap_or_default(), 0);
    while let Some(parent) = found.get(next) {
        found.extend(children.remove(parent).unwrap_or_default());
        next += 1;
    }
    found
}
