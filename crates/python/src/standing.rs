//! What a communicator's caller has been told of its failures.
//!
//! A signal handler may raise between any two Python instructions. So this is kept here, where it changes in one
//! step with the call that it is about.

use std::sync::{Mutex, MutexGuard, PoisonError};

use graywire::Error;

/// It is locked only with the interpreter's lock held, so a forked child never finds it locked.
#[derive(Default)]
pub struct Standing(Mutex<State>);

#[derive(Default)]
struct State {
    failure: Option<Error>,
    /// Whether there has been a recovery since that failure.
    has_recovered: bool,
    recoveries: u64,
}

impl Standing {
    pub fn failure(&self) -> Option<Error> {
        self.state().failure.clone()
    }

    pub fn recoveries(&self) -> u64 {
        self.state().recoveries
    }

    pub fn note_error(&self, error: &Error) {
        let mut state = self.state();
        if matches!(error, Error::Failed { .. } | Error::Fenced { .. }) {
            state.has_recovered = false;
            // A rank that was fenced stays so, even if it later learns that some other call failed.
            if !matches!(state.failure, Some(Error::Fenced { .. })) {
                state.failure = Some(error.clone());
            }
        }
    }

    /// With the step of the first call that the caller has yet to acknowledge, if it has to.
    pub fn note_recovery(&self, fenced: Option<u64>) {
        let mut state = self.state();
        state.failure = fenced.map(|step| Error::Fenced { step });
        state.has_recovered = true;
        state.recoveries += 1;
    }

    pub fn note_acknowledgement(&self) {
        let mut state = self.state();
        if state.has_recovered {
            state.failure = None;
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
