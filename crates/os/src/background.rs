//! A bounded queue of work that may block, such as a write to a full pipe or to a lost file server, and a thread that
//! does it in order. The threads that keep deadlines only ever add to it.
//!
//! The thread runs only while there is work. If it cannot be started, the work waits for the next attempt.

use std::collections::VecDeque;
use std::ops::Deref;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use graywire_wire::Time;
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::now;

/// Clones share the queue.
#[derive(Clone)]
pub struct Background(Arc<Shared>);

struct Shared {
    name: &'static str,
    capacity: usize,
    state: Mutex<State>,
    idle: Condvar,
}

#[derive(Default)]
struct State {
    waiting: VecDeque<Box<dyn FnOnce() + Send>>,
    has_thread: bool,
}

impl Background {
    pub fn new(name: &'static str, capacity: usize) -> Self {
        Self(Arc::new(Shared { name, capacity, state: Mutex::default(), idle: Condvar::new() }))
    }

    /// Queues the work that `prepare` gives, and says whether there was room.
    pub fn add<W: FnOnce() + Send + 'static>(&self, prepare: impl FnOnce() -> W) -> bool {
        let mut state = self.0.state.lock();
        let has_room = state.waiting.len() < self.0.capacity;
        if has_room {
            state.waiting.push_back(Box::new(prepare()));
        }
        self.start(&mut state);
        has_room
    }

    /// Waits until all the work is done, or `until`.
    pub fn flush(&self, until: Time) {
        let mut state = self.0.state.lock();
        self.start(&mut state);
        self.0.idle.wait_while_for(&mut state, |state| state.has_thread, until - now());
    }

    fn start(&self, state: &mut State) {
        if !state.has_thread && !state.waiting.is_empty() {
            let (shared, thread) = (self.0.clone(), std::thread::Builder::new());
            state.has_thread = thread.name(self.0.name.into()).spawn(move || shared.run()).is_ok();
        }
    }
}

impl Shared {
    fn run(&self) {
        let mut state = self.state.lock();
        while let Some(work) = state.waiting.pop_front() {
            MutexGuard::unlocked(&mut state, || drop(catch_unwind(AssertUnwindSafe(work))));
        }
        state.has_thread = false;
        self.idle.notify_all();
    }
}

/// A value that may take long to drop, and so is dropped in the background.
pub struct DroppedApart<T: Send + 'static>(Option<T>, Background);

impl<T: Send> DroppedApart<T> {
    pub fn new(value: T, background: Background) -> Self {
        Self(Some(value), background)
    }
}

impl<T: Send> Deref for DroppedApart<T> {
    type Target = T;
    fn deref(&self) -> &T {
        self.0.as_ref().expect("only the drop takes it")
    }
}

impl<T: Send> Drop for DroppedApart<T> {
    fn drop(&mut self) {
        let value = self.0.take();
        self.1.add(|| move || drop(value));
    }
}

#[test]
fn work_that_blocks_holds_up_nobody_and_is_done_in_order() {
    let (background, (release, released)) =
        (Background::new("test", 2), std::sync::mpsc::channel());
    let (done, order) = std::sync::mpsc::channel();
    let add = |number| {
        background.add(|| {
            let done = done.clone();
            move || done.send(number).unwrap()
        })
    };
    let begun = done.clone();
    background.add(|| move || begun.send(0).ok().and(released.recv().ok()).unwrap());
    assert_eq!(order.recv(), Ok(0));
    assert_eq!([1, 2, 3].map(add), [true, true, false]);
    background.flush(now());
    release.send(()).unwrap();
    background.flush(Time::NEVER);
    assert_eq!(Vec::from_iter(order.try_iter()), [1, 2]);
}
