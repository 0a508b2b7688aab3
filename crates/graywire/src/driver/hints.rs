//! Looks, once a start has failed, for where the missing ranks may have gone.

use std::time::Duration;

use graywire_control::stores_here;
use graywire_join::bootstrap::Bootstrap;
use graywire_join::{Countdown, launches, parts};
use graywire_settings::{PROGRAM, has_word};
use graywire_store::{Access, Client};

use crate::Error;

/// The start's timeout is over, and this is within what it may take beyond that.
const A_GLANCE: Duration = Duration::from_millis(100);

/// Adds to the `error` why this process may be of another launch than was meant, such as the `other` at its store.
pub fn add(error: Error, store: &Client, bootstrap: &Bootstrap, other: Option<String>) -> Error {
    let Error::Start(mut what) = error else { return error };
    let (own, countdown) = (&bootstrap.launch, Countdown::start(A_GLANCE));
    if has_word(own, PROGRAM) {
        what += "; a wrapper started this process, so its ranks must all have the same command \
                 line, directory and variables, unless the wrapper uses `exec` or they are given \
                 one GRAYWIRE_LAUNCH";
    }
    if parts::number(own) > 0 {
        what += "; this is not the launch's first job, and the others may still be in an earlier one: \
                 if ranks may skip jobs, give each job a GRAYWIRE_ATTEMPT of its own";
    }
    // Releases that had no launches made their claims in the common directory.
    let is_there =
        |prefix| store.read_common(prefix, countdown.rest()).is_ok_and(|it| !it.is_empty());
    if store.silent_for().is_none_or(|it| it < A_GLANCE)
        && ["member/0/", "attempt/"].into_iter().any(is_there)
    {
        what += "; ranks of an older release have come to this store, and every rank must run the same build";
    }
    if let Some(other) = other.or_else(|| beside(bootstrap, countdown)) {
        what += &format!(
            "; this process is of the launch {own}, and a replacement for a rank of the store's \
             other launch needs GRAYWIRE_LAUNCH={other}"
        );
    }
    Error::Start(what)
}

/// Another launch with this key on this machine, where each has a store of its own.
fn beside(bootstrap: &Bootstrap, countdown: Countdown) -> Option<String> {
    let (key, own_store, own) =
        (bootstrap.key, bootstrap.store.clone(), parts::whole(&bootstrap.launch));
    let look = move || {
        let store = stores_here(key, || countdown.rest() / 2).find(|it| *it != own_store)?;
        let store =
            launches::connect(&store, Access { is_visitor: true, ..Access::new(key) }).ok()?;
        launches::listed(&store, countdown.rest()).ok()?.pop().filter(|it| parts::whole(it) != own)
    };
    countdown.within(look).ok()?
}
