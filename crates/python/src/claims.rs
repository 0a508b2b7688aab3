//! The memory that this process's open calls read and write, on all its communicators.
//!
//! It is a readers-writer lock on ranges of addresses, which refuses where a lock would wait.
//! Rust's callers need none, since a request owns or borrows its buffers.

use std::ops::Range;
use std::sync::{Arc, LazyLock, Mutex, PoisonError, Weak};

use iset::IntervalMap;
use pyo3::prelude::*;

/// Keeps a range claimed. Any thread may drop it, and that takes no lock.
pub type Claim = Arc<()>;

/// It is locked only with the interpreter's lock held, so a forked child never finds it locked.
static CLAIMS: LazyLock<Mutex<Claims>> = LazyLock::new(Mutex::default);

#[derive(Default)]
struct Claims {
    /// A forked child has its parent's claims, and nothing that would end them.
    process: u32,
    read: Ranges,
    written: Ranges,
}

/// Those whose claims have been dropped are removed when they are met, or in a sweep.
#[derive(Default)]
struct Ranges {
    claims: IntervalMap<usize, Weak<()>>,
    sweep_at: usize,
}

/// Claims a call's input and its output, which may overlap each other. It gives `None` if an open
/// call writes any of that memory, or reads any of the output.
pub fn claim(_: Python<'_>, input: Range<usize>, output: Range<usize>) -> Option<Vec<Claim>> {
    let (mut claims, process) =
        (CLAIMS.lock().unwrap_or_else(PoisonError::into_inner), std::process::id());
    if claims.process != process {
        *claims = Claims { process, ..Claims::default() };
    }
    let Claims { read, written, .. } = &mut *claims;
    let is_taken = written.overlaps(&input) || written.overlaps(&output) || read.overlaps(&output);
    (!is_taken).then(|| read.add(input).into_iter().chain(written.add(output)).collect())
}

impl Ranges {
    fn overlaps(&mut self, range: &Range<usize>) -> bool {
        while !range.is_empty() {
            let Some((other, claim)) = self.claims.iter(range.clone()).next() else { break };
            if claim.strong_count() > 0 {
                return true;
            }
            self.claims.remove(other);
        }
        false
    }

    fn add(&mut self, range: Range<usize>) -> Option<Claim> {
        if range.is_empty() {
            return None;
        }
        if self.claims.len() > self.sweep_at {
            let all = std::mem::take(&mut self.claims).into_iter(..);
            self.claims = IntervalMap::from_sorted(all.filter(|(_, it)| it.strong_count() > 0));
            self.sweep_at = 2 * self.claims.len() + 64;
        }
        // The calls that read one range share a claim.
        let claim = self.claims.get(range.clone()).and_then(Weak::upgrade).unwrap_or_default();
        self.claims.insert(range, Arc::downgrade(&claim));
        Some(claim)
    }
}
