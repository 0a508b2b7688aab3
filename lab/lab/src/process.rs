//! Children that never outlive the lab.
//!
//! The kernel kills a child when its parent dies, but not that child's own children, and a launched
//! command may be a script. So that runs under a [supervisor](crate::supervisor).

use std::ffi::OsString;
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::process::{Child, ChildStdin, Command, ExitStatus, Stdio};

use nix::errno::Errno;
use nix::sys::signal::{Signal, killpg};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::Pid;

/// A program and its arguments.
#[derive(Clone, Debug)]
pub struct Program(pub Vec<OsString>);

impl Program {
    /// The running executable.
    pub fn current() -> io::Result<Self> {
        Ok(Self(vec![std::env::current_exe()?.into()]))
    }

    pub(crate) fn command(&self) -> Command {
        let mut command = Command::new(self.0.first().cloned().unwrap_or_default());
        command.args(self.0.iter().skip(1)).stdin(Stdio::null()).process_group(0);
        command
    }

    /// The command that makes Graywire's own program call [`serve`](crate::serve) with `role`.
    pub(crate) fn internal(&self, role: &str) -> Command {
        let mut command = self.command();
        command.args(["internal", role]);
        command
    }

    /// The command that makes Graywire's own program run `launched` as its supervisor.
    pub(crate) fn supervising(&self, launched: &Self) -> Command {
        let mut command = self.internal("supervisor");
        command.arg("--").args(&launched.0);
        command
    }
}

/// Starts `command`, and names it in any error.
pub fn spawn(command: &mut Command) -> io::Result<Child> {
    let program = command.get_program().to_owned();
    command.spawn().map_err(|error| io::Error::new(error.kind(), format!("{program:?}: {error}")))
}

/// A child and its descendants. Dropping it kills them.
pub struct Group {
    child: Child,
    /// Where signals go, if the child is a supervisor.
    supervisor: Option<ChildStdin>,
    pub is_paused: bool,
}

impl Group {
    /// Starts one of Graywire's own processes, whose descendants stay in its process group.
    pub fn spawn(command: &mut Command) -> io::Result<Self> {
        crate::os::die_with_parent(command);
        Ok(Self { child: spawn(command)?, supervisor: None, is_paused: false })
    }

    /// Starts a command that was made by [`Program::supervising`].
    pub fn spawn_supervisor(command: &mut Command) -> io::Result<Self> {
        let mut child = spawn(command.stdin(Stdio::piped()))?;
        Ok(Self { supervisor: child.stdin.take(), child, is_paused: false })
    }

    pub fn id(&self) -> Pid {
        Pid::from_raw(self.child.id() as i32)
    }

    /// The leader stays unreaped for as long as `self` lives, so its id cannot be anyone else's.
    pub fn signal(&self, signal: Signal) {
        match self.supervisor.as_ref() {
            Some(mut pipe) => _ = pipe.write_all(&[signal as u8]),
            None => _ = killpg(self.id(), signal),
        }
    }

    pub fn set_paused(&mut self, paused: bool) {
        if std::mem::replace(&mut self.is_paused, paused) != paused {
            self.signal(if paused { Signal::SIGSTOP } else { Signal::SIGCONT });
        }
    }

    pub fn has_ended(&self) -> bool {
        let flags = WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT | WaitPidFlag::WNOHANG;
        waitid(Id::Pid(self.id()), flags).is_ok_and(|status| status.pid().is_some())
    }

    /// Kills whatever still runs, and says how the leader ended.
    pub fn finish(mut self) -> io::Result<ExitStatus> {
        self.signal(Signal::SIGKILL);
        self.child.wait()
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        if let Ok(None) = self.child.try_wait() {
            self.signal(Signal::SIGKILL);
            let _ = self.child.wait();
        }
    }
}

/// Blocks until a child has ended, and leaves it for its [`Group`] to reap.
pub fn await_exit(id: Pid) {
    let flags = WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT;
    while waitid(Id::Pid(id), flags) == Err(Errno::EINTR) {}
}
