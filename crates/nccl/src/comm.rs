//! A connection's queue of requests. Each buffer is lent until its request is done, or it is recalled.

#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::io::{Error, ErrorKind, Result};
use std::sync::{Arc, Weak};

use graywire::connections::{Buffer, ProcessLocal, Receiver, Region, Sender};
use parking_lot::{Mutex, MutexGuard};

/// The longest message, since `test` gives a size as an `int`.
pub const MOST_BYTES: usize = 1 << 30;

pub enum End {
    Sender(Sender),
    Receiver(Receiver),
    /// NCCL has taken back a buffer whose request was not done.
    Recalled,
}

/// What NCCL calls a `sendComm` or a `recvComm`.
pub struct Comm(Arc<ProcessLocal<Mutex<Queue>>>);

/// What NCCL calls a request. Its address is its name, and it lives until it is seen to be done, or its `Comm` is closed.
pub struct Ticket(Weak<ProcessLocal<Mutex<Queue>>>);

struct Queue {
    end: End,
    requests: VecDeque<Request>,
    /// Whether a send has been posted since the last test. NCCL tests after each, and posts the
    /// next at once if that is ready. So they wait for a second test, and share a datagram.
    is_corked: bool,
}

struct Request {
    ticket: Arc<Ticket>,
    buffer: Buffer,
    /// The address of the buffer's region, which is its name.
    region: usize,
    copied_bytes: usize,
    /// The message's mark, once all has been copied or lent.
    mark: Option<u64>,
}

impl Comm {
    pub fn new(end: End) -> Self {
        let queue = Queue { end, requests: VecDeque::new(), is_corked: false };
        Self(Arc::new(ProcessLocal::new(Mutex::new(queue))))
    }

    /// Whether this is a forked child's copy.
    pub fn is_inherited(&self) -> bool {
        self.0.is_inherited()
    }

    /// How many requests are open, or were when their buffer was taken back.
    pub fn open_requests(&self) -> usize {
        self.queue().map_or(0, |it| it.requests.len())
    }

    /// # Safety
    /// The `bytes` at `data` must be this connection's to read or to write until the request is done, or the
    /// region is recalled, or the connection is closed. The region must last as long.
    pub unsafe fn post(
        &self,
        (data, bytes): (*mut u8, usize),
        region: Option<&Region>,
        is_polled: bool,
    ) -> Result<*const Ticket> {
        let ticket = Arc::new(Ticket(Arc::downgrade(&self.0)));
        let (name, mut queue) = (Arc::as_ptr(&ticket), self.queue()?);
        if bytes > MOST_BYTES && matches!(queue.end, End::Sender(_)) {
            let problem = format!("a message of {bytes} bytes is longer than {MOST_BYTES}");
            return Err(Error::new(ErrorKind::InvalidInput, problem));
        }
        let mut buffer = Buffer::new(data, bytes.min(MOST_BYTES), region);
        buffer.is_polled = is_polled;
        let region = region.map_or(0, name_of);
        queue.requests.push_back(Request { ticket, buffer, region, copied_bytes: 0, mark: None });
        // An error is met again by the test of the request that it holds up.
        match queue.end {
            End::Sender(_) => queue.is_corked = true,
            _ => _ = queue.copy(),
        }
        Ok(name)
    }

    /// The message's size, if the request is done, which frees its ticket.
    pub fn test(&self, ticket: *const Ticket) -> Result<Option<usize>> {
        let mut queue = self.queue()?;
        if std::mem::take(&mut queue.is_corked) {
            return Ok(None);
        }
        let copied = queue.advance();
        let index = queue.requests.iter().position(|it| Arc::as_ptr(&it.ticket) == ticket);
        let index = index.ok_or(ErrorKind::InvalidInput)?;
        let Queue { requests, end, .. } = &mut *queue;
        let Request { mark, copied_bytes, .. } = &mut requests[index];
        let is_done = match (*mark, end) {
            (None, _) => copied.map(|()| false)?,
            (Some(mark), End::Sender(sender)) => sender.has_arrived(mark)?,
            (Some(mark), End::Receiver(receiver)) => receiver.has_arrived(mark, copied_bytes)?,
            (Some(_), End::Recalled) => return Err(recalled()),
        };
        Ok(is_done.then(|| queue.requests.remove(index)).flatten().map(|it| it.copied_bytes))
    }

    /// Makes sure that no NIC or thread touches a region again. NCCL frees it next, and when it aborts,
    /// requests may be open. The connection then ends.
    pub fn recall(&self, region: &Region) {
        if let Ok(mut queue) = self.queue()
            && queue.requests.iter().any(|it| it.region == name_of(region))
        {
            queue.end = End::Recalled;
        }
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
    /// Sends what has been posted, or takes what has come.
    fn advance(&mut self) -> Result<()> {
        if let End::Receiver(receiver) = &self.end {
            receiver.poll();
        }
        let copied = self.copy();
        if let End::Sender(sender) = &self.end {
            sender.poll();
        }
        copied
    }

    /// Takes the requests in order, as far as they will go.
    fn copy(&mut self) -> Result<()> {
        for request in self.requests.iter_mut().filter(|it| it.mark.is_none()) {
            let Request { buffer, copied_bytes, mark, .. } = request;
            *mark = match &mut self.end {
                // SAFETY: `post` was promised this memory.
                End::Sender(sender) => unsafe { sender.lend(buffer, copied_bytes) }?,
                // SAFETY: likewise.
                End::Receiver(receiver) => unsafe { receiver.lend(buffer, copied_bytes) }?,
                End::Recalled => return Err(recalled()),
            };
            if mark.is_none() {
                break;
            }
        }
        Ok(())
    }
}

fn name_of(region: &Region) -> usize {
    std::ptr::from_ref(region).addr()
}

fn recalled() -> Error {
    Error::new(ErrorKind::InvalidInput, "a buffer was deregistered before its request was done")
}
