//! A rank's share in its job's embedded store, and with it the duty to keep that running.
//!
//! The store has a door, an abstract socket whose name the job's ranks can work out. The first to
//! bind it makes the [`Kit`] and starts the daemon. The others connect, and are given the kit. The
//! connection stays open, so each end sees the other's exit.
//!
//! Any user may take that name, and drop it again. A rank then binds a name with a random end. So
//! whoever has bound a door looks for this user's others before it makes a kit, and gives way to any.

use std::io::{self, ErrorKind, Read};
use std::net::{Shutdown, SocketAddr, TcpListener};
use std::os::fd::AsFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self as unix, UnixListener, UnixStream};
use std::sync::{Arc, Weak};
use std::time::Duration;

use graywire_os::fork::Unshared;
use graywire_os::local::{connect_to_own, listeners, names_after};
use graywire_os::tuning::{LINGER, POLL_INTERVAL};
use graywire_settings::{Settings, fresh_key};
use graywire_wire::Key;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::unistd::geteuid;
use parking_lot::Mutex;

use crate::kit::{Kit, Word, log_in_memory, log_on_disk};
use crate::spare_kit::SpareKit;
use crate::store_daemon::DaemonArgs;
use crate::{Countdown, spawn};

/// How long a store daemon may take to start again, on a machine that is busy and must first load Python.
const RESTART_PATIENCE: Duration = Duration::from_secs(60);

type Line = Arc<Unshared<UnixStream>>;

/// How the door's name ends, unless another user has taken that.
const USUAL_DOOR: &str = "0";

enum Door {
    /// This rank has bound it.
    New(String, Unshared<UnixListener>),
    /// Another has, and has been asked for the kit.
    Open(String, Line),
    Gone,
}

pub struct Lease {
    pub key: Key,
    /// Where the store listens.
    pub address: SocketAddr,
    /// The connection to the daemon. This rank restarts that only while it has this.
    line: Arc<Mutex<Line>>,
}

/// Which store a rank wants.
pub struct Terms {
    /// The port that the job would like, or 0 for any.
    pub port: u16,
    /// Stands for the job.
    pub name: u64,
    pub daemon: DaemonArgs,
}

impl Lease {
    /// The first rank to do this on its machine chooses the key, and has the store `listen`.
    pub fn take(
        settings: &Settings,
        terms: Terms,
        listen: impl FnOnce() -> io::Result<TcpListener>,
        countdown: Countdown,
    ) -> io::Result<Self> {
        spawn::refuse_recursion()?;
        let prefix = terms.doors();
        let (kit, line, door) = loop {
            match find_door(&prefix)? {
                Door::New(door, bound) => {
                    let kit = terms.make_kit(settings, bound, listen)?;
                    let line = knock(&door, Word::Resume)?;
                    DaemonArgs { is_back: true, ..terms.daemon.clone() }.start(&kit, countdown)?;
                    break (kit, line, door);
                }
                Door::Open(door, line) => match await_kit((&door, &line), &terms.daemon, countdown)
                {
                    Ok(kit) => break (kit, line, door),
                    // The last job's daemon has ended, or the first rank has given up.
                    Err(error) if error.kind() == ErrorKind::ConnectionReset => {}
                    Err(error) => return Err(error),
                },
                Door::Gone => {}
            }
            countdown.check()?;
            // Two that have each given way to the other must not do so again.
            let chance = fresh_key().map_err(io::Error::other)?.0[0];
            std::thread::sleep(POLL_INTERVAL * u32::from(chance) / 1024);
        };
        let (key, address) = (kit.key, kit.listener.local_addr()?);
        let line = Arc::new(Mutex::new(line));
        let heir = Heir {
            _spare: SpareKit::leave(&kit, &door).ok(),
            kit,
            door,
            daemon: terms.daemon,
            turn: POLL_INTERVAL * (settings.local_rank.unwrap_or(settings.rank) % 64),
            duty: Arc::downgrade(&line),
        };
        std::thread::Builder::new().name("graywire-heir".into()).spawn(move || heir.stand_by())?;
        Ok(Self { key, address, line })
    }

    /// Says whether every other rank on this machine has left, or is leaving too.
    pub fn is_last(&self, patience: Duration) -> bool {
        self.ask(Word::Leave, patience) == Some(1)
    }

    /// Ends the store and removes its log, unless another rank has come.
    pub fn end(&self, patience: Duration) {
        self.ask(Word::End, patience);
    }

    fn ask(&self, word: Word, patience: Duration) -> Option<u8> {
        let (line, mut answer) = (self.line.lock().clone(), [0]);
        word.say(&line).and_then(|()| line.set_read_timeout(Some(patience))).ok()?;
        (&**line).read_exact(&mut answer).ok().map(|()| answer[0])
    }
}

impl Drop for Lease {
    /// The connection is shut once the duty is gone, so that the heir wakes to find none.
    fn drop(&mut self) {
        let line = self.line.lock().clone();
        self.line = Arc::new(Mutex::new(line.clone()));
        let _ = line.shutdown(Shutdown::Both);
    }
}

