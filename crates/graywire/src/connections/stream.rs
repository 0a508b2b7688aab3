//! The two ends of a connection, which run on their callers' threads.
//!
//! A message is cut into numbered pieces, which take any NIC and arrive in any order. The receiver says how many it has
//! read. That one count is both flow control, like QUIC's `MAX_STREAM_DATA`, and the sign that a message has arrived.
//! A message that is lent is one piece, its announcement, which counts as read once the buffer is filled.
//! A message of one piece may be *eager*, as in MPI: it is done once it has been copied, and nothing answers it.
//!
//! Where a session grants early, messages are numbered alike, but no piece and no count is sent for them.

#![allow(unsafe_code)]

use std::io::{Error, ErrorKind, Result};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed};

use bytes::Bytes;
use graywire_engine::Heap;
use graywire_os::fork::ProcessLocal;
use graywire_rdma::rendezvous::{Announcement, Loan, Memory};
use graywire_shm::heap::SharedHeap;
use parking_lot::Mutex;

use super::commands::{Command, Commands, Reads, Role};
use super::connection::{Connection, INHERITED, Message, Part, Route, WINDOW_PIECES};
use super::lending::{Buffer, Loans, too_long};

impl Connection {
    fn grants_early(&self) -> bool {
        self.route.get().is_some_and(|it| it.grants_early)
    }

    fn poll(&self, commands: &Commands) {
        commands.drive(if self.grants_early() { Reads::Nics } else { Reads::All });
    }

    /// Pieces would be out of order with messages that are lent.
    fn check_copying(&self) -> Result<()> {
        let problem = "on a trusted RDMA fabric, buffers must be lent";
        if self.grants_early() { Err(Error::new(ErrorKind::InvalidInput, problem)) } else { Ok(()) }
    }

    /// Why it is no use to wait. Callers ask this before they look for progress, which may have come just before.
    fn trouble(&self, commands: &Commands) -> Result<()> {
        self.trouble_unless(commands, || self.read.load(Relaxed) < self.owed.load(Relaxed))
    }

