//! Input from other threads, which waits here until the driver's next turn.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::sync::Arc;

use nix::sys::eventfd::{EfdFlags, EventFd};
use parking_lot::Mutex;

/// Wakes whoever sleeps on an eventfd.
pub fn ring(mut eventfd: &File) {
    // It could fail only after 2^64 writes.
    let _ = eventfd.write(&1_u64.to_ne_bytes());
}

/// A queue of a driver's input, and the eventfd that wakes the driver.
pub struct Inbox<T> {
    /// `None` once the driver has stopped.
    queue: Mutex<Option<VecDeque<T>>>,
    /// Wakes the driver. Neighbours hold it too.
    pub eventfd: Arc<File>,
}

pub fn new_eventfd() -> io::Result<File> {
    let eventfd = EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?;
    Ok(OwnedFd::from(eventfd).into())
}

impl<T> Inbox<T> {
    pub fn new() -> io::Result<Self> {
        Ok(Self { queue: Mutex::new(Some(VecDeque::new())), eventfd: Arc::new(new_eventfd()?) })
    }

    /// Adds an input and wakes the driver.
    pub fn post(&self, input: impl Into<T>) {
        self.push(input.into());
        self.ring();
    }

    /// Adds an input, which the caller will drive or ring for. After a stop it is dropped.
    pub fn push(&self, input: T) {
        if let Some(queue) = &mut *self.queue.lock() {
            queue.push_back(input);
        }
    }

    pub fn ring(&self) {
        ring(&self.eventfd);
    }

    pub fn pop(&self) -> Option<T> {
        self.queue.lock().as_mut()?.pop_front()
    }

    pub fn len(&self) -> usize {
        self.queue.lock().as_ref().map_or(0, VecDeque::len)
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Drops all input, present and future, and wakes the driver to find that it has stopped.
    pub fn close(&self) {
        let unread = self.queue.lock().take();
        drop(unread);
        self.ring();
    }
}
