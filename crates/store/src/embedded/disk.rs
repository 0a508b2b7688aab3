//! The thread that writes the store's file, so that a slow or full disk does not look like a dead server.

use std::io;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use tokio::sync::watch;

use super::journal::Journal;
use crate::backend::StoreEntry;

/// How soon a write that failed is tried again.
const RETRY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Progress {
    /// How many of the entries handed over are in the file.
    pub written: usize,
    /// Why the others are not, if the disk has refused them.
    pub error: Option<String>,
}

/// Dropping it waits for the last write, since another server may be given the file as soon as this one is gone.
pub struct Disk {
    running: Option<(Sender<Vec<StoreEntry>>, JoinHandle<()>)>,
    pub progress: watch::Receiver<Progress>,
}

impl Disk {
    pub fn start(journal: Journal) -> io::Result<Self> {
        let ((batches, queued), (report, progress)) =
            (channel(), watch::channel(Progress::default()));
        let thread = thread::Builder::new().name("graywire-disk".into());
        let thread = thread.spawn(move || write(journal, &queued, &report))?;
        Ok(Self { running: Some((batches, thread)), progress })
    }

    pub fn write(&self, batch: Vec<StoreEntry>) {
        let _ = self.running.as_ref().map(|(batches, _)| batches.send(batch));
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        if let Some((batches, thread)) = self.running.take() {
            drop(batches);
            let _ = thread.join();
        }
    }
}

/// What arrives during one sync shares the next (group commit).
fn write(
    mut journal: Journal,
    queued: &Receiver<Vec<StoreEntry>>,
    report: &watch::Sender<Progress>,
) {
    let (mut batch, mut count) = (Vec::new(), 0);
    loop {
        batch.extend(queued.try_iter().flatten());
        count += batch.len();
        let pushed = batch.iter().try_for_each(|entry| journal.push(entry));
        let error = pushed.and_then(|()| journal.flush()).err().map(|it| it.to_string());
        let patience = if error.is_some() { RETRY } else { Duration::MAX };
        report.send_modify(|progress| {
            let written = if error.is_some() { progress.written } else { count };
            *progress = Progress { written, error };
        });
        batch = match queued.recv_timeout(patience) {
            Ok(batch) => batch,
            Err(RecvTimeoutError::Timeout) => Vec::new(),
            Err(RecvTimeoutError::Disconnected) => return,
        };
    }
}
