//! Closes a launch's earlier [parts](crate::parts), so that nobody waits there for ranks that have gone on.

use graywire_os::Error;
use graywire_os::error::During;
use graywire_os::tuning::POLL_INTERVAL;
use graywire_store::{Access, Client};
use graywire_wire::Rank;

use crate::parts::{IS_CLOSED, number, whole};
use crate::roster::ROSTER;
use crate::{Countdown, Turn, encode, launches, roll_call};

/// What the log's entry begins with that closes a part. The turn of the next job follows.
const CLOSED: &[u8] = b"graywire closed";
/// The names go on with a closed part's launch.
const CLOSERS: &str = "closer/";
/// The same for a part whose job goes on beside a later one.
const KEPT: &str = "kept/";
const DOING: &str = "leaving the launch's last job";

/// The launches of all the parts that are listed. Of two processes that have each listed its own
/// before they call this, one at least sees the other's.
pub fn listed(store: &Client, launch: &str, countdown: Countdown) -> Result<Vec<String>, Error> {
    let mut all = launches::listed(store, countdown.rest()).during("claiming a rank")?;
    all.retain(|it| whole(it) == whole(launch));
    Ok(all)
}

/// Whether the job of this part goes on, though there is a later one.
pub fn is_kept(store: &Client, launch: &str, countdown: Countdown) -> Result<bool, Error> {
    let has = |prefix: &str| {
        let name = format!("{prefix}{launch}");
        store
            .read_common(&name, countdown.rest())
            .during(DOING)
            .map(|all| all.iter().any(|it| it.0 == name))
    };
    Ok(has(KEPT)? && !has(CLOSERS)?)
}

/// Closes those of the `earlier` parts that no other rank has undertaken to.
pub fn close(
    store: &Client,
    (address, access): (&str, Access),
    earlier: &[String],
    (rank, turn): (Rank, Turn),
    countdown: Countdown,
) -> Result<(), Error> {
    let Some(first) = earlier.first() else { return Ok(()) };
    let prefix = format!("{CLOSERS}{}", whole(first));
    let (closers, own) = (store.read_common(&prefix, countdown.rest()), rank.to_le_bytes());
    let closers = closers.during(DOING)?;
    for launch in earlier {
        if turn.open_part == Some(number(launch)) {
            store.claim_common(&format!("{KEPT}{launch}"), &[], countdown.rest()).during(DOING)?;
            continue;
        }
        let name = format!("{CLOSERS}{launch}");
        if closers.iter().any(|it| it.0 == name)
            || store.claim_common(&name, &own, countdown.rest()).during(DOING)? != own
        {
            continue;
        }
        let access = Access { attempt: Some(launch.clone()), ..access.clone() };
        let part = launches::connect(address, access).during(DOING)?;
        // A start waits for the list of ranks, then for their turns, and then in its engine's join.
        let no_roster = encode(&Err::<(), _>(IS_CLOSED))?;
        part.claim(ROSTER, &no_roster, countdown.rest()).during(DOING)?;
        roll_call::close(&part, countdown)?;
        let entry = [CLOSED, &postcard::to_allocvec(&turn).during(DOING)?].concat();
        part.append(CLOSERS.into(), entry);
        await_entry(&part, CLOSERS, countdown)?;
    }
    Ok(())
}

/// Waits until the log has an entry of this `name`, since a client that is dropped sends no more.
pub(crate) fn await_entry(store: &Client, name: &str, countdown: Countdown) -> Result<(), Error> {
    while store.logged(name, countdown.rest()).during(DOING)?.is_empty() {
        countdown.check().during(DOING)?;
        std::thread::sleep(POLL_INTERVAL / 20);
    }
    Ok(())
}

/// The turn of the next job, if this entry of the log closes its part.
pub fn read(entry: &[u8]) -> Option<Turn> {
    postcard::from_bytes(entry.strip_prefix(CLOSED)?).ok()
}
