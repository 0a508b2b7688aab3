//! Jobs that share a key and a store, since a launcher has restarted all ranks and may have numbered them afresh.
//!
//! Each [attempt](crate::Settings::attempt) has its own part of the store. Every rank lists it in the directory that is
//! common to them all, so that an operator or a replacement finds the latest. That is a claim like the rank's others,
//! so whoever is left gives it back to a store that has lost it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use graywire_store::{Access, Client, Error};
use parking_lot::Mutex;

use super::Countdown;
use super::host::digest;

/// The names go on with a number that only rises, so that the latest comes last.
const LIST: &str = "attempt/";
/// Stands for the latest attempt that is listed, or for none if none is.
pub const LATEST: &str = "latest";
/// Stands for the same until its ranks have joined, and then for a new one. No attempt joins without all of its ranks, so
/// those of one start agree on it.
pub const NEXT: &str = "next";
/// The name and the text of the log's entry that says that they have.
pub const JOINED: &str = "graywire joined";

/// For each key, what [`NEXT`] has stood for in this process. If that starts again, its launcher has not.
pub static SETTLED: Mutex<BTreeMap<[u8; 16], Option<String>>> = Mutex::new(BTreeMap::new());

/// Lists the attempt, and says whether it is the latest. One that is listed already keeps its place, since this
/// process may be a straggler.
pub fn list(client: &Client, attempt: &str, countdown: Countdown) -> Result<bool, Error> {
    loop {
        let entries = client.read_common(LIST, countdown.rest())?;
        let place = entries.iter().rposition(|(_, it)| it == attempt.as_bytes());
        let name = place.map_or_else(|| next_name(&entries), |it| entries[it].0.clone());
        // The one before is kept too, so that its stragglers find it in a store that has been refilled. The later
        // claim is given back first, so nobody takes that one for the latest meanwhile.
        let earlier = &entries[..place.unwrap_or(entries.len())];
        if let Some((name, before)) = earlier.iter().rfind(|(_, it)| it != attempt.as_bytes()) {
            client.claim_common(name, before, countdown.rest())?;
        }
        if client.claim_common(&name, attempt.as_bytes(), countdown.rest())? == attempt.as_bytes() {
            return Ok(place.is_none_or(|it| it + 1 == entries.len()));
        }
    }
}

/// Makes the attempt the latest, for one whose ranks have all joined and so are no stragglers.
pub fn promote(client: &Client, attempt: &str, countdown: Countdown) -> Result<(), Error> {
    loop {
        let entries = client.read_common(LIST, countdown.rest())?;
        let own = entries.last().filter(|(_, it)| it == attempt.as_bytes());
        let name = own.map_or_else(|| next_name(&entries), |(name, _)| name.clone());
        if client.claim_common(&name, attempt.as_bytes(), countdown.rest())? == attempt.as_bytes() {
            return Ok(());
        }
    }
}

/// The time keeps it after any entry that the store has lost, and that a rank which lingers may yet give back.
fn next_name(entries: &[(String, Vec<u8>)]) -> String {
    let last = entries.last().and_then(|(name, _)| name[LIST.len()..].parse::<u64>().ok());
    let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    format!("{LIST}{:020}", last.map_or(0, |it| it.saturating_add(1)).max(now))
}

/// The attempts' names, of which the latest is last.
pub fn listed(client: &Client, patience: Duration) -> Result<Vec<String>, Error> {
    let entries = client.read_common(LIST, patience)?;
    Ok(entries.into_iter().filter_map(|(_, name)| String::from_utf8(name).ok()).collect())
}

/// What [`LATEST`] stands for. If that is none, the store may have yet to be refilled, and the client lapses when it is.
pub fn latest(client: &Client, patience: Duration) -> Result<Option<String>, Error> {
    let latest = listed(client, patience)?.pop();
    if latest.is_none() {
        client.rely_on_no_common(LIST);
    }
    Ok(latest)
}

/// The attempt that is to follow the client's `own`, if that has joined.
pub fn next(
    client: &Client,
    own: Option<&str>,
    patience: Duration,
) -> Result<Option<String>, Error> {
    let name = format!("after {:016x}", digest(own.unwrap_or_default().as_bytes()));
    Ok(client.logged(JOINED, patience)?.pop().map(|_| name))
}

pub fn connect(store: &str, access: Access) -> Result<Client, Error> {
    Client::connect_from(store, access, Arc::new(|_| Vec::new()), Box::new(drop))
}
