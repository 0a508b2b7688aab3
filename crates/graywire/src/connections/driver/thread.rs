//! Who takes the driver's turns: a caller that polls, or else the node's own thread.
//!
//! NCCL's proxy polls for as long as it has a request open, so a message need change no thread. Each
//! such poll renews a *lease* on the input that it has read, and the thread leaves that input alone
//! until the lease runs out. So a caller that stops polling need tell nobody.
//!
//! Long messages are the exception. They pass sooner if callers copy while the thread sends.

use std::io;
use std::ops::ControlFlow::{self, Continue};
use std::os::fd::{AsFd, OwnedFd};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use graywire_sum::with_default_floats;
use graywire_watch::Agent;
use graywire_wire::Time;
use nix::poll::{PollFd, PollFlags, ppoll};

use super::Driver;
use crate::connections::commands::{Commands, DriverState, Reads};
use crate::driver::DriverInbox;
use crate::event_loop::{self, Driven, Polling, Turn};
use crate::now;

/// An acknowledgement may wait this long anyway, so a caller that stops polling sets off no timer.
const LEASE: Duration = Duration::from_micros(500);
/// A caller first takes a message and passes it on, and only then acknowledges it.
const ACK_DELAY: Duration = Duration::from_micros(200);
/// For so long after a long message, callers leave the sockets to the thread.
const BULK_SPAN: Duration = Duration::from_millis(2);
/// A thread that never sleeps hears the agent this often.
const AGENT_INTERVAL: Duration = Duration::from_millis(5);

pub(super) struct Thread {
    commands: Commands,
    /// Duplicates of the driver's poller and of its NICs', since it sleeps without the lock.
    poller: OwnedFd,
    nics: Vec<OwnedFd>,
    agent: Option<Agent>,
    agent_at: Time,
    news: Arc<DriverInbox>,
}

impl Commands {
    /// Takes a turn on the caller's thread, unless another is taking one.
    pub fn drive(&self, reads: Reads) {
        if self.is_inherited() {
            return;
        }
        let (state, at) = (&**self.shared, now());
        if reads == Reads::Nics || at.0 >= state.bulk_until.load(Relaxed) {
            state.nics_leased_until.store((at + LEASE).0, Relaxed);
            if reads == Reads::All {
                state.all_leased_until.store((at + LEASE).0, Relaxed);
            }
        } else if at.0 >= state.all_leased_until.load(Relaxed) {
            return;
        }
        if let Some(Some(driver)) = state.driver.try_lock().as_deref_mut() {
            state.unless_stopped(|| _ = driver.turn(reads, ACK_DELAY));
        }
        // It must take over when the lease ends, since this turn may have set a timer.
        state.wake_thread();
    }

    /// Learns that a caller is copying a long message.
    pub fn note_bulk(&self) {
        self.shared.bulk_until.store((now() + BULK_SPAN).0, Relaxed);
    }
}

impl DriverState {
    /// A panic stops the node, and so fails every connection.
    fn unless_stopped(&self, work: impl FnOnce()) {
        if !self.has_stopped.load(Relaxed)
            && catch_unwind(AssertUnwindSafe(|| with_default_floats(work))).is_err()
        {
            self.has_stopped.store(true, Relaxed);
        }
    }
}

impl Thread {
    /// Gives `driver` to the node's callers too.
    pub fn new(mut driver: Driver, commands: Commands) -> io::Result<Self> {
        let nics = driver.lent.nics().map(|it| it.as_fd().try_clone_to_owned());
        let thread = Self {
            nics: nics.collect::<io::Result<_>>()?,
            poller: driver.poller.0.try_clone()?,
            agent: Agent::of(&driver.interfaces),
            agent_at: Time::ZERO,
            news: driver.news.clone(),
            commands,
        };
        *thread.commands.shared.driver.lock() = Some(driver);
        Ok(thread)
    }

    /// Returns only if the node has stopped.
    pub fn run(mut self) {
        let state = self.commands.shared.clone();
        state.unless_stopped(|| event_loop::run(&mut self, &mut Polling::of_plugin()));
    }

    fn with_driver<T>(&self, work: impl FnOnce(&mut Driver) -> T) -> ControlFlow<(), T> {
        let mut driver = self.commands.shared.driver.lock();
        let driver = driver.as_mut().filter(|_| !self.commands.has_stopped());
        driver.map_or(ControlFlow::Break(()), |it| Continue(work(it)))
    }

    /// Sleeps until one of the `sources` is readable, the agent speaks, or it is time to `wake`.
    fn wait<'a>(&'a self, sources: impl Iterator<Item = &'a OwnedFd>, wake: Time) -> bool {
        let (agent, span) = (self.agent.as_ref(), wake - now());
        let span = agent.and_then(Agent::patience).map_or(span, |it| it.min(span));
        let socket = agent.and_then(Agent::socket);
        let sources = socket.into_iter().chain(sources.map(AsFd::as_fd));
        let mut sources = Vec::from_iter(sources.map(|it| PollFd::new(it, PollFlags::POLLIN)));
        let _ = ppoll(&mut sources, Some(span.into()), None);
        socket.is_some() && sources[0].any() != Some(false)
    }
}

impl Driven for Thread {
    type End = ();

    fn turn(&mut self, _: bool) -> ControlFlow<(), Turn> {
        if let Some(agent) = self.agent.as_mut().filter(|_| now() >= self.agent_at) {
            agent.serve(&self.news);
            self.agent_at = now() + AGENT_INTERVAL;
        }
        match Time(self.commands.shared.all_leased_until.load(Relaxed)) {
            until if until > now() => Continue(Turn::idle(now(), until)),
            _ => self.with_driver(|driver| driver.turn(Reads::All, Duration::ZERO)),
        }
    }

    fn sleep(&mut self, wake: Time) -> ControlFlow<()> {
        let state = &self.commands.shared;
        let [all, nics] = [&state.all_leased_until, &state.nics_leased_until];
        let [all, nics] = [all, nics].map(|it| Time(it.load(Relaxed)));
        let has_spoken = if all > now() {
            self.wait([].into_iter(), all)
        } else if nics > now() {
            self.wait([&self.poller].into_iter(), wake.min(nics))
        } else {
            let wake = self.with_driver(Driver::announce_sleep)?;
            wake.is_some_and(|wake| self.wait(self.nics.iter().chain([&self.poller]), wake))
        };
        state.is_asleep.store(false, Relaxed);
        if has_spoken {
            self.agent_at = Time::ZERO;
        }
        Continue(())
    }
}
