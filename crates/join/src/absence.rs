//! Names the ranks that a job waited for in vain. A wait that times out says nothing against the store.

use std::collections::BTreeSet;
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::Duration;

use graywire_os::tuning::{PATIENCE, POLL_INTERVAL};
use graywire_store::{Client, Error};
use graywire_wire::Rank;

use crate::Countdown;

const MOST_NAMES: usize = 16;

/// The ranks that were missing when the store was asked.
pub struct Absence {
    pub count: usize,
    pub text: String,
}

/// Runs `wait`, and beside it asks who has not claimed a rank, ever more often in the last seconds of the `countdown`.
/// To ask afterwards would outlast that. Each answer goes to `tell`, and the last is returned.
pub fn during<T>(
    store: &Client,
    size: u32,
    countdown: Countdown,
    is_asker: impl Fn() -> bool + Send,
    tell: impl Fn(&Absence) + Send,
    wait: impl FnOnce() -> T,
) -> (T, Option<Absence>) {
    let (waiting, ended) = channel::<()>();
    let ask = move || {
        let (mut lead, mut last) = ((countdown.rest() / 2).min(2 * PATIENCE), None);
        while lead > POLL_INTERVAL
            && ended.recv_timeout(countdown.rest().saturating_sub(lead))
                == Err(RecvTimeoutError::Timeout)
        {
            if is_asker()
                && let Ok(absence) =
                    look(store, "member/0/", size, countdown.whole, countdown.rest())
            {
                last = absence.inspect(&tell);
            }
            lead = lead.min(countdown.rest()) / 4;
        }
        last
    };
    std::thread::scope(|scope| {
        let asking = std::thread::Builder::new().spawn_scoped(scope, ask);
        let result = wait();
        drop(waiting);
        (result, asking.ok().and_then(|it| it.join().ok()?))
    })
}

/// Says which of `size` ranks have no entry under `prefix`. `None` if all have one, or the store does not answer.
pub fn describe(store: &Client, prefix: &str, size: u32, waited: Duration) -> Option<String> {
    Some(look(store, prefix, size, waited, PATIENCE).ok()??.text)
}

fn look(
    store: &Client,
    prefix: &str,
    size: u32,
    waited: Duration,
    patience: Duration,
) -> Result<Option<Absence>, Error> {
    let entries = store.wait_all(prefix, 1, patience)?;
    let rank_of = |(name, _): &(String, _)| name.strip_prefix(prefix)?.parse().ok();
    let present: BTreeSet<Rank> = entries.iter().filter_map(rank_of).collect();
    let absent = Vec::from_iter((0..size).filter(|rank| !present.contains(rank)));
    let names = Vec::from_iter(absent.iter().take(MOST_NAMES).map(Rank::to_string)).join(", ");
    let who = match absent.len() {
        0 => return Ok(None),
        1 => format!("rank {names} of {size}"),
        2..=MOST_NAMES => format!("ranks {names} of {size}"),
        count => format!("{count} of {size} ranks ({names} and more)"),
    };
    let text = format!(
        "{who} did not arrive in {waited:?}: not started, given another key or launch, or unable to reach the store"
    );
    Ok(Some(Absence { count: absent.len(), text }))
}
