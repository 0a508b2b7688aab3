//! Flushes a job that is not closed: when its last communicator is dropped, or when the process
//! exits well without that, as by `process::exit(0)`.

use std::ffi::{c_int, c_void};
use std::sync::{Arc, Once, Weak};
use std::time::Duration;

use graywire_os::tuning::SHORT_PATIENCE;
use graywire_wire::Time;
use parking_lot::Mutex;

use crate::driver::Driver;
use crate::driver::record::Record;
use crate::{Communicator, now};

/// Closes the driver when no communicator is left. Handles keep the driver alive, but not open.
pub(super) struct DriverGuard(pub Arc<Driver>, pub Arc<Record>);

impl DriverGuard {
    /// There is no caller left to tell of a loss.
    fn flush(&self) {
        let latest = now() + self.0.identity().settings.deadline;
        if let Some(Err(error)) = self.0.flush(latest, Time::NEVER) {
            tracing::error!(%error, "the last communicator was dropped");
        }
    }
}

impl Drop for DriverGuard {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.flush();
        }
        self.1.close();
        self.0.close();
    }
}

impl Communicator {
    /// For bindings: ends the open sends of a program that has failed, so that no flush waits for
    /// them. No communicator fails, since its members may be taking what the program has sent.
    #[doc(hidden)]
    pub fn abandon_sends(&self) {
        // A stopped engine has no open sends.
        let _ = self.driver().command(|engine, now| engine.abandon_sends(now));
    }

    /// For bindings: an [`abort`](Self::abort) that the others take for a crash.
    #[doc(hidden)]
    pub fn close_in_failure(&self) {
        self.record().close();
        self.driver().close_in_failure();
    }
}

static OPEN: Mutex<Vec<Weak<DriverGuard>>> = Mutex::new(Vec::new());

#[allow(unsafe_code)]
pub(super) fn flush_at_exit(job: &Arc<DriverGuard>) {
    // SAFETY: this is glibc's signature. It only stores the two values.
    unsafe extern "C" {
        safe fn on_exit(handler: extern "C" fn(c_int, *mut c_void), value: *mut c_void) -> c_int;
    }
    static HANDLER: Once = Once::new();
    HANDLER.call_once(|| _ = on_exit(flush_all, std::ptr::null_mut()));
    let mut open = OPEN.lock();
    open.retain(|it| it.strong_count() > 0);
    open.push(Arc::downgrade(job));
}

/// A process that has failed must not keep its launcher waiting.
extern "C" fn flush_all(status: c_int, _: *mut c_void) {
    // A forked child may find the lock held.
    let Some(open) = OPEN.try_lock_for(SHORT_PATIENCE).filter(|_| status == 0) else { return };
    for job in open.iter().filter_map(Weak::upgrade).filter(|it| it.1.is_open()) {
        let (driver, deadline) = (job.0.clone(), job.0.identity().settings.deadline);
        // An exit is also the way out of an engine that is stuck.
        if ends_within(SHORT_PATIENCE, move || _ = driver.command(|_, _| ())) {
            ends_within(deadline.saturating_add(SHORT_PATIENCE), move || job.flush());
        }
    }
}

/// The `work` has a thread of its own, which may be left behind. The exiting thread's variables
/// have been destroyed, so that only sleeps.
fn ends_within(time: Duration, work: impl FnOnce() + Send + 'static) -> bool {
    let Ok(thread) = std::thread::Builder::new().spawn(work) else { return false };
    let until = now() + time;
    while !thread.is_finished() && now() < until {
        std::thread::sleep(Duration::from_millis(1));
    }
    thread.is_finished()
}
