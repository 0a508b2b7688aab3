use std::time::Duration;

use graywire_engine::Cause;

/// Why a call did not succeed. Whatever the error, the caller's buffers are as they were.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The step failed, and succeeded on no rank. Call [`recover`](crate::Communicator::recover).
    #[error("step {step} failed: {cause}")]
    Failed {
        /// The call's label.
        step: u64,
        /// How many of the communicator's collectives committed; all later ones did not.
        committed: u64,
        /// Why, and who.
        cause: Cause,
    },
    /// This rank could not learn the outcome in time. It must recover, and then take its state from
    /// a peer.
    #[error("step {step} fenced: this rank was cut off or paused, and the job may have gone on")]
    Fenced {
        /// The call's label.
        step: u64,
    },
    /// Another process holds this rank now. This one can do nothing more.
    #[error("another process has taken over this rank")]
    Superseded,
    /// A join or a receive found no partner in time.
    #[error("timed out after {0:?}")]
    TimedOut(Duration),
    /// The request made no sense, and was not started.
    #[error("invalid request: {0}")]
    Invalid(String),
    /// A setting is missing or malformed.
    #[error("bad settings: {0}")]
    Settings(String),
    /// The store, the network or the operating system did not let this rank start.
    #[error("could not start: {0}")]
    Start(String),
    /// The communicator was closed, or its engine broke down. The outcome of a call that was under
    /// way is unknown.
    #[error("the communicator has stopped: {0}")]
    Stopped(String),
}

impl From<graywire_engine::Error> for Error {
    fn from(error: graywire_engine::Error) -> Self {
        use graywire_engine::Error as Engine;
        match error {
            Engine::Failed { step, committed, cause } => Self::Failed { step, committed, cause },
            Engine::Fenced { step } => Self::Fenced { step },
            Engine::Superseded => Self::Superseded,
            Engine::TimedOut(after) => Self::TimedOut(after),
            Engine::Invalid(why) => Self::Invalid(why),
        }
    }
}

/// Says what start-up was doing when something refused.
pub(crate) trait During<T> {
    fn during(self, doing: &str) -> Result<T, Error>;
}

impl<T, E: std::fmt::Display> During<T> for Result<T, E> {
    fn during(self, doing: &str) -> Result<T, Error> {
        self.map_err(|error| Error::Start(format!("{doing}: {error}")))
    }
}
