//! Gives a forked child what it would have of ordinary memory: each bucket as it was at the fork.
//!
//! Every bucket is detached first, so that the kernel copies a page for whichever process writes it.
//! That copies nothing at the fork, and loses no write of another thread.

use std::cell::Cell;
use std::sync::{Arc, Mutex, MutexGuard, Once, PoisonError, Weak};

use super::pages::Pages;

type Live = MutexGuard<'static, Vec<Weak<Pages>>>;

/// The engine's thread never takes it, since a fork may have to wait for that thread.
static LIVE: Mutex<Vec<Weak<Pages>>> = Mutex::new(Vec::new());

thread_local! {
    static FORK: Cell<Option<Live>> = const { Cell::new(None) };
}

/// No fork is under way while the result lives.
pub fn exclude() -> Live {
    LIVE.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Covers this bucket for as long as it lasts.
pub fn cover(pages: &Arc<Pages>) {
    static HANDLERS: Once = Once::new();
    // SAFETY: the child's handler only frees memory, and releases a lock that its thread holds.
    HANDLERS.call_once(|| unsafe { graywire_os::fork::run_first(prepare, in_parent, in_child) });
    let mut live = exclude();
    live.retain(|it| it.strong_count() > 0);
    live.push(Arc::downgrade(pages));
}

extern "C" fn prepare() {
    let live = exclude();
    for pages in live.iter().filter_map(Weak::upgrade) {
        let mut backing = pages.backing.lock();
        // If the kernel will not commit to the copies, the child lacks this bucket.
        if backing.detach(&pages.place).is_ok() {
            backing.block.mark_inherited();
        }
    }
    FORK.set(Some(live));
}

extern "C" fn in_parent() {
    FORK.take();
}

/// There the buckets are ordinary memory, which its own children inherit.
extern "C" fn in_child() {
    FORK.take().iter_mut().for_each(|live| live.clear());
}
