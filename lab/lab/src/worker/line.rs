//! A worker's line to its agent, which is its standard input. No event cuts it.

use std::cell::Cell;
use std::io;
use std::net::Shutdown;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::time::Duration;

use graywire::{Communicator, Done, Event, Handle, Time, now};
use graywire_scenario::Scenario;

use crate::barrier::Position;
use crate::channel::{Reader, Writer};
use crate::protocol::{RankMessage, WorkerCommand};

/// The longest that a return is held back for an event's sake.
const HOLD: Duration = Duration::from_millis(50);
/// How often a wait with no deadline looks for the order to stop.
const GLANCE: Duration = Duration::from_millis(50);

/// The agent said to stop, or is gone.
pub struct Stopped;

pub fn open() -> io::Result<(Scenario, Reporter, Commands)> {
    let stream = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let mut reader = Reader::new(stream.try_clone()?);
    let WorkerCommand::Brief(scenario) = reader.receive()? else {
        return Err(io::Error::other("the agent sent no scenario"));
    };
    let (command, inbox) = mpsc::channel();
    std::thread::spawn(move || reader.try_for_each(|next| command.send(next)));
    let (words, queue) = mpsc::channel();
    std::thread::spawn(move || write(&stream, &queue));
    let reporter = Reporter { words, held: Arc::default() };
    let commands = Commands {
        inbox,
        opened: Cell::new(None),
        straggle: Cell::default(),
        proceeded: Cell::new(None),
        is_stopped: Cell::new(false),
    };
    Ok((*scenario, reporter, commands))
}

/// Writes words until it is given `None`.
fn write(stream: &UnixStream, queue: &mpsc::Receiver<Option<RankMessage>>) -> io::Result<()> {
    let mut writer = Writer::new(stream.try_clone()?);
    while let Ok(first) = queue.recv() {
        let batch: Vec<_> = std::iter::once(first).chain(queue.try_iter()).collect();
        let is_last = batch.iter().any(Option::is_none);
        writer.send_all(batch.into_iter().flatten())?;
        if is_last {
            break;
        }
    }
    stream.shutdown(Shutdown::Write)
}

/// The way out. It never blocks.
pub struct Reporter {
    words: mpsc::Sender<Option<RankMessage>>,
    /// Routine events, which wait until nothing is being timed.
    held: Arc<Mutex<Vec<RankMessage>>>,
}

impl Reporter {
    pub fn say(&self, word: RankMessage) {
        // Without an agent this process is about to be killed.
        let _ = self.words.send(Some(word));
    }

    pub fn relay_events(&self, world: &Communicator) {
        let (words, held) = (self.words.clone(), self.held.clone());
        world.observe(move |at, event| match event {
            Event::Called { .. } | Event::Verdict { firsthand: false, .. } => {}
            Event::Held { .. } | Event::Returned { .. } => {
                let mut held = held.lock().unwrap_or_else(PoisonError::into_inner);
                held.push(RankMessage::Saw(at, event.clone()));
            }
            _ => drop(words.send(Some(RankMessage::Saw(at, event.clone())))),
        });
    }

    pub fn flush(&self) {
        let held = std::mem::take(&mut *self.held.lock().unwrap_or_else(PoisonError::into_inner));
        held.into_iter().for_each(|word| self.say(word));
    }

    /// Tells the agent that all has been said, and waits to be killed.
    pub fn hang_up(&self) -> ! {
        let _ = self.words.send(None);
        loop {
            std::thread::park();
        }
    }
}

/// The way in, and what has come by it.
pub struct Commands {
    inbox: mpsc::Receiver<WorkerCommand>,
    opened: Cell<Option<(Position, Time)>>,
    straggle: Cell<Duration>,
    proceeded: Cell<Option<u32>>,
    is_stopped: Cell<bool>,
}

impl Commands {
    /// Takes the next command, and says whether one came by `until`.
    fn listen(&self, until: Time) -> Result<bool, Stopped> {
        if self.is_stopped.get() {
            return Err(Stopped);
        }
        match self.inbox.recv_timeout(until - now()) {
            Ok(WorkerCommand::Open { position, at }) => self.opened.set(Some((position, at))),
            Ok(WorkerCommand::Straggle(by)) => self.straggle.set(by),
            Ok(WorkerCommand::Proceed(step)) => self.proceeded.set(Some(step)),
            Ok(WorkerCommand::Brief(_)) => {}
            Ok(WorkerCommand::Stop) | Err(mpsc::RecvTimeoutError::Disconnected) => {
                self.is_stopped.set(true)
            }
            Err(mpsc::RecvTimeoutError::Timeout) => return Ok(false),
        }
        Ok(true)
    }

    pub fn await_gate(&self, gate: Position) -> Result<(), Stopped> {
        while self.opened.get().is_none_or(|(opened, _)| opened < gate) {
            self.listen(Time::NEVER)?;
        }
        Ok(())
    }

    /// Sleeps out the compute gap that began at `ready`, which has opened. A rank that the others
    /// have left behind has no gap left. Extra compute that has been added to a gap stays in it.
    pub fn compute(&self, ready: Position, jitter: Duration) -> Result<(), Stopped> {
        let mut extra = Duration::ZERO;
        while let Some((_, end)) = self.opened.get().filter(|(opened, _)| *opened == ready) {
            extra = extra.max(self.straggle.get());
            if !self.listen(end + jitter + extra)? {
                break;
            }
        }
        Ok(())
    }

    pub fn await_proceed(&self, step: u32) {
        let until = now() + HOLD;
        while self.proceeded.get() != Some(step) && self.listen(until).unwrap_or(false) {}
    }

    pub fn await_call(&self, call: &Handle) -> Result<Result<Done, graywire::Error>, Stopped> {
        loop {
            if call.is_done_within(GLANCE) {
                return Ok(call.wait());
            }
            while self.listen(Time::ZERO)? {}
        }
    }
}
