//! A will: bytes that are written to a connection when this process has ended, however it ends, and never before.
//!
//! Where the kernel cannot [sign](super::signing) a close, something else must outlive the process to vouch for it. That
//! is a `tail`, which keeps the last bytes that it has read, and writes them when its input closes.

use std::io;
use std::net::{Shutdown, TcpStream};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use nix::sys::socket::{self, MsgFlags};

use crate::fork::Unshared;

/// Dropping it revokes it.
pub struct Will<const BYTES: usize> {
    executor: Option<Child>,
    input: Unshared<UnixStream>,
}

impl<const BYTES: usize> Will<BYTES> {
    pub fn new(connection: &TcpStream, text: [u8; BYTES]) -> io::Result<Self> {
        // If the executor ends with anything unread, the kernel discards what it has yet to send.
        connection.set_nodelay(true)?;
        let (input, output) = UnixStream::pair()?;
        let input = Unshared::new(input);
        let executor = Command::new("tail")
            .args(["-c", &BYTES.to_string()])
            .stdin(OwnedFd::from(output))
            .stdout(OwnedFd::from(connection.try_clone()?))
            .stderr(Stdio::null())
            // A launcher signals a rank's whole group.
            .process_group(0)
            .spawn()?;
        Self { executor: Some(executor), input }.amended(text)
    }

    /// One that cannot be amended is revoked, so that it is never out of date.
    pub fn amended(self, text: [u8; BYTES]) -> io::Result<Self> {
        let flags = MsgFlags::MSG_NOSIGNAL | MsgFlags::MSG_DONTWAIT;
        let sent = socket::send(self.input.as_raw_fd(), &text, flags)?;
        (sent == BYTES).then_some(self).ok_or(io::ErrorKind::WriteZero.into())
    }

    /// Has it written now, for a rank that ends before its process does.
    pub fn execute(mut self) {
        let _ = self.input.shutdown(Shutdown::Write);
        if let Some(mut executor) = self.executor.take() {
            let _ = std::thread::Builder::new().spawn(move || executor.wait());
        }
    }
}

impl<const BYTES: usize> Drop for Will<BYTES> {
    /// The executor is killed before its input closes.
    fn drop(&mut self) {
        if let Some(executor) = &mut self.executor
            && let Ok(None) = executor.try_wait()
        {
            let _ = executor.kill().and_then(|()| executor.wait());
        }
    }
}