    /// The same, but a close does not count while more `is_coming`.
    fn trouble_unless(&self, commands: &Commands, is_coming: impl Fn() -> bool) -> Result<()> {
        let (kind, text) = match (self.route.get(), self.refusal.get()) {
            _ if commands.is_inherited() => (ErrorKind::InvalidInput, INHERITED.into()),
            _ if commands.has_stopped() => {
                (ErrorKind::Other, "the network thread has stopped".into())
            }
            (_, Some(refusal)) => (ErrorKind::NotConnected, refusal.clone()),
            (Some(Route { peer, .. }), _) if self.is_closed.load(Acquire) && !is_coming() => {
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

/// The sending end. No method blocks. A drop waits until NICs have let go of what was lent.
pub struct Sender {
    connection: ProcessLocal<Arc<Connection>>,
    commands: Commands,
    heap: ProcessLocal<SharedHeap>,
    written: u64,
    /// The same, up to the last eager message.
    owed: u64,
    /// The length from which a registered message is lent, and not copied.
    least_lent_bytes: usize,
    loans: Mutex<Loans>,
}

impl Sender {
    pub(super) fn new(
        connection: Arc<Connection>,
        commands: Commands,
        heap: SharedHeap,
        least_lent_bytes: usize,
    ) -> Self {
        Self {
            connection: ProcessLocal::new(connection),
            commands,
            heap: ProcessLocal::new(heap),
            written: 0,
            owed: 0,
            least_lent_bytes,
            loans: Mutex::default(),
        }
    }

    /// Whether the other process has answered yet.
    pub fn is_open(&self) -> Result<bool> {
        self.connection.is_open(&self.commands)
    }

    /// Sends and receives for the whole node on this thread, which spares a message the hand-over to
    /// the node's own. That thread takes over again a millisecond after the last such call.
    pub fn poll(&self) {
        self.connection.poll(&self.commands);
    }

    /// Copies as much of `message` as there is room for, from `offset` on, and advances that. It must be called again
    /// until it returns the message's mark, for [`has_arrived`](Self::has_arrived).
    pub fn write(&mut self, message: &[u8], offset: &mut usize) -> Result<Option<u64>> {
        self.connection.check_copying()?;
        self.copy(message, offset, false)
    }

    fn copy(&mut self, message: &[u8], offset: &mut usize, is_eager: bool) -> Result<Option<u64>> {
        self.connection.trouble(&self.commands)?;
        let Some(&Route { piece_bytes, .. }) = self.connection.route.get() else { return Ok(None) };
        let is_eager = is_eager && message.len() <= piece_bytes;
        while self.has_room() {
            if message.len() > piece_bytes {
                self.commands.note_bulk();
            }
            let rest = message.get(*offset..).unwrap_or_default();
            let (piece, rest) = rest.split_at(rest.len().min(piece_bytes));
            let mut block = self.heap.allocate(piece.len());
            (*block).as_mut().copy_from_slice(piece);
            let part = if rest.is_empty() { Part::Last } else { Part::Inner };
            self.send_piece(if is_eager { Part::Eager } else { part }, block.freeze(piece.len()));
            *offset += piece.len();
            if is_eager {
                self.owed = self.written;
                return Ok(Some(0));
            } else if rest.is_empty() {
                return Ok(Some(self.written));
            }
        }
        Ok(None)
    }

    /// As [`write`](Self::write), but NICs read a long message where it lies, if it is registered. A
    /// short one counts as having arrived once it has been copied, as with TCP, and a close does not lose it.
    ///
    /// # Safety
    /// `message` must stay valid, registered and unchanged until it has arrived, or this is dropped.
    pub unsafe fn lend(&mut self, message: &Buffer, offset: &mut usize) -> Result<Option<u64>> {
        let memory = &message.memory;
        self.connection.trouble(&self.commands)?;
        let Some(&Route { key, grants_early, .. }) = self.connection.route.get() else {
            return Ok(None);
        };
        let is_registered = !memory.is_host || memory.keys.iter().any(Option::is_some);
        if !grants_early && (memory.bytes < self.least_lent_bytes || !is_registered) {
            // SAFETY: the caller vouches for it.
            return self.copy(unsafe { &*message.reachable() }, offset, true);
        } else if !grants_early && !self.has_room() {
            return Ok(None);
        }
        // SAFETY: likewise, and neither `has_arrived` nor a drop passes before the loan's return.
        let (loan, connection) =
            (unsafe { Loan::new(memory.clone()) }, Arc::clone(&self.connection));
        self.commands.post(Command::Lend(connection, self.written, loan.clone(), Role::Source));
        match grants_early {
            true => self.written += 1,
            false => self.send_piece(Part::Announcement, Announcement::of(&loan, key).encode()),
        }
        self.loans.get_mut().add(self.written, loan);
        *offset = memory.bytes;
        Ok(Some(self.written))
    }

    /// Whether the message with this mark is in the receiver's buffer, and no NIC can read it any more.
    pub fn has_arrived(&self, mark: u64) -> Result<bool> {
        let trouble = self.connection.trouble(&self.commands);
        if self.commands.is_inherited() {
            return trouble.map(|()| false);
        }
        let (mut loans, deadline) = (self.loans.lock(), self.commands.shared.deadline);
        match self.connection.read.load(Acquire) >= mark || loans.is_filled(mark) {
            true => loans.settle(mark, None, deadline),
            false => trouble.and_then(|()| loans.check(mark, deadline)).map(|()| false),
        }
    }

    fn has_room(&self) -> bool {
        self.written.saturating_sub(self.connection.read.load(Acquire)) < WINDOW_PIECES
    }

    fn send_piece(&mut self, part: Part, body: Bytes) {
        let header = Message::Piece { number: self.written, part };
        self.commands.post(Command::Send(Arc::clone(&self.connection), header, body));
        self.written += 1;
    }
}

/// The receiving end. No method blocks. A drop waits until NICs have let go of what was lent.
pub struct Receiver {
    connection: ProcessLocal<Arc<Connection>>,
    commands: Commands,
    /// How many pieces the sender has been told were read.
    reported: u64,
    loans: Loans,
}

impl Receiver {
    pub(super) fn new(connection: Arc<Connection>, commands: Commands) -> Self {
        Self {
            connection: ProcessLocal::new(connection),
            commands,
            reported: 0,
            loans: Loans::default(),
        }
    }

    /// Whether another process has connected yet.
    pub fn is_open(&self) -> Result<bool> {
        self.connection.is_open(&self.commands)
    }

    /// As [`Sender::poll`].
    pub fn poll(&self) {
        self.connection.poll(&self.commands);
    }

    /// Copies what has come of the next message into `buffer`, from `filled` on, and advances that. It must be called
    /// again until it says that the message is whole.
    pub fn read(&mut self, buffer: &mut [u8], filled: &mut usize) -> Result<bool> {
        self.connection.check_copying()?;
        match self.copy(buffer, filled, false)? {
            Some(Part::Announcement) => {
                Err(invalid("a message that was lent needs a buffer that is lent"))
            }
            end => Ok(end.is_some()),
        }
    }

    /// As [`read`](Self::read), but a message that was lent goes straight into `buffer`. It must be
    /// called again until it returns the message's mark, for [`has_arrived`](Self::has_arrived).
    ///
    /// # Safety
    /// `buffer` must stay valid, registered and this connection's until the message has arrived, or
    /// this is dropped.
    pub unsafe fn lend(&mut self, buffer: &Buffer, filled: &mut usize) -> Result<Option<u64>> {
        if self.connection.route.get().is_none() {
            return self.connection.trouble(&self.commands).map(|()| None);
        } else if self.connection.grants_early() {
            self.connection.trouble(&self.commands)?;
            // SAFETY: the caller vouches for it.
            return Ok(Some(unsafe { self.grant(buffer.memory.clone(), None) }));
        }
        // SAFETY: the caller vouches for it.
        let reachable = unsafe { &mut *buffer.reachable() };
        let end = self.copy(reachable, filled, buffer.is_polled).map_err(|error| {
            match error.kind() == ErrorKind::InvalidData && !buffer.memory.is_host {
                true => invalid("a GPU's buffer needs GRAYWIRE_GPU_DIRECT at the sender too"),
                false => error,
            }
        })?;
        let (connection, number) =
            (Arc::clone(&self.connection), self.connection.read.load(Relaxed));
        if end != Some(Part::Announcement) {
            return Ok(end.map(|_| number));
        }
        let needs_tags = connection.route.get().is_some_and(|it| it.key.is_some());
        let decode = |(body, _): &(Bytes, _)| Announcement::decode(body, needs_tags);
        let announcement = (connection.arrived.lock().get(&number).and_then(decode))
            .filter(|_| buffer.memory.is_host || !needs_tags)
            .ok_or_else(|| {
                invalid("a GPU's memory needs GRAYWIRE_AUTHENTICATE_DATA=false at both ends")
            })?;
        if announcement.bytes > buffer.memory.bytes {
            return Err(too_long(buffer.memory.bytes));
        }
        let mut memory = Memory { bytes: announcement.bytes, ..buffer.memory.clone() };
        if buffer.is_polled && needs_tags {
            memory.keys.clear();
        }
        *filled = memory.bytes;
        connection.arrived.lock().remove(&number);
        // SAFETY: likewise.
        Ok(Some(unsafe { self.grant(memory, Some(announcement)) }))
    }

    /// Whether the message with this mark is in its buffer, and no NIC can write there any more.
    /// Its length may not have been known before, and is then left in `filled`.
    pub fn has_arrived(&mut self, mark: u64, filled: &mut usize) -> Result<bool> {
        // A sender that has closed has taken back what it had lent, whatever else it owes.
        let (trouble, first) =
            (self.connection.trouble_unless(&self.commands, || false), self.loans.first_mark());
        if !self.loans.settle(mark, Some(filled), self.commands.shared.deadline)? {
            return trouble.map(|()| false);
        }
        if first == Some(mark) {
            self.report(1);
        }
        Ok(true)
    }

    /// Lends `memory` for the next message, and returns its mark.
    ///
    /// # Safety
    /// As for [`lend`](Self::lend).
    unsafe fn grant(&mut self, memory: Memory, announcement: Option<Announcement>) -> u64 {
        // SAFETY: neither `has_arrived` nor a drop passes before the loan's return.
        let (loan, connection) = (unsafe { Loan::new(memory) }, Arc::clone(&self.connection));
        let number = connection.read.fetch_add(1, Relaxed);
        self.loans.add(number + 1, loan.clone());
        self.commands.post(Command::Lend(connection, number, loan, Role::Sink(announcement)));
        number + 1
    }

    /// Copies pieces until a message's last, or until an announcement, which is left unread. Returns
    /// which of those it was.
    fn copy(
        &mut self,
        buffer: &mut [u8],
        filled: &mut usize,
        is_polled: bool,
    ) -> Result<Option<Part>> {
        let trouble = self.connection.trouble(&self.commands);
        if self.commands.is_inherited() {
            return trouble.map(|()| None);
        }
        loop {
            let number = self.connection.read.load(Relaxed);
            let piece = self.connection.arrived.lock().remove(&number);
            let Some((body, part)) = piece else { return trouble.map(|()| None) };
            let place = buffer.get_mut(*filled..*filled + body.len());
            let Some(place) = place.filter(|_| part != Part::Announcement) else {
                self.connection.handle_piece(number, body, part);
                let is_announcement = part == Part::Announcement;
                return if is_announcement { Ok(Some(part)) } else { Err(too_long(buffer.len())) };
            };
            match is_polled {
                true => graywire_rdma::rendezvous::copy_ascending(place, &body),
                false => place.copy_from_slice(&body),
            }
            *filled += body.len();
            self.connection.read.store(number + 1, Relaxed);
            self.report(if part == Part::Last { 1 } else { WINDOW_PIECES / 4 });
            if part != Part::Inner {
                return Ok(Some(part));
            }
            self.commands.note_bulk();
        }
    }

    /// Tells the sender how many pieces have been read, if that has grown by so many.
    fn report(&mut self, least_news: u64) {
        let taken = self.connection.read.load(Relaxed);
        let read = self.loans.first_mark().map_or(taken, |mark| mark - 1);
        if read - self.reported >= least_news {
            self.reported = read;
            if self.connection.grants_early() {
                return;
            }
            let connection = Arc::clone(&self.connection);
            self.commands.post(Command::Send(connection, Message::Read(read), Bytes::new()));
        }
    }
}

fn invalid(problem: &str) -> Error {
    Error::new(ErrorKind::InvalidData, problem)
}

/// Closes one end, which has read so many pieces, or owes so many.
fn close(connection: &Arc<Connection>, commands: &Commands, read: u64, loans: &mut Loans) {
    if !commands.is_inherited() {
        commands.post(Command::Send(connection.clone(), Message::Close(read), Bytes::new()));
        loans.recall(commands.shared.deadline);
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        close(&self.connection, &self.commands, self.owed, self.loans.get_mut());
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        close(&self.connection, &self.commands, self.reported, &mut self.loans);
    }
}
