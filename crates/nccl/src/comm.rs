//! A connection's queue of requests. NCCL's buffers are touched only here, inside its own calls.

#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::io::{Error, ErrorKind, Result};
use std::sync::{Arc, Weak};

use graywire::connections::{ProcessLocal, Receiver, Sender};
use parking_lot::{Mutex, MutexGuard};

/// The longest message, since `test` gives a size as an `int`.
pub const MOST_BYTES: usize = 1 << 30;

pub enum End {
    Sender(Sender),
    Receiver(Receiver),
}

/// What NCCL calls a `sendComm` or a `recvComm`.
pub struct Comm(Arc<ProcessLocal<Mutex<Queue>>>);

/// What NCCL calls a request. Its address is its name, and it lives until it is seen to be done, or its `Comm` is closed.
pub struct Ticket(Weak<ProcessLocal<Mutex<Queue>>>);

struct Queue {
    end: End,
    requests: VecDeque<Request>,
}

struct Request {
    ticket: Arc<Ticket>,
    address: usize,
    bytes: usize,
    copied_bytes: usize,
    /// Set when all has been copied. A sender's is the message's mark.
    mark: Option<u64>,
}

impl Comm {
    pub fn new(end: End) -> Self {
        Self(Arc::new(ProcessLocal::new(Mutex::new(Queue { end, requests: VecDeque::new() }))))
    }

    /// Whether this is a forked child's copy.
    pub fn is_inherited(&self) -> bool {
        self.0.is_inherited()
    }

    /// # Safety
    /// The `bytes` at `data` must be this connection's to read or to write until the request is done, or it is closed.
    pub unsafe fn post(&self, data: *mut u8, bytes: usize) -> Result<*const Ticket> {
        let ticket = Arc::new(Ticket(Arc::downgrade(&self.0)));
        let (name, mut queue) = (Arc::as_ptr(&ticket), self.queue()?);
        if bytes > MOST_BYTES && matches!(queue.end, End::Sender(_)) {
            let problem = format!("a message of {bytes} bytes is longer than {MOST_BYTES}");
            return Err(Error::new(ErrorKind::InvalidInput, problem));
        }
        let (address, bytes) = (data.expose_provenance(), bytes.min(MOST_BYTES));
        queue.requests.push_back(Request { ticket, address, bytes, copied_bytes: 0, mark: None });
        // An error is met again by the test of the request that it holds up.
        let _ = queue.copy();
        Ok(name)
    }

    /// The message's size, if the request is done, which frees its ticket.
    pub fn test(&self, ticket: *const Ticket) -> Result<Option<usize>> {
        let mut queue = self.queue()?;
        let copied = queue.copy();
        let index = queue.requests.iter().position(|it| Arc::as_ptr(&it.ticket) == ticket);
        let index = index.ok_or(ErrorKind::InvalidInput)?;
        let is_done = match (queue.requests[index].mark, &queue.end) {
            (None, _) => copied.map(|()| false)?,
            (Some(mark), End::Sender(sender)) => sender.has_arrived(mark)?,
            (Some(_), End::Receiver(_)) => true,
        };
        Ok(is_done.then(|| queue.requests.remove(index)).flatten().map(|it| it.copied_bytes))
    }

    /// A forked child may find the lock held for good.
    fn queue(&self) -> Result<MutexGuard<'_, Queue>> {
        match self.is_inherited() {
            true => Err(Error::new(
                ErrorKind::InvalidInput,
                "a forked child cannot use its parent's connections",
            )),
            false => Ok(self.0.lock()),
        }
    }
}

impl Ticket {
    pub fn comm(&self) -> Result<Comm> {
        Ok(Comm(self.0.upgrade().ok_or(ErrorKind::InvalidInput)?))
    }
}

impl Queue {
    /// Takes the requests in order, as far as they will go.
    fn copy(&mut self) -> Result<()> {
        for request in self.requests.iter_mut().filter(|it| it.mark.is_none()) {
            let Request { address, bytes, copied_bytes, mark, .. } = request;
            // An empty message may have no address.
            let data = std::ptr::with_exposed_provenance_mut((*address).max(1));
            *mark = match &mut self.end {
                End::Sender(sender) => {
                    // SAFETY: `post` was promised this memory.
                    let message = unsafe { std::slice::from_raw_parts(data, *bytes) };
                    sender.write(message, copied_bytes)?
                }
                End::Receiver(receiver) => {
                    // SAFETY: likewise.
                    let buffer = unsafe { std::slice::from_raw_parts_mut(data, *bytes) };
                    receiver.read(buffer, copied_bytes)?.then_some(0)
                }
            };
            if mark.is_none() {
                break;
            }
        }
        Ok(())
    }
}
