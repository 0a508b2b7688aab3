//! How the job's membership lies in the store, whose entries are of a limited size.
//!
//! The entry [`ROSTER`] has its first page, which for most jobs is all of it. Further pages are named
//! after their run and are written first, so that one claim still decides which run the job is.

use std::time::Duration;

use graywire_os::Error;
use graywire_os::error::During;
use graywire_store::{Client, MAX_ENTRY_BYTES};
use serde::{Deserialize, Serialize};

use crate::{Countdown, decode, encode};

pub const ROSTER: &str = "roster";
/// It leaves room for an entry's name and for the rest of the [`Head`].
const PAGE_BYTES: usize = MAX_ENTRY_BYTES - 4096;

/// What the entry holds, unless that is the reason why the job cannot start.
#[derive(Serialize, Deserialize)]
struct Head {
    run: [u8; 16],
    /// When the last of the run's first processes came.
    dated: Duration,
    further_pages: u16,
    first_page: Vec<u8>,
}

/// All the entries, with [`ROSTER`] last: a store that is given them in turn never has that alone.
pub struct Roster(Vec<(String, Vec<u8>)>);

impl Roster {
    /// Offers `body` as the roster of this `run`. Returns the entry that stands, which may be another's.
    pub(crate) fn publish(
        store: &Client,
        (run, dated): ([u8; 16], Duration),
        body: &[u8],
        countdown: Countdown,
    ) -> Result<Vec<u8>, Error> {
        let mut pages = body.chunks(PAGE_BYTES);
        let first_page = pages.next().unwrap_or_default().to_vec();
        let further_pages = u16::try_from(pages.len()).during("listing the ranks")?;
        let head = Head { run, dated, further_pages, first_page };
        for (name, page) in head.page_names().zip(pages) {
            store.claim(&name, page, countdown.rest()).during("listing the ranks")?;
        }
        claim(store, &Ok(head), countdown)
    }

    /// The same for the reason why the job cannot start.
    pub(crate) fn refuse(
        store: &Client,
        reason: String,
        countdown: Countdown,
    ) -> Result<Vec<u8>, Error> {
        claim(store, &Err(reason), countdown)
    }

    /// Reads the pages that `entry` names. Returns their contents too.
    pub(crate) fn read(
        store: &Client,
        entry: Vec<u8>,
        reader: &str,
        countdown: Countdown,
    ) -> Result<(Self, Vec<u8>), Error> {
        let mut head = Head::read(&entry, reader).map_err(Error::Settings)?;
        let (mut body, mut entries) = (std::mem::take(&mut head.first_page), Vec::new());
        for name in head.page_names() {
            let page = store.wait(&name, countdown.rest()).during("reading the list of ranks")?;
            body.extend(&page);
            entries.push((name, page));
        }
        entries.push((ROSTER.into(), entry));
        Ok((Self(entries), body))
    }

    /// What a store that has lost them must be given back.
    pub fn entries(&self) -> Vec<(&str, &[u8])> {
        self.0.iter().map(|(name, value)| (&name[..], &value[..])).collect()
    }

    /// Whether the `other` entry is of a run that began before this `entry`'s.
    pub fn follows(entry: &[u8], other: &[u8]) -> bool {
        let dated = |it| Some(Head::read(it, "").ok()?.dated);
        dated(other).is_some_and(|it| Some(it) < dated(entry))
    }
}

impl Head {
    fn read(entry: &[u8], reader: &str) -> Result<Self, String> {
        decode::<Result<Self, String>>(entry, "the job", reader)?
    }

    fn page_names(&self) -> impl Iterator<Item = String> {
        (1..=self.further_pages).map(|it| format!("page/{}/{it}", hex::encode(self.run)))
    }
}

fn claim(
    store: &Client,
    head: &Result<Head, String>,
    countdown: Countdown,
) -> Result<Vec<u8>, Error> {
    store.claim(ROSTER, &encode(head)?, countdown.rest()).during("waiting for the other ranks")
}
