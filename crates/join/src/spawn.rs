//! Finds and runs the command that serves a job's store, and lets that command become a daemon.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsFd;
use std::process::{Command, Stdio};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use graywire_os::tuning::POLL_INTERVAL;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};

/// Set for a command that is run to serve a store.
const IS_STORE: &str = "GRAYWIRE_IS_STORE";

static COMMAND: OnceLock<Vec<OsString>> = OnceLock::new();

/// Names the program, with its first arguments, that this process runs if its job needs a store.
/// The program must give its last argument to [`serve_store`](crate::store_daemon::serve_store). Only the first call counts.
pub fn set_store_command(command: Vec<OsString>) {
    let _ = COMMAND.set(command);
}

/// The commands that may serve the store, the most wanted first.
pub fn commands() -> Vec<Vec<OsString>> {
    if let Some(program) = std::env::var_os("GRAYWIRE_STORE_COMMAND") {
        return vec![vec![program]];
    }
    let on_path =
        [vec!["graywire-store".into()], vec!["graywire".into(), "store".into(), "--job".into()]];
    COMMAND.get().cloned().into_iter().chain(on_path).collect()
}

/// Fails in a process that was run to serve a store, and has turned out to be a rank's program, as a frozen
/// Python application does. It would wait for the rank that is waiting for it.
pub fn refuse_recursion() -> io::Result<()> {
    match std::env::var_os(IS_STORE) {
        Some(_) => {
            Err(io::Error::other("this program was started to serve a store, and cannot be a rank"))
        }
        None => Ok(()),
    }
}

/// Runs `command` with one more argument and its `input`, and returns the first line that it prints within `patience`.
pub fn run(
    command: &[OsString],
    argument: &str,
    input: Stdio,
    patience: Duration,
) -> io::Result<Vec<u8>> {
    let (program, arguments) = command.split_first().ok_or(io::ErrorKind::NotFound)?;
    let mut command = Command::new(program);
    command.args(arguments).arg(argument).env(IS_STORE, "1").stdin(input).stderr(Stdio::null());
    let mut starter = command.stdout(Stdio::piped()).spawn()?;
    let answer = starter.stdout.take().map_or(Ok(Vec::new()), |out| read_line(out, patience));
    // A store has left this process behind by the time that it answers. Both calls fail if the caller has
    // the kernel reap its children.
    if let Ok(None) = starter.try_wait() {
        let _ = starter.kill().and_then(|()| starter.wait());
    }
    answer
}

/// One line, and not all until the end: a child that is forked meanwhile holds the pipe open too.
pub fn read_line(mut pipe: impl Read + AsFd, patience: Duration) -> io::Result<Vec<u8>> {
    let (began, mut line, mut buffer) = (Instant::now(), Vec::new(), [0; 256]);
    let interval = PollTimeout::try_from(POLL_INTERVAL).map_err(io::Error::other)?;
    while !line.contains(&b'\n') {
        if poll(&mut [PollFd::new(pipe.as_fd(), PollFlags::POLLIN)], interval) == Ok(1) {
            match pipe.read(&mut buffer)? {
                0 => break,
                count => line.extend(&buffer[..count]),
            }
        } else if began.elapsed() > patience {
            let what = format!("the store's command did not answer in {patience:?}");
            return Err(io::Error::new(io::ErrorKind::TimedOut, what));
        }
    }
    Ok(line)
}

/// Leaves the rank's children, the process group that its launcher signals, and its open files.
/// Returns what was the standard output.
pub fn detach() -> io::Result<File> {
    for fd in graywire_os::fork::inheritable_descriptors()? {
        let _ = nix::unistd::close(fd);
    }
    let answer = io::stdout().as_fd().try_clone_to_owned()?;
    nix::unistd::daemon(false, false)?;
    nix::sys::prctl::set_name(c"graywire-store")?;
    Ok(answer.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_command_that_never_answers_is_given_up() {
        let answer = run(&["sleep".into()], "600", Stdio::null(), POLL_INTERVAL);
        assert_eq!(answer.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
}
