//! A will: bytes that are written to a connection when this process has ended, however it ends, and never before.
//!
//! Where the kernel cannot [sign](super::signing) a close, something else must outlive the process to vouch for it. That
//! is a `tail`, which keeps the last bytes that it has read, and writes them when its input closes.

use std::ffi::{CStr, CString};
use std::io;
use std::net::{Shutdown, TcpStream};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::net::UnixStream;

use graywire_os::fork::{Unshared, inheritable_descriptors};
use nix::spawn::{PosixSpawnAttr, PosixSpawnFileActions, PosixSpawnFlags, posix_spawn};
use nix::sys::signal::{Signal, kill};
use nix::sys::socket::{self, MsgFlags};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;

/// Whoever has a will can declare the rank dead, so `PATH` is not asked.
const EXECUTORS: [&CStr; 2] = [c"/usr/bin/tail", c"/bin/tail"];

/// Dropping it revokes it.
pub struct Will<const BYTES: usize> {
    executor: Option<Pid>,
    input: Unshared<UnixStream>,
    /// A text that proves nothing.
    void: [u8; BYTES],
}

impl<const BYTES: usize> Will<BYTES> {
    pub fn new(connection: &TcpStream, text: [u8; BYTES], void: [u8; BYTES]) -> io::Result<Self> {
        let (input, output) = UnixStream::pair()?;
        let input = Unshared::new(input);
        let executor = spawn_tail(BYTES, output.as_fd(), connection.as_fd())?;
        Self { executor: Some(executor), input, void }.amended(text)
    }

    /// One that cannot be amended is revoked, so that it is never out of date.
    pub fn amended(self, text: [u8; BYTES]) -> io::Result<Self> {
        self.write(text).map(|()| self)
    }

    /// Has it written now, for a rank that ends before its process does.
    pub fn execute(mut self) {
        let _ = self.input.shutdown(Shutdown::Write);
        self.executor.take().into_iter().for_each(reap_later);
    }

    fn write(&self, text: [u8; BYTES]) -> io::Result<()> {
        let flags = MsgFlags::MSG_NOSIGNAL | MsgFlags::MSG_DONTWAIT;
        let sent = socket::send(self.input.as_raw_fd(), &text, flags)?;
        (sent == BYTES).then_some(()).ok_or(io::ErrorKind::WriteZero.into())
    }
}

impl<const BYTES: usize> Drop for Will<BYTES> {
    /// The executor is killed before its input closes. A rank that has changed its user may not do that.
    fn drop(&mut self) {
        let is_alive =
            |&it: &Pid| waitpid(it, Some(WaitPidFlag::WNOHANG)) == Ok(WaitStatus::StillAlive);
        if let Some(executor) = self.executor.filter(is_alive) {
            if kill(executor, Signal::SIGKILL).is_ok() {
                reap(executor);
            } else {
                let _ = self.write(self.void);
                reap_later(executor);
            }
        }
    }
}

/// It gets none of the rank's environment, which has the key, and no other descriptor.
fn spawn_tail(bytes: usize, input: BorrowedFd<'_>, output: BorrowedFd<'_>) -> io::Result<Pid> {
    // Copies have none of the three numbers that are about to be replaced.
    let (input, output) = (input.try_clone_to_owned()?, output.try_clone_to_owned()?);
    let mut actions = PosixSpawnFileActions::init()?;
    actions.add_dup2(input.as_raw_fd(), 0)?;
    actions.add_dup2(output.as_raw_fd(), 1)?;
    actions.add_close(2)?;
    for descriptor in inheritable_descriptors()? {
        actions.add_close(descriptor)?;
    }
    // A launcher signals a rank's whole group.
    let mut attributes = PosixSpawnAttr::init()?;
    attributes.set_flags(PosixSpawnFlags::POSIX_SPAWN_SETPGROUP)?;
    let (count, environment) = (CString::new(bytes.to_string())?, [c""; 0]);
    let spawn =
        |path| posix_spawn(path, &actions, &attributes, &[c"tail", c"-c", &count], &environment);
    Ok(spawn(EXECUTORS[0]).or_else(|_| spawn(EXECUTORS[1]))?)
}

fn reap(executor: Pid) {
    while waitpid(executor, None) == Err(nix::Error::EINTR) {}
}

fn reap_later(executor: Pid) {
    let _ = std::thread::Builder::new().spawn(move || reap(executor));
}
