//! The caller's buffers while the engine has them.
//!
//! The engine may borrow parts of the input, to send them without a copy. It undertakes to drop those loans
//! in time, but safety does not rest on that: each keeps the request's [`Promise`] alive, so the request
//! cannot end before it, and the output cannot be had while there is one.

#![allow(unsafe_code)]

use std::cell::OnceCell;
use std::ops::Range;
use std::ptr::NonNull;
use std::sync::Arc;

use bytes::Bytes;
use graywire_engine::Buffers;

use super::slot::{Promise, take};

pub struct Custody {
    buffers: Box<dyn Buffers>,
    promise: Arc<Promise>,
    surety: OnceCell<Arc<Surety>>,
}

/// What all of one request's loans share, and so are counted by.
struct Surety {
    _promise: Arc<Promise>,
}

struct Loan {
    bytes: NonNull<[u8]>,
    _surety: Arc<Surety>,
}

// SAFETY: it stands for a `&[u8]`, which is `Send`.
unsafe impl Send for Loan {}

impl AsRef<[u8]> for Loan {
    fn as_ref(&self) -> &[u8] {
        // SAFETY: this came from a shared borrow of the buffers. Their custody borrows them mutably only
        // when there is no loan, and then leaves them in the slot, which keeps them until the promise goes.
        unsafe { self.bytes.as_ref() }
    }
}

impl Custody {
    pub fn new(buffers: Box<dyn Buffers>, promise: Arc<Promise>) -> Self {
        Self { buffers, promise, surety: OnceCell::new() }
    }
}

impl Buffers for Custody {
    fn input(&self) -> &[u8] {
        self.buffers.input()
    }

    fn output(&mut self) -> &mut [u8] {
        let is_free = self.surety.get_mut().is_none_or(|surety| Arc::get_mut(surety).is_some());
        assert!(is_free, "the engine would write a buffer that it is still sending");
        self.buffers.output()
    }

    fn lend(&self, bytes: Range<usize>) -> Option<Bytes> {
        let bytes = self.input().get(bytes)?.into();
        let surety =
            self.surety.get_or_init(|| Arc::new(Surety { _promise: self.promise.clone() }));
        Some(Bytes::from_owner(Loan { bytes, _surety: surety.clone() }))
    }

    fn is_lent(&self) -> bool {
        self.surety.get().is_some_and(|surety| Arc::strong_count(surety) > 1)
    }
}

impl Drop for Custody {
    fn drop(&mut self) {
        self.promise.give_back(take(&mut self.buffers));
    }
}
