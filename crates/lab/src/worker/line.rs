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
use crate::protocol::{Cue, Word};

/// The longest that a return is held back for an event's sake.
const HOLD: Duration = Duration::from_millis(50);
/// How often a wait with no deadline looks for the order to stop.
const GLANCE: Duration = Duration::from_millis(50);

/// The agent said to stop, or is gone.
pub struct Stopped;

pub fn open() -> io::Result<(Scenario, Mouth, Cues)> {
    let stream = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let mut reader = Reader::new(stream.try_clone()?);
    let Cue::Brief(scenario) = reader.receive()? else {
        return Err(io::Error::other("the agent sent no scenario"));
    };
    let (cue, inbox) = mpsc::channel();
    std::thread::spawn(move || reader.try_for_each(|next| cue.send(next)));
    let (words, queue) = mpsc::channel();
    std::thread::spawn(move || write(&stream, &queue));
    let mouth = Mouth { words, held: Arc::default() };
    let cues = Cues {
        inbox,
        opened: Cell::new(None),
        straggle: Cell::default(),
        proceeded: Cell::new(None),
        is_stopped: Cell::new(false),
    };
    Ok((*scenario, mouth, cues))
}

/// Writes words until it is given `None`.
fn write(stream: &UnixStream, queue: &mpsc::Receiver<Option<Word>>) -> io::Result<()> {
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
pub struct Mouth {
    words: mpsc::Sender<Option<Word>>,
    /// Routine events, which wait until nothing is being timed.
    held: Arc<Mutex<Vec<Word>>>,
}

impl Mouth {
    pub fn say(&self, word: Word) {
        // Without an agent this process is about to be killed.
        let _ = self.words.send(Some(word));
    }

    pub fn relay_events(&self, world: &Communicator) {
        let (words, held) = (self.words.clone(), self.held.clone());
        world.observe(move |at, event| match event {
            Event::Called { .. } | Event::Verdict { firsthand: false, .. } => {}
            Event::Held { .. } | Event::Returned { .. } => {
                let mut held = held.lock().unwrap_or_else(PoisonError::into_inner);
                held.push(Word::Saw(at, event.clone()));
            }
            _ => drop(words.send(Some(Word::Saw(at, event.clone())))),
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
pub struct Cues {
    inbox: mpsc::Receiver<Cue>,
    opened: Cell<Option<(Position, Time)>>,
    straggle: Cell<Duration>,
    proceeded: Cell<Option<u32>>,
    is_stopped: Cell<bool>,
}

impl Cues {
    /// Takes the next cue, and says whether one came by `until`.
    fn listen(&self, until: Time) -> Result<bool, Stopped> {
        if self.is_stopped.get() {
            return Err(Stopped);
        }
        match self.inbox.recv_timeout(until - now()) {
            Ok(Cue::Open { position, at }) => self.opened.set(Some((position, at))),
            Ok(Cue::Straggle(by)) => self.straggle.set(by),
            Ok(Cue::Proceed(step)) => self.proceeded.set(Some(step)),
            Ok(Cue::Brief(_)) => {}
            Ok(Cue::Stop) | Err(mpsc::RecvTimeoutError::Disconnected) => self.is_stopped.set(true),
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
            if let Some(result) = call.wait_timeout(GLANCE) {
                return Ok(result);
            }
            while self.listen(Time::ZERO)? {}
        }
    }
}
