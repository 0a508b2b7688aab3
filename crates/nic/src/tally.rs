//! What a rank's other threads have seen of a link, on its way to the thread that monitors the link.

use std::sync::{Arc, Mutex};

use graywire_transport::Endpoint;

/// What has been seen since the monitor last looked.
#[derive(Default)]
pub(crate) struct Seen {
    /// Of payload, sent and received.
    pub bytes: [u64; 2],
    pub counts: graywire_transport::Tally,
}

/// Nobody waits for its lock, so a thread that is stuck holds up no other.
#[derive(Default)]
pub(crate) struct Tally {
    seen: Arc<Mutex<Seen>>,
    /// The bytes that this endpoint has told of, if it is another thread's.
    told: Option<[u64; 2]>,
}

impl Tally {
    /// One for another thread's endpoint on the same NIC.
    pub fn sibling(&self) -> Self {
        Self { seen: Arc::clone(&self.seen), told: Some([0; 2]) }
    }

    /// Passes on what `transport` has seen, if that is another thread's.
    pub fn tell(&mut self, transport: &mut Endpoint) {
        let Some(told) = &mut self.told else { return };
        let Ok(mut seen) = self.seen.try_lock() else { return };
        let counters = transport.counters();
        for (way, total) in [counters.bytes_sent, counters.bytes_received].into_iter().enumerate() {
            seen.bytes[way] += total - std::mem::replace(&mut told[way], total);
        }
        while transport.tally().has_losses()
            && let Some(counts) = transport.tally().poll()
        {
            seen.counts.add(counts);
        }
    }

    /// Takes what the others have told.
    pub fn take(&self) -> Option<Seen> {
        let has_others = Arc::strong_count(&self.seen) > 1;
        has_others.then(|| self.seen.try_lock().ok().map(|mut it| std::mem::take(&mut *it)))?
    }
}
