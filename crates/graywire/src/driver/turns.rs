//! Counts the jobs that this process has had at each place, which is its [`Turn`] there.

use std::collections::VecDeque;
use std::sync::Arc;

use graywire_join::Turn;
use graywire_os::host::digest;
use graywire_settings::{MEETING, has_word};
use parking_lot::Mutex;

use super::record::Record;
use crate::Settings;

/// A program may give each of any number of jobs a place of its own. The latest are kept.
const MOST_PLACES: usize = 256;

/// Each place's latest job, and the turn with which that began.
static PLACES: Mutex<VecDeque<(Venue, Turn, Arc<Record>)>> = Mutex::new(VecDeque::new());

/// Stands for all that a caller gives in order to meet the others, as one rank.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Venue(u64);

impl Venue {
    /// A forked child has had none of its parent's jobs.
    pub fn named(name: &str) -> Self {
        Self(digest(format!("{} {name}", std::process::id()).as_bytes()))
    }

    /// `None` if the launch is new for each job, since the ranks have met elsewhere.
    pub(crate) fn of(settings: &Settings) -> Option<Self> {
        let launch = settings.identity().ok().filter(|it| !has_word(it, MEETING))?;
        let Settings { rank, key, store, master, master_port, store_port, .. } = settings;
        let place = (key.map(|it| it.0), store, master, master_port, store_port);
        settings.launch.is_some().then(|| Self::named(&format!("{launch} {rank} {place:?}")))
    }

    /// The turn of the next job here. A start that has failed is no job, and may be tried again.
    pub fn turn(self) -> Turn {
        let last = PLACES.lock().iter().find(|it| it.0 == self).cloned();
        match last {
            Some((_, Turn { finished, joined, start }, job)) if job.has_joined() => Turn {
                finished: finished + u32::from(!job.has_errors()),
                joined: joined + 1,
                start,
            },
            last => last.map(|it| it.1).unwrap_or_default(),
        }
    }

    pub(crate) fn begin(self, job: Arc<Record>) {
        let (turn, mut places) = (self.turn(), PLACES.lock());
        places.retain(|it| it.0 != self);
        places.truncate(MOST_PLACES - 1);
        places.push_front((self, turn, job));
    }
}
