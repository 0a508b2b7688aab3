//! The two ends of a connection, which run on their callers' threads.
//!
//! A message is cut into numbered pieces, which take any NIC and arrive in any order. The receiver says how many it has
//! read. That one count is both flow control, like QUIC's `MAX_STREAM_DATA`, and the sign that a message has arrived.

use std::io::{Error, ErrorKind, Result};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed};

use bytes::Bytes;
use graywire_engine::Heap;

use super::commands::{Command, Commands};
use super::connection::{Connection, INHERITED, Message, Route, WINDOW_PIECES};
use crate::fork::ProcessLocal;
use crate::shm::heap::SharedHeap;

impl Connection {
    /// Why it is no use to wait. Callers ask this before they look for progress, which may have come just before.
    fn trouble(&self, commands: &Commands) -> Result<()> {
        let (kind, text) = match (self.route.get(), self.refusal.get()) {
            _ if commands.is_inherited() => (ErrorKind::InvalidInput, INHERITED.into()),
            _ if commands.has_stopped() => {
                (ErrorKind::Other, "the network thread has stopped".into())
            }
            (_, Some(refusal)) => (ErrorKind::NotConnected, refusal.clone()),
            (Some(Route { peer, .. }), _) if self.is_closed.load(Acquire) => {
                (ErrorKind::ConnectionReset, format!("{peer} has closed the connection"))
            }
            (Some(Route { peer, is_unreachable, .. }), _) if is_unreachable.load(Acquire) => (
                ErrorKind::TimedOut,
                format!("{peer} has not answered by any NIC within the deadline"),
            ),
            _ => return Ok(()),
        };
        Err(Error::new(kind, text))
    }

    fn is_open(&self, commands: &Commands) -> Result<bool> {
        let trouble = self.trouble(commands);
        if self.route.get().is_some() && !commands.is_inherited() {
            Ok(true)
        } else {
            trouble.map(|()| false)
        }
    }
}

/// The sending end. No method blocks.
pub struct Sender {
    connection: ProcessLocal<Arc<Connection>>,
    commands: Commands,
    heap: ProcessLocal<SharedHeap>,
    written: u64,
}

impl Sender {
    pub(super) fn new(connection: Arc<Connection>, commands: Commands, heap: SharedHeap) -> Self {
        Self {
            connection: ProcessLocal::new(connection),
            commands,
            heap: ProcessLocal::new(heap),
            written: 0,
        }
    }

    /// Whether the other process has answered yet.
    pub fn is_open(&self) -> Result<bool> {
        self.connection.is_open(&self.commands)
    }

    /// Copies as much of `message` as there is room for, from `offset` on, and advances that. It must be called again
    /// until it returns the message's mark, for [`has_arrived`](Self::has_arrived).
    pub fn write(&mut self, message: &[u8], offset: &mut usize) -> Result<Option<u64>> {
        self.connection.trouble(&self.commands)?;
        let Some(route) = self.connection.route.get() else { return Ok(None) };
        while self.written.saturating_sub(self.connection.read.load(Acquire)) < WINDOW_PIECES {
            let rest = message.get(*offset..).unwrap_or_default();
            let (piece, rest) = rest.split_at(rest.len().min(route.piece_bytes));
            let mut block = self.heap.allocate(piece.len());
            (*block).as_mut().copy_from_slice(piece);
            let header = Message::Piece { number: self.written, is_last: rest.is_empty() };
            let body = block.freeze(piece.len());
            self.commands.post(Command::Send(Arc::clone(&self.connection), header, body));
            (self.written, *offset) = (self.written + 1, *offset + piece.len());
            if rest.is_empty() {
                return Ok(Some(self.written));
            }
        }
        Ok(None)
    }

    /// Whether the message with this mark is in the receiver's buffer.
    pub fn has_arrived(&self, mark: u64) -> Result<bool> {
        let trouble = self.connection.trouble(&self.commands);
        if self.connection.read.load(Acquire) >= mark { Ok(true) } else { trouble.map(|()| false) }
    }
}

/// The receiving end. No method blocks.
pub struct Receiver {
    connection: ProcessLocal<Arc<Connection>>,
    commands: Commands,
    /// How many pieces the sender has been told were read.
    reported: u64,
}

impl Receiver {
    pub(super) fn new(connection: Arc<Connection>, commands: Commands) -> Self {
        Self { connection: ProcessLocal::new(connection), commands, reported: 0 }
    }

    /// Whether another process has connected yet.
    pub fn is_open(&self) -> Result<bool> {
        self.connection.is_open(&self.commands)
    }

    /// Copies what has come of the next message into `buffer`, from `filled` on, and advances that. It must be called
    /// again until it says that the message is whole.
    pub fn read(&mut self, buffer: &mut [u8], filled: &mut usize) -> Result<bool> {
        let (connection, room) = (&self.connection, buffer.len());
        let trouble = connection.trouble(&self.commands);
        if self.commands.is_inherited() {
            return trouble.map(|()| false);
        }
        loop {
            let number = connection.read.load(Relaxed);
            let piece = connection.arrived.lock().remove(&number);
            let Some((body, is_last)) = piece else { return trouble.map(|()| false) };
            let Some(place) = buffer.get_mut(*filled..*filled + body.len()) else {
                connection.handle_piece(number, body, is_last);
                let problem = format!("a message is longer than the {room} bytes posted for it");
                return Err(Error::new(ErrorKind::InvalidData, problem));
            };
            place.copy_from_slice(&body);
            *filled += body.len();
            let read = number + 1;
            connection.read.store(read, Relaxed);
            if is_last || read - self.reported >= WINDOW_PIECES / 4 {
                self.reported = read;
                let message = Message::Read(read);
                self.commands.post(Command::Send(Arc::clone(connection), message, Bytes::new()));
            }
            if is_last {
                return Ok(true);
            }
        }
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.commands.post(Command::Send(
            Arc::clone(&self.connection),
            Message::Close(0),
            Bytes::new(),
        ));
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        let close = Message::Close(self.reported);
        self.commands.post(Command::Send(Arc::clone(&self.connection), close, Bytes::new()));
    }
}
