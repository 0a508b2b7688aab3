//! Gives each of the jobs that one launch makes in turn a part of the store to itself.
//!
//! A process that knows its last job to be over goes on to the next part. Any other, which is new
//! or has had an error, goes to the latest that is listed. It may be there too early, so the first
//! to come to a part closes those before it, and whoever is still starting in one then looks again.

use graywire_os::Error;
use graywire_settings::{PART, without_word};

pub(crate) const IS_CLOSED: &str = "the other ranks have gone on to their next job";

/// The error of a start that is to go on to a later part.
pub fn closed() -> Error {
    Error::Settings(IS_CLOSED.into())
}

/// The launch that all the parts have in common.
pub fn whole(launch: &str) -> String {
    without_word(launch, PART)
}

pub fn number(launch: &str) -> u32 {
    let number = |word: &str| word.strip_prefix(PART)?.strip_prefix('=')?.parse().ok();
    launch.split('+').find_map(number).unwrap_or(0)
}

/// The `launch`, in the part of this number unless it is in a later one.
pub fn at_least(launch: &str, least: u32) -> String {
    if number(launch) < least { format!("{}+{PART}={least}", whole(launch)) } else { launch.into() }
}
