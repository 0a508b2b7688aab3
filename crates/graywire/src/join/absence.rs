//! Names the ranks that a job waited for in vain. A wait that times out says nothing against the store.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::tuning::PATIENCE;
use graywire_store::Client;
use graywire_wire::Rank;

const MOST_NAMES: usize = 16;

/// Says which of `size` ranks have no entry under `prefix`. `None` if all have one, or the store does not answer.
pub fn describe(store: &Client, prefix: &str, size: u32, waited: Duration) -> Option<String> {
    let entries = store.wait_all(prefix, 1, PATIENCE).ok()?;
    let rank_of = |(name, _): &(String, _)| name.strip_prefix(prefix)?.parse().ok();
    let present: BTreeSet<Rank> = entries.iter().filter_map(rank_of).collect();
    let absent = Vec::from_iter((0..size).filter(|rank| !present.contains(rank)));
    let names = Vec::from_iter(absent.iter().take(MOST_NAMES).map(Rank::to_string)).join(", ");
    let who = match absent.len() {
        0 => return None,
        1 => format!("rank {names} of {size}"),
        2..=MOST_NAMES => format!("ranks {names} of {size}"),
        count => format!("{count} of {size} ranks ({names} and more)"),
    };
    Some(format!(
        "{who} did not arrive in {waited:?}: not started, given another key, or unable to reach the store"
    ))
}
