//! What a rank's other threads have seen of a link, on its way to the thread that monitors the link.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use graywire_probe::ROUND;
use graywire_transport::Endpoint;
use graywire_wire::Time;

/// What has been seen since the monitor last looked.
pub(crate) type Seen = graywire_transport::Tally;

/// Nobody waits for its lock, so a thread that is stuck holds up no other.
#[derive(Default)]
pub(crate) struct Tally {
    seen: Arc<(AtomicBool, Mutex<Seen>)>,
    /// When this endpoint last told, if it is another thread's.
    told_at: Option<Time>,
}

impl Tally {
    /// One for another thread's endpoint on the same NIC.
    pub fn sibling(&self) -> Self {
        Self { seen: Arc::clone(&self.seen), told_at: Some(Time::ZERO) }
    }

    /// Passes on what `transport` has seen, if that is another thread's: a loss at once, and
    /// otherwise once a round.
    pub fn tell(&mut self, now: Time, transport: &mut Endpoint) {
        let is_due = |at: &&mut Time| now >= **at + ROUND || transport.tally().has_losses();
        let Some(told_at) = self.told_at.as_mut().filter(is_due) else { return };
        let Ok(mut seen) = self.seen.1.try_lock() else { return };
        *told_at = now;
        while let Some(counts) = transport.tally().poll() {
            seen.add(counts);
            self.seen.0.store(true, Relaxed);
        }
    }

    /// Takes what the others have told.
    pub fn take(&self) -> Option<Seen> {
        let mut seen = self.seen.0.load(Relaxed).then(|| self.seen.1.try_lock().ok())??;
        self.seen.0.store(false, Relaxed);
        Some(std::mem::take(&mut *seen))
    }
}
