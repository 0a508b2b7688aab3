//! What a communicator's caller has been told of its failures.
//!
//! A signal handler may raise between any two Python instructions. So this is kept here, where it changes in one
//! step with the call that it is about.

use std::sync::{Mutex, MutexGuard, PoisonError};

use graywire::{Communicator, Error};
use pyo3::prelude::*;

use crate::error::raise;

/// It is locked only with the interpreter's lock held, so a forked child never finds it locked.
#[derive(Default)]
pub struct Standing(Mutex<State>);

#[derive(Default)]
struct State {
    failure: Option<Error>,
    /// Whether there has been a recovery since that failure.
    has_recovered: bool,
    recoveries: u64,
    /// Whether a send or a receive has failed since the last recovery.
    has_transfer_failed: bool,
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

    pub fn note_failed_transfer(&self) {
        self.state().has_transfer_failed = true;
    }

    /// Does without a recovery if the failed calls were only those that the rank was behind by, and says whether they were.
    pub fn resume(&self, py: Python<'_>, communicator: &Communicator) -> PyResult<bool> {
        // A transfer's failure may be later than the join, and its retry must wait for the next.
        let may_resume = !self.state().has_transfer_failed;
        let has_resumed = may_resume && py.detach(|| communicator.resume()).map_err(raise)?;
        if has_resumed {
            self.note_recovery(py, communicator)?;
        }
        Ok(has_resumed)
    }

    /// The rank stays fenced if its caller has calls to acknowledge, or has to resync.
    pub fn note_recovery(&self, py: Python<'_>, communicator: &Communicator) -> PyResult<()> {
        let first_step = || match communicator.fenced_calls()? {
            Some(calls) => {
                calls.first().map_or_else(|| communicator.calls(), |it| Ok(it.step)).map(Some)
            }
            None => Ok(None),
        };
        let fenced = py.detach(first_step).map_err(raise)?;
        let mut state = self.state();
        state.failure = fenced.map(|step| Error::Fenced { step });
        (state.has_recovered, state.has_transfer_failed) = (true, false);
        state.recoveries += 1;
        Ok(())
    }

    pub fn note_acknowledgement(&self) {
        let mut state = self.state();
        if state.has_recovered {
            state.failure = None;
        }
    }

    /// Undoes that. The recovery still counts.
    pub fn note_unacknowledged(&self, step: u64) {
        self.state().failure.get_or_insert(Error::Fenced { step });
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
