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
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use graywire_watch::Agent;
use graywire_wire::Time;
use nix::poll::{PollFd, PollFlags, ppoll};
use parking_lot::Mutex;

use super::Driver;
use crate::connections::commands::{Commands, Reads};
use crate::driver::DriverInbox;
use crate::event_loop::{self, Driven, Polling, Turn};
use crate::now;

/// A caller first takes a message and passes it on, and only then acknowledges it.
const ACK_DELAY: Duration = Duration::from_micros(200);
/// A thread that never sleeps hears the agent this often.
const AGENT_INTERVAL: Duration = Duration::from_millis(5);

struct Thread {
    driver: Arc<Mutex<Driver>>,
    commands: Commands,
    /// Duplicates of the driver's poller and of its NICs', since it sleeps without the lock.
    poller: OwnedFd,
    nics: Vec<OwnedFd>,
    agent: Option<Agent>,
    agent_at: Time,
    news: Arc<DriverInbox>,
}

/// Starts the thread, and gives `driver` to the node's callers too. If the node stops, `kept` is dropped.
pub fn spawn(
    driver: Arc<Mutex<Driver>>,
    commands: Commands,
    kept: impl Send + 'static,
) -> io::Result<()> {
    let (mut held, callers) = (driver.lock(), driver.clone());
    let nics =
        held.lent.nics().map(|it| it.as_fd().try_clone_to_owned()).collect::<io::Result<_>>()?;
    let (poller, agent, news) =
        (held.poller.0.try_clone()?, Agent::of(&held.interfaces), held.news.clone());
    drop(held);
    let try_turn = move |reads| _ = callers.try_lock().map(|mut it| it.turn(reads, ACK_DELAY));
    let state = commands.shared.clone();
    state.try_turn.get_or_init(|| Box::new(try_turn));
    let mut thread = Thread { driver, commands, poller, nics, agent, agent_at: Time::ZERO, news };
    let run = move || {
        state.unless_stopped(|| event_loop::run(&mut thread, &mut Polling::of_plugin()));
        drop(kept);
    };
    std::thread::Builder::new().name("graywire".into()).spawn(run).map(drop)
}

impl Thread {
    fn with_driver<T>(&self, work: impl FnOnce(&mut Driver) -> T) -> ControlFlow<(), T> {
        let mut driver = self.driver.lock();
        if self.commands.has_stopped() {
            ControlFlow::Break(())
        } else {
            Continue(work(&mut driver))
        }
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
