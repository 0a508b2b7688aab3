//! State that a rank's threads keep in common, though none ever waits for another.

use std::ops::Deref;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

/// One thread's copy of a value, which is brought up to date whenever that thread changes it.
#[derive(Clone, Default)]
pub(crate) struct Common<T> {
    copy: T,
    /// `None` if no other thread has the value.
    original: Option<Arc<Mutex<T>>>,
}

impl<T: Clone> Common<T> {
    /// A value that only this thread has.
    pub fn private(copy: T) -> Self {
        Self { copy, original: None }
    }

    /// A value that all its clones share.
    pub fn shared(copy: T) -> Self {
        Self { original: Some(Arc::new(Mutex::new(copy.clone()))), copy }
    }

    /// If another thread is changing the value just now, this change lasts only until the next.
    pub fn change<R>(&mut self, change: impl FnOnce(&mut T) -> R) -> R {
        let Some(mut original) = self.original.as_ref().and_then(|it| it.try_lock().ok()) else {
            return change(&mut self.copy);
        };
        let result = change(&mut original);
        self.copy.clone_from(&original);
        result
    }
}

impl<T> Deref for Common<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.copy
    }
}

/// One thread's term of a sum. The term leaves the sum when it is dropped.
#[derive(Default)]
pub(crate) struct Term {
    own: usize,
    /// `None` if there are no other terms.
    sum: Option<Arc<AtomicUsize>>,
}

impl Term {
    /// The first term of a sum that may have others.
    pub fn first() -> Self {
        Self { own: 0, sum: Some(Arc::default()) }
    }

    /// Another term of the same sum.
    pub fn sibling(&self) -> Self {
        Self { own: 0, sum: self.sum.clone() }
    }

    pub fn own(&self) -> usize {
        self.own
    }

    pub fn sum(&self) -> usize {
        self.sum.as_ref().map_or(self.own, |it| it.load(Relaxed))
    }

    pub fn set(&mut self, own: usize) {
        let change = own.wrapping_sub(std::mem::replace(&mut self.own, own));
        if let Some(sum) = self.sum.as_ref().filter(|_| change != 0) {
            sum.fetch_add(change, Relaxed);
        }
    }
}

impl Drop for Term {
    fn drop(&mut self) {
        self.set(0);
    }
}
