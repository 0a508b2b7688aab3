//! What can go wrong.

/// The most that an entry's name and value may take together: what etcd accepts by default, less
/// room for the request around them.
pub const MAX_ENTRY_BYTES: usize = 1400 << 10;

/// Why the store could not answer.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The address is of no known form.
    #[error("bad store address {0:?}: expected HOST:PORT or etcd://HOST:PORT[,HOST:PORT]...")]
    Address(String),
    /// No answer came in time.
    #[error("the store did not answer in time: {0}")]
    Unreachable(String),
    /// It answers, but has said why it cannot take a write.
    #[error("the store takes no writes: {0}")]
    Impaired(String),
    /// The entry exceeds [`MAX_ENTRY_BYTES`].
    #[error("the store entry {0:?} is too large")]
    TooLarge(String),
    /// Someone without the job's key has overwritten the entry.
    #[error("the store entry {0:?} has been tampered with")]
    Tampered(String),
    /// The store lost what this client had claimed or read, before the client began to keep it.
    #[error("the store has lost part of its history")]
    Lapsed,
    /// The store's file is another job's, or is damaged other than by a crash.
    #[error("the store's file {0}")]
    BadFile(&'static str),
    /// The operating system refused.
    #[error(transparent)]
    Io(#[from] std::io::Error),
}