impl Terms {
    /// Whether this machine has such a store.
    pub fn are_met(&self) -> bool {
        connect_to_own(&format!("{}{USUAL_DOOR}", self.doors())).is_ok()
    }

    fn doors(&self) -> String {
        format!("{}{:016x}/", doors(self.port), self.name)
    }

    fn make_kit(
        &self,
        settings: &Settings,
        door: Unshared<UnixListener>,
        listen: impl FnOnce() -> io::Result<TcpListener>,
    ) -> io::Result<Kit> {
        let key = settings.key.map_or_else(fresh_key, Ok).map_err(io::Error::other)?;
        let listener = Unshared::new(listen()?);
        // The ranks elsewhere give a store back its log, so a machine with no disk to write to will do.
        let on_disk = self.daemon.is_spread.then(|| log_on_disk(self.name).ok()).flatten();
        let log = Unshared::new(on_disk.map_or_else(log_in_memory, Ok)?);
        Ok(Kit { key, door, listener, log })
    }
}

/// Starts another store daemon whenever there is none. Every rank of the machine has one, since any
/// of them may be paused.
struct Heir {
    /// It is dropped before the kit that it names.
    _spare: Option<SpareKit>,
    kit: Kit,
    door: String,
    daemon: DaemonArgs,
    /// How long it leaves that to the others.
    turn: Duration,
    duty: Weak<Mutex<Line>>,
}

impl Heir {
    fn stand_by(self) {
        while let Some(line) = self.duty.upgrade().map(|it| it.lock().clone()) {
            // A daemon that dies before it has accepted the connection does not close it.
            let is_closed = wait(&line, PollFlags::empty(), LINGER);
            if let Err(error) = self.restart(is_closed) {
                tracing::warn!(%error, "the job's store could not be started again");
                std::thread::sleep(LINGER);
            }
        }
    }

    fn restart(&self, is_closed: bool) -> io::Result<()> {
        if is_closed {
            let Some(duty) = self.duty.upgrade() else { return Ok(()) };
            *duty.lock() = knock(&self.door, Word::Resume)?;
            drop(duty);
            std::thread::sleep(POLL_INTERVAL + self.turn);
        }
        if self.duty.strong_count() == 0 || self.kit.has_daemon() {
            return Ok(());
        }
        self.daemon.start(&self.kit, Countdown::start(RESTART_PATIENCE))
    }
}

/// Asks this user's stores that would like `port` to give it up, if their own jobs seem to be over.
/// Says whether there are any.
pub fn ask_to_yield(port: u16) -> bool {
    let doors = listeners(&doors(port)).unwrap_or_default();
    doors.iter().filter(|door| knock(door, Word::Yield).is_ok()).count() > 0
}

/// What the names of the doors of those stores begin with.
fn doors(port: u16) -> String {
    format!("gw-store/{}/{port}/", geteuid())
}

/// Takes the one door of this user's whose name begins with `prefix`, or makes it.
fn find_door(prefix: &str) -> io::Result<Door> {
    let bind = |name: &str| {
        UnixListener::bind_addr(&unix::SocketAddr::from_abstract_name(name)?).map(Unshared::new)
    };
    let mut name = format!("{prefix}{USUAL_DOOR}");
    let bound = match bind(&name) {
        Err(error) if error.kind() == ErrorKind::AddrInUse => {
            if let Ok(line) = knock(&name, Word::Join) {
                return Ok(Door::Open(name, line));
            }
            name = format!("{prefix}{}", hex::encode(fresh_key().map_err(io::Error::other)?.0));
            bind(&name)?
        }
        bound => bound?,
    };
    // The kernel's list can skip a line while other sockets close, so it is read twice.
    for _ in 0..2 {
        let mut others =
            names_after(prefix).into_iter().flatten().map(|it| format!("{prefix}{it}"));
        if let Some(other) = others.find(|it| *it != name) {
            drop(bound);
            return Ok(knock(&other, Word::Join).map_or(Door::Gone, |line| Door::Open(other, line)));
        }
    }
    Ok(Door::New(name, bound))
}

fn knock(door: &str, word: Word) -> io::Result<Line> {
    let line = Unshared::new(connect_to_own(door)?);
    word.say(&line).map(|()| Arc::new(line))
}

fn await_kit(
    (door, line): (&str, &Line),
    daemon: &DaemonArgs,
    countdown: Countdown,
) -> io::Result<Kit> {
    while !wait(line, PollFlags::POLLIN, countdown.rest().min(LINGER)) {
        countdown.check().map_err(|error| {
            io::Error::other(format!(
                "{error}; are this machine's other ranks, or its store, paused?"
            ))
        })?;
        if let Some(kit) = SpareKit::take(door).filter(|it| !it.has_daemon()) {
            daemon.start(&kit, countdown)?;
        }
    }
    Kit::receive(line.as_fd())
}

/// Whether the line has been closed, or has one of the `events`, within `patience`.
fn wait(line: &Line, events: PollFlags, patience: Duration) -> bool {
    let timeout = PollTimeout::try_from(patience).unwrap_or(PollTimeout::MAX);
    poll(&mut [PollFd::new(line.as_fd(), events)], timeout) == Ok(1)
}
