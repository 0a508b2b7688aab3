//! The process that serves the store of a job that was given none.
//!
//! Inside a rank the store would stop with that rank, just when the others need it to agree on what
//! happened. So a rank runs `graywire store`, which becomes a daemon. It lasts while the job has a
//! rank on this machine or a client on another. Then it removes its log, if it has seen every client go.

use std::io::{self, ErrorKind, Read, Write};
use std::net::IpAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::time::SystemTime;

use graywire_os::fork::Unshared;
use graywire_os::local::is_same_user;
use graywire_os::tuning::{MAX_READS, PATIENCE, POLL_INTERVAL};
use graywire_store::{Census, Error, Options, Server};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use rustix::net::{SendFlags, send};
use serde::{Deserialize, Serialize};

use crate::kit::{Kit, Word};
use crate::{Countdown, build, spawn};

/// What a store daemon is to do. Its `Kit` comes by its standard input.
#[derive(Clone, Serialize, Deserialize)]
pub struct DaemonArgs {
    /// Whether the job has ranks on other machines.
    pub is_spread: bool,
    /// This machine's other addresses in the job.
    pub rails: Vec<IpAddr>,
    pub size: u32,
    /// Whether no rank has been on this machine until now. If it has a log, it has been away, and the other
    /// machines take longer to find it again than they would a store that was merely restarted.
    pub is_back: bool,
}

/// Why the store does not serve, if it does not.
type Answer = Result<(), String>;

impl DaemonArgs {
    /// Starts a store daemon, unless the job has one.
    pub fn start(&self, kit: &Kit, countdown: Countdown) -> io::Result<()> {
        let job = serde_json::to_string(&(build::OWN, self))?;
        let parcel = || {
            let (ours, theirs) = UnixStream::pair()?;
            kit.send(&ours).map(|()| OwnedFd::from(theirs))
        };
        for command in spawn::commands() {
            match spawn::run(&command, &job, parcel()?.into(), countdown.rest())
                .map(|it| serde_json::from_slice::<Answer>(&it))
            {
                Ok(Ok(answer)) => return answer.map_err(io::Error::other),
                Err(error) if error.kind() == ErrorKind::TimedOut => return Err(error),
                _ => {}
            }
        }
        self.start_here(Kit::receive(parcel()?)?, countdown)?.map_err(io::Error::other)
    }

    /// Serves the store on a thread. Another rank takes over if this one ends, but not if it is paused.
    fn start_here(&self, kit: Kit, countdown: Countdown) -> io::Result<Answer> {
        // Not through `tracing`, which a program without a subscriber would never show.
        let _ = writeln!(
            io::stderr(),
            "graywire: no `graywire` or `graywire-store` command of this build was found, so the job's \
             store runs inside a rank; if that rank is paused past a deadline, others may be fenced"
        );
        let (args, (reader, writer)) = (self.clone(), io::pipe()?);
        let thread = std::thread::Builder::new().name("graywire-store".into());
        thread.spawn(move || args.serve(&kit, writer))?;
        Ok(serde_json::from_slice(&spawn::read_line(reader, countdown.rest())?)?)
    }

    /// Closes `answer` as soon as it has given one.
    fn serve(&self, kit: &Kit, mut answer: impl Write) -> io::Result<()> {
        let started = kit.lock().and_then(|it| it.map(|it| Ok((self.open(kit)?, it))).transpose());
        let said: Answer = started.as_ref().map(drop).map_err(io::Error::to_string);
        // The rank that asked may have died meanwhile, which is no reason to fail the others.
        let _ = writeln!(answer, "{}", serde_json::to_string(&said)?);
        drop(answer);
        let Some(running) = started? else { return Ok(()) };
        let (visitors, is_spread) = (Vec::new(), self.is_spread);
        Doorman { kit, server: &running.0, is_spread, visitors, should_yield: false }.outlive_job()
    }

    fn open(&self, kit: &Kit) -> io::Result<Server> {
        let (usual, has_past) = (Options::default(), kit.log.metadata()?.len() > 0);
        let options = Options {
            rails: self.rails.clone(),
            // Each rank of this machine takes a second descriptor, at the door.
            clients: self.size as usize * if self.is_spread { 1 } else { 2 },
            // A job on loopback ends with this machine, so a sync would only make it wait.
            syncs: self.is_spread,
            grace: if self.is_back && has_past { PATIENCE } else { usual.grace },
            ..usual
        };
        loop {
            let (listener, log) = (kit.listener.try_clone()?, kit.log.try_clone()?);
            match Server::start_on(listener, kit.key, log, options.clone()) {
                // The ranks have the log too.
                Err(Error::BadFile(_)) => kit.log.set_len(0)?,
                started => return started.map_err(io::Error::other),
            }
        }
    }
}

