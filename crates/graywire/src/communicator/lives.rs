//! Remembers, for each job that this process has joined, whether its caller was left with an error.
//!
//! A job whose ranks have all joined anew is taken to be at its first call. But a caller that answers
//! an error by joining again may mean to retry, beside a restarted script that begins at its first step.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, PoisonError};

use graywire_wire::Rank;

use crate::Settings;

/// For each launch and rank, its latest driver's [`has_failed`](crate::driver::Driver::has_failed).
type Lives = BTreeMap<(Option<String>, Rank), Arc<AtomicBool>>;

static LIVES: Mutex<Lives> = Mutex::new(BTreeMap::new());

/// Notes a new driver, which takes over the last one's flag, and returns that.
pub(super) fn follows_an_error(settings: &Settings, has_failed: &Arc<AtomicBool>) -> bool {
    let mut lives = LIVES.lock().unwrap_or_else(PoisonError::into_inner);
    lives.retain(|_, it| Arc::strong_count(it) > 1 || it.load(SeqCst));
    let last = lives.insert((settings.launch.clone(), settings.rank), Arc::clone(has_failed));
    let follows_an_error = last.is_some_and(|it| it.load(SeqCst));
    has_failed.store(follows_an_error, SeqCst);
    follows_an_error
}
