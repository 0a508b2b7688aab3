//! Jobs that share a key and a store, since a launcher has restarted all ranks and may have numbered them afresh.
//!
//! Each [attempt](crate::Settings::attempt) has its own part of the store. Its first, middle and last ranks list it in the part
//! that the key alone leads to, so that an operator or a replacement finds the latest.

use std::sync::Arc;
use std::time::Duration;

use graywire_store::{Access, Client, Error};

use super::Countdown;

/// The names go on with a count, so that the latest comes last.
const LIST: &str = "attempt/";
/// Stands for the latest attempt that is listed, or for none if none is.
pub const LATEST: &str = "latest";

/// Lists the attempt, if there is one. The client gives that back to a store that loses it, until it is dropped.
pub fn list(store: &str, access: &Access, countdown: Countdown) -> Result<Option<Client>, Error> {
    let Some(attempt) = access.attempt.as_deref().map(str::as_bytes) else { return Ok(None) };
    let client = connect(store, Access { attempt: None, ..access.clone() })?;
    client.keep(&[], Box::new(drop))?;
    loop {
        let last = client.wait_all(LIST, 0, countdown.rest())?.pop();
        let number = last.map_or(0, |(name, it)| {
            name[LIST.len()..].parse::<u32>().map_or(0, u64::from) + u64::from(it != attempt)
        });
        let name = format!("{LIST}{number:010}");
        if client.claim(&name, attempt, countdown.rest())? == attempt {
            return Ok(Some(client));
        }
    }
}

/// A client of the latest attempt that is listed, or else of the job that has no attempts.
pub fn latest(store: &str, access: Access, patience: Duration) -> Result<Client, Error> {
    let client = connect(store, access.clone())?;
    match last_listed(&client, patience)? {
        None => Ok(client),
        attempt => connect(store, Access { attempt, ..access }),
    }
}

/// The latest attempt's name.
pub fn last_listed(client: &Client, patience: Duration) -> Result<Option<String>, Error> {
    let last = client.wait_all(LIST, 0, patience)?.pop();
    Ok(last.and_then(|(_, name)| String::from_utf8(name).ok()))
}

pub fn connect(store: &str, access: Access) -> Result<Client, Error> {
    Client::connect_from(store, access, Arc::new(|_| Vec::new()), Box::new(drop))
}
