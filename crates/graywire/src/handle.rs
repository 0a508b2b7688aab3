//! Calls that are under way.

use std::any::Any;
use std::marker::PhantomData;
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use graywire_engine::{Buffers, Done, Heard};
use graywire_wire::Time;

use crate::buffers::Owned;
use crate::driver::record::{Kind, Made, Record};
use crate::driver::{CompletionSlot, Driver};
use crate::{Element, Error, now};

/// A request that is under way. It goes on, and keeps its buffers, even if every handle is dropped.
#[derive(Clone)]
pub struct Handle {
    pub(crate) driver: Arc<Driver>,
    pub(crate) slot: Arc<CompletionSlot>,
    pub(crate) record: Arc<Record>,
    pub(crate) made: Made,
}

impl Handle {
    /// Blocks until the request ends, which it does by its deadline.
    ///
    /// An error counts from when it is returned, each time. So one of a request from before a
    /// [resync](crate::Communicator::resync_at) calls for another: drop such handles instead.
    pub fn wait(&self) -> Result<Done, Error> {
        self.wait_since(now())
    }

    /// For bindings: a [`wait`](Self::wait) by a caller that has been listening `since` then.
    #[doc(hidden)]
    pub fn wait_since(&self, since: Time) -> Result<Done, Error> {
        self.peek().map_err(|error| {
            let heard = Heard::of(self.made.group, self.slot.ticket(), &error);
            self.record.note_error(
                self.made,
                heard.at(self.slot.place().map(|it| it.0)),
                error,
                since,
            )
        })
    }

    /// For bindings: a [`wait`](Self::wait) whose error will not reach the caller.
    #[doc(hidden)]
    pub fn peek(&self) -> Result<Done, Error> {
        loop {
            if let Some(result) = self.driver.wait(&self.slot, Time::NEVER) {
                return result
                    .inspect(|done| self.record.note_success(self.made, done, &self.driver));
            }
        }
    }

    /// Blocks until the request ends, or ends it after `timeout` and gives `None`.
    ///
    /// If the request went on, the caller's next try would run with the others' next call. So a
    /// send or a receive then times out, which breaks its stream. Anything else is
    /// [abandoned](crate::Communicator::abandon), which fences this rank.
    pub fn wait_timeout(&self, timeout: Duration) -> Option<Result<Done, Error>> {
        if self.is_done_within(timeout) {
            return Some(self.wait());
        }
        match self.made.kind {
            Kind::Message => self.driver.limit(self.made.group, &self.slot, Duration::ZERO),
            _ => self.driver.abandon(self.made.group),
        }
        Some(self.wait()).filter(|it| !matches!(it, Err(Error::Fenced { .. } | Error::TimedOut(_))))
    }

    /// Whether the request ends within `time`, so that [`wait`](Self::wait) will not block. The
    /// request is not affected.
    pub fn is_done_within(&self, time: Duration) -> bool {
        self.polled(self.driver.wait(&self.slot, now() + time).is_some())
    }

    /// Whether the request has ended.
    pub fn is_done(&self) -> bool {
        self.polled(self.slot.is_done())
    }

    fn polled(&self, is_done: bool) -> bool {
        if !is_done {
            self.made.note_poll();
            self.slot.note_wait(Time::ZERO);
        }
        is_done
    }

    /// When the request ended, by [`now`]'s clock.
    pub fn finished_at(&self) -> Option<Time> {
        self.slot.finished_at()
    }

    /// Has `callback` run once the request ends. Callbacks run in order on a thread of their own, so
    /// they may block or make calls without holding up the engine.
    pub fn on_done(&self, callback: impl FnOnce(Result<Done, Error>) + Send + 'static) {
        let (record, made, slot, since) =
            (self.record.clone(), self.made, self.slot.clone(), now());
        let driver = Arc::downgrade(&self.driver);
        let callback = move |result: Result<Done, Error>| {
            if let (Ok(done), Some(driver)) = (&result, driver.upgrade()) {
                record.note_success(made, done, &driver);
            }
            callback(result.map_err(|it| {
                record.note_error(made, Heard::of(made.group, slot.ticket(), &it), it, since)
            }))
        };
        self.driver.on_done(&self.slot, Box::new(callback));
    }

    /// The buffers of a request that has ended, the first time that anyone asks.
    pub fn take_buffers(&self) -> Option<Box<dyn Buffers>> {
        self.slot.take_buffers()
    }
}

/// A collective that is under way on vectors that it owns.
#[must_use = "the result is in the vector that `finish` returns"]
pub struct Pending<T> {
    handle: Handle,
    element: PhantomData<fn() -> T>,
}

impl<T: Element> Pending<T> {
    pub(crate) fn new(handle: Handle) -> Self {
        Self { handle, element: PhantomData }
    }

    /// Waits, and gives back the output vector. After an error it is as it was, ready for a retry.
    pub fn finish(self) -> (Vec<T>, Result<(), Error>) {
        let (_, output, result) = self.finish_with_input();
        (output, result)
    }

    /// Like [`finish`](Self::finish), and gives back the input vector first if there was one.
    pub fn finish_with_input(self) -> (Option<Vec<T>>, Vec<T>, Result<(), Error>) {
        let result = self.handle.wait().map(drop);
        let buffers = self.handle.take_buffers().map(|buffers| buffers as Box<dyn Any>);
        match buffers.and_then(|buffers| buffers.downcast::<Owned<T>>().ok()) {
            Some(owned) => (owned.input, owned.output, result),
            None => {
                (None, Vec::new(), Err(Error::Invalid("the buffers were already taken".into())))
            }
        }
    }
}

impl<T> Deref for Pending<T> {
    type Target = Handle;
    fn deref(&self) -> &Handle {
        &self.handle
    }
}
