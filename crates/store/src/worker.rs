//! A thread that runs local tasks until its owner is dropped.

use std::io;
use std::thread::{self, JoinHandle};

use tokio::runtime::Builder;
use tokio::sync::oneshot;
use tokio::task::LocalSet;

/// Resolves when the [`Worker`] is dropped.
pub type Stop = oneshot::Receiver<()>;

pub struct Worker {
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
    process: u32,
}

impl Worker {
    /// Runs `main` on a new thread. The tasks that it spawns end when it does.
    pub fn start<F: Future<Output = ()>>(
        name: &str,
        main: impl FnOnce(Stop) -> F + Send + 'static,
    ) -> io::Result<Self> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let (stop, stopped) = oneshot::channel();
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            LocalSet::new().block_on(&runtime, async { main(stopped).await });
        })?;
        Ok(Self { running: Some((stop, thread)), process: std::process::id() })
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        let Some((stop, thread)) = self.running.take() else {
            return;
        };
        if self.process != std::process::id() {
            // This is a forked child, which has a copy of the handles but not the thread.
            return std::mem::forget((stop, thread));
        }
        drop(stop);
        if thread.thread().id() != thread::current().id() {
            let _ = thread.join();
        }
    }
}