/// Turns this process into the store that a rank has asked for with the argument `job`, and returns when
/// the job is over. It forks, so call it before starting any thread.
pub fn serve_store(job: &str) -> io::Result<()> {
    let (build, args): (String, DaemonArgs) = serde_json::from_str(job)?;
    if build != build::OWN {
        return Err(io::Error::other(format!("the job runs {build}, and this is {}", build::OWN)));
    }
    // The kit would not come through the fork.
    let parcel = io::stdin().as_fd().try_clone_to_owned()?;
    let answer = spawn::detach()?;
    args.serve(&Kit::receive(parcel)?, answer)
}

/// Attends to the store's door, and so knows when the job is over.
struct Doorman<'a> {
    kit: &'a Kit,
    server: &'a Server,
    is_spread: bool,
    visitors: Vec<Visitor>,
    /// Whether another job has asked for the port since this machine last had a rank.
    should_yield: bool,
}

struct Visitor {
    line: Unshared<UnixStream>,
    /// Its latest word that has been answered, and one that has not.
    last: Option<Word>,
    new: Option<Word>,
}

impl Doorman<'_> {
    fn outlive_job(mut self) -> io::Result<()> {
        self.kit.door.set_nonblocking(true)?;
        loop {
            let had_ranks = self.has_ranks();
            // Whoever left before a visitor came is seen to have left before that one is answered.
            self.admit();
            self.visitors.retain_mut(|it| it.listen(&mut self.should_yield));
            let is_deserted = !self.has_ranks() && (had_ranks || self.visitors.is_empty());
            if is_deserted && !self.is_spread {
                return Ok(());
            }
            if self.answer() || self.is_spread && self.is_over() {
                return self.kit.log.set_modified(SystemTime::now());
            }
            let lines =
                self.visitors.iter().map(|it| it.line.as_fd()).chain([self.kit.door.as_fd()]);
            let mut files = Vec::from_iter(lines.map(|it| PollFd::new(it, PollFlags::POLLIN)));
            let _ =
                poll(&mut files, PollTimeout::try_from(POLL_INTERVAL).map_err(io::Error::other)?);
            self.server.census().ok_or_else(|| io::Error::other("the store has stopped"))?;
        }
    }

    fn has_ranks(&self) -> bool {
        self.visitors.iter().any(|it| it.last.is_some())
    }

    fn admit(&mut self) {
        for line in self.kit.door.incoming().take(MAX_READS) {
            match line {
                Ok(line) if is_same_user(&line) && line.set_nonblocking(true).is_ok() => {
                    self.visitors.push(Visitor {
                        line: Unshared::new(line),
                        last: None,
                        new: None,
                    });
                }
                Ok(_) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                // It is out of descriptors, and the door stays ready.
                Err(_) => return std::thread::sleep(POLL_INTERVAL),
            }
        }
    }

    /// Returns whether the last rank has ended the job.
    fn answer(&mut self) -> bool {
        let is_leaving = |it: &Visitor| matches!(it.new.or(it.last), Some(Word::Leave | Word::End));
        let all_leave = self.visitors.iter().all(is_leaving);
        for visitor in &mut self.visitors {
            let Some(word) = visitor.new.take() else { continue };
            (visitor.last, self.should_yield) = (Some(word), false);
            match word {
                Word::Join => drop(self.kit.send(&visitor.line)),
                Word::End if all_leave => {
                    self.kit.remove_log();
                    return true;
                }
                Word::Leave | Word::End => {
                    let _ = send(&visitor.line, &[all_leave.into()], SendFlags::NOSIGNAL);
                }
                Word::Resume | Word::Yield => {}
            }
        }
        false
    }

    /// Ranks on other machines may all be between connections for a while. One that is connected and
    /// silent may be paused or cut off, and is waited for until another job needs the port.
    fn is_over(&self) -> bool {
        let Some(Census { clients, heard_at, is_complete, .. }) = self.server.census() else {
            return true;
        };
        let is_awaited = heard_at.elapsed() < PATIENCE || clients > 0 && !self.should_yield;
        let is_over = self.visitors.is_empty() && !is_awaited;
        if is_over && is_complete && clients == 0 {
            self.kit.remove_log();
        }
        is_over
    }
}

impl Visitor {
    /// Reads a word if there is one, and says whether the visitor is still there.
    fn listen(&mut self, should_yield: &mut bool) -> bool {
        let mut byte = [0];
        match (&*self.line).read(&mut byte).map(|count| postcard::from_bytes(&byte[..count])) {
            Ok(Ok(Word::Yield)) => *should_yield = true,
            Ok(Ok(word)) => self.new = Some(word),
            Ok(Err(_)) => return false,
            Err(error) => {
                return matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted);
            }
        }
        true
    }
}

#[cfg(test)]
mod tests;
