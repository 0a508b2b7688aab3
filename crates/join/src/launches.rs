//! The list of the [launches](graywire_settings::Settings::launch) that have used a key and a store.
//!
//! Each launch has its own part of the store, and no rank finds its job by this list. It is for an
//! operator, who wants the latest, and for errors. Every rank claims its launch's entry, so whoever
//! is left gives that back to a store that has lost it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use graywire_os::host::digest;
use graywire_settings::{ATTEMPT, MEETING, Origin, PROGRAM, has_word, without_word};
use graywire_store::{Access, Client, Error};

use crate::{Countdown, parts};

/// The names go on with a number that only rises, and then with the launch.
const LIST: &str = "launch/";

/// The names go on with a launch, a script, and a number from 0.
const PROGRAMS: &str = "program/";

/// The `launch` of the first rank to have come with the same program. A wrapped process has its
/// program in its launch, and the launcher's own task has not, but they may be of one job.
pub fn agree(
    client: &Client,
    launch: &str,
    origin: Option<&Origin>,
    countdown: Countdown,
) -> Result<String, Error> {
    let Some(origin) = origin.filter(|_| !has_word(launch, MEETING) && !has_word(launch, ATTEMPT))
    else {
        return Ok(launch.into());
    };
    let (part, launch) = (parts::number(launch), parts::whole(launch));
    let bare = without_word(&launch, PROGRAM);
    let prefix = format!("{PROGRAMS}{bare}/{:x}", digest(origin.script.as_bytes()));
    let first_among = |prefix: &str, mut own: String, must_be_new: bool| {
        let mut number = 0;
        loop {
            let offer = postcard::to_allocvec(&(origin, &own)).unwrap_or_default();
            let entry = format!("{prefix}/{number}");
            let first = client.claim_common(&entry, &offer, countdown.rest())?;
            number += 1;
            match postcard::from_bytes::<(Origin, String)>(&first) {
                Ok((theirs, name)) if is_of(client, &entry, origin, &theirs, countdown)? => {
                    return Ok::<_, Error>(name);
                }
                // It is the same command, in another trial.
                Ok((_, name)) if must_be_new && name == own => {
                    own = format!("{bare}+{PROGRAM}={:016x}.{number}", origin.program());
                }
                _ => {}
            }
        }
    };
    let mut name = first_among(&prefix, launch, true)?;
    if origin.is_wrapped {
        // A process that its wrapper has started again is out of step with all but its predecessor.
        name = first_among(&format!("{prefix}/of/{:x}", origin.seated_program()), name, false)?;
    }
    Ok(parts::at_least(&name, part))
}

/// Whether a process of this `origin` is of the program whose `first` process has made the `entry`.
///
/// If that was its own predecessor, a variable that has changed since may be this rank's alone, as a
/// log's name is. Only a second rank can show that.
fn is_of(
    client: &Client,
    entry: &str,
    origin: &Origin,
    first: &Origin,
    countdown: Countdown,
) -> Result<bool, Error> {
    let (second, agrees) = (format!("{entry}/second"), origin.agrees_with(first));
    if origin.rank() == first.rank() && !agrees {
        let read = |(_, it): (_, Vec<u8>)| postcard::from_bytes::<Origin>(&it).ok();
        let second = client.read_common(&second, countdown.rest())?.pop().and_then(read);
        return Ok(
            origin.program() == first.program() && second.is_some_and(|it| origin.agrees_with(&it))
        );
    }
    if origin.rank() != first.rank() && agrees && origin.task != std::process::id() {
        let own = postcard::to_allocvec(origin).unwrap_or_default();
        client.claim_common(&second, &own, countdown.rest())?;
    }
    Ok(agrees)
}

/// Lists the `launch`, and returns the latest other one. A straggler does not move its launch up.
pub fn list(client: &Client, launch: &str, countdown: Countdown) -> Result<Option<String>, Error> {
    let entries = entries(client, countdown.rest())?;
    let own = entries.iter().find(|it| it.1 == launch).map(|it| it.0);
    // The time keeps it after any entry that the store has lost, and may yet be given back.
    let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    let next = entries.last().map_or(0, |it| it.0.saturating_add(1)).max(now);
    let name = format!("{LIST}{:020}/{launch}", own.unwrap_or(next));
    client.claim_common(&name, &[], countdown.rest())?;
    Ok(entries.into_iter().map(|it| it.1).rfind(|it| parts::whole(it) != parts::whole(launch)))
}

/// The launches' names, of which the latest is last.
pub fn listed(client: &Client, patience: Duration) -> Result<Vec<String>, Error> {
    let mut entries = entries(client, patience)?;
    // A newcomer may have listed its launch's first part after a later one.
    let places = BTreeMap::from_iter(entries.iter().map(|it| (parts::whole(&it.1), it.0)));
    entries.sort_by_cached_key(|it| (places[&parts::whole(&it.1)], parts::number(&it.1)));
    Ok(entries.into_iter().map(|it| it.1).collect())
}

fn entries(client: &Client, patience: Duration) -> Result<Vec<(u64, String)>, Error> {
    let parse = |(name, _): (String, _)| {
        let (number, launch) = name.strip_prefix(LIST)?.split_once('/')?;
        Some((number.parse().ok()?, launch.into()))
    };
    Ok(client.read_common(LIST, patience)?.into_iter().filter_map(parse).collect())
}

pub fn connect(store: &str, access: Access) -> Result<Client, Error> {
    Client::connect_from(store, access, Arc::new(|_| Vec::new()), Box::new(drop))
}
