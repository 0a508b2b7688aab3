//! A second thread that makes the system calls for large batches.
//!
//! To send is the dearest thing that a rank does: the kernel copies each byte and runs its whole
//! stack. While the application is blocked in a call and the machine has a core to spare, that can
//! go on beside the engine's own work. Frames must stay in order, so once one batch is with the
//! pump, all go to it until it has caught up.

use std::io;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use super::batch::Batch;
use super::socket::Socket;

/// How long the thread polls for the next batch before it sleeps.
const SPIN: Duration = Duration::from_micros(500);
const SEND_RETRY: Duration = Duration::from_micros(50);

pub struct Pump {
    full: mpsc::Sender<Batch>,
    emptied: mpsc::Receiver<Batch>,
    spare: Vec<Batch>,
    batches: usize,
}

impl Pump {
    pub fn start(socket: Arc<Socket>, spare: Vec<Batch>) -> io::Result<Self> {
        let ((full, queued), (done, emptied)) = (mpsc::channel(), mpsc::channel());
        std::thread::Builder::new()
            .name("graywire-pump".into())
            .spawn(move || {
                while let Some(mut batch) = next(&queued) {
                    while !batch.send(&socket) {
                        std::thread::sleep(SEND_RETRY);
                    }
                    let _ = done.send(batch);
                }
            })?;
        Ok(Self {
            full,
            emptied,
            batches: spare.len(),
            spare,
        })
    }

    /// Whether it has sent all that it was given.
    pub fn is_idle(&mut self) -> bool {
        self.spare.extend(self.emptied.try_iter());
        self.spare.len() == self.batches
    }

    /// Takes `batch` and leaves an empty one in its place, if there is one.
    pub fn exchange(&mut self, batch: &mut Batch) {
        if let Some(empty) = self.spare.pop() {
            let _ = self.full.send(std::mem::replace(batch, empty));
        }
    }
}

fn next(queued: &mpsc::Receiver<Batch>) -> Option<Batch> {
    let start = Instant::now();
    while start.elapsed() < SPIN {
        match queued.try_recv() {
            Ok(batch) => return Some(batch),
            Err(_) => std::thread::yield_now(),
        }
    }
    queued.recv().ok()
}
