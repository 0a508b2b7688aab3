//! Compares the ranks' [turns](Turn) at Graywire's own store.
//!
//! Each process but a launch's very first ones gives its count in the directory. It then waits
//! until the latest process of every rank fits, and only then tells the job that it has come. Of
//! two that do not fit, the later always sees the earlier.
//!
//! A new process joins old ones only if the user, or a launcher that restarts ranks, says so. Any
//! other is *uninvited*. It says that in the log, and those that were in its predecessor's job
//! then refuse to join it. See `journal/uninvited.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::time::Duration;

use graywire_os::error::During;
use graywire_os::host::digest;
use graywire_os::{Error, Process};
use graywire_store::Client;
use serde::{Deserialize, Serialize};

use crate::{Countdown, Jobs, Turn, parts};

/// What the log's word of an uninvited process begins with.
const UNINVITED: &[u8] = b"graywire uninvited";
const TURNS: &str = "turn/";
const PAUSE_FOR_EACH_RANK: Duration = Duration::from_micros(250);
const DOING: &str = "comparing the ranks' earlier jobs";

/// What a launch's first processes had in common.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a process has one, and copies it")]
pub enum Firsts {
    /// They were new, and all had this turn, and so they give no counts.
    New(Turn),
    Unlike,
}

impl Firsts {
    pub fn of(turns: impl Iterator<Item = Turn> + Clone) -> Self {
        let start = turns.clone().find_map(|it| it.start);
        let child = turns.clone().find_map(|it| it.child);
        let threads = turns.clone().next().unwrap_or_default().threads;
        let spawned =
            turns.clone().map(|it| it.threads).find(|it| it.is_spawned).unwrap_or(threads);
        let runs =
            turns.clone().max_by_key(|it| (it.has_gap(), it.runs.is_some())).and_then(|it| it.runs);
        let is_new = |it: Turn| {
            it.jobs.joined == 0
                && it.runs.zip(runs).is_none_or(|(own, first)| own.fits(first))
                && !it.threads.are_crossed_with(threads)
                && !it.threads.are_crossed_with(spawned)
                && it.tries.is_none_or(|it| it.failed == 0)
                && it.start.or(start) == start
                && it.child.zip(child).is_none_or(|(own, first)| own.number == first.number)
        };
        let common = Turn { start, child, runs, ..Turn::default() };
        if turns.into_iter().all(is_new) { Self::New(common) } else { Self::Unlike }
    }
}

#[derive(Serialize, Deserialize)]
enum Word {
    /// This process has had so many jobs.
    Had(Process, Turn),
    /// The first process is starting, with this turn, and has seen that the second does not fit.
    Clash(Process, Turn, Process),
    /// It has seen that all fit, and is going on to join.
    Ready(Process),
    /// See [`parts`].
    Closed,
}

pub(crate) fn close(store: &Client, countdown: Countdown) -> Result<(), Error> {
    Word::Closed.say(store, countdown)
}

/// Tells the job that an uninvited process has taken a rank, with this incarnation at first.
/// Returns the entry's name.
pub fn tell_of_uninvited(store: &Client, process: Process) -> String {
    let name = format!("uninvited/{}/{}", process.rank, process.incarnation);
    store.append(
        name.clone(),
        [UNINVITED, &postcard::to_allocvec(&process).unwrap_or_default()].concat(),
    );
    name
}

/// What [`tell_of_uninvited`] wrote, if that is what this entry of the log is.
pub fn read_uninvited(entry: &[u8]) -> Option<Process> {
    postcard::from_bytes(entry.strip_prefix(UNINVITED)?).ok()
}

impl Turn {
    /// Whether this process is uninvited in the job of the `last` one to have had its rank. That
    /// one's turn is the default if the store has lost it.
    pub fn is_uninvited_after(self, last: Self) -> bool {
        self.jobs.joined == 0 && self.restarts.is_some_and(|it| it <= last.restarts.unwrap_or(0))
    }

    /// Whether it may join a process that has had these `jobs`. After an error that one may be
    /// repeating a job.
    pub(crate) fn may_go_on_with(self, jobs: Jobs) -> bool {
        // An earlier start of its own may have succeeded on the other rank alone.
        let has_started = self.tries.is_some_and(|it| it.number() > 0);
        jobs.finished == jobs.joined || has_started || !self.is_uninvited_after(Self::default())
    }

    /// Returns once the latest process of each rank may be in one job with this one.
    pub fn wait_for_all(
        self,
        store: &Client,
        own: Process,
        (size, firsts): (u32, Firsts),
        countdown: Countdown,
    ) -> Result<(), Error> {
        let say = |word: Word| word.say(store, countdown);
        // A store may have lost a dead rank's count, which must not keep a mere replacement out.
        let is_wary = own.incarnation == 0 || self.jobs.finished > 0;
        let lateness =
            if own.incarnation == 0 { Self::lateness } else { Self::lateness_as_replacement };
        say(Word::Had(own, self))?;
        let (mut count, mut why) = (0, None);
        loop {
            let entries = match (store.wait_all(TURNS, count, countdown.rest()), why) {
                (Err(_), Some(why)) => return Err(Error::Start(why)),
                (entries, _) => entries.during(DOING)?,
            };
            let (mut latest, mut is_closed) = (BTreeMap::new(), false);
            let (mut ready, mut doubted) = (BTreeSet::new(), BTreeSet::new());
            for word in entries.iter().filter_map(|it| postcard::from_bytes(&it.1).ok()) {
                match word {
                    Word::Had(it, turn) => {
                        doubted.extend(self.problem(own.rank, None, turn).map(|_| it.rank));
                        let known = latest.entry(it.rank).or_insert((it, turn));
                        *known = if it > known.0 { (it, turn) } else { *known };
                    }
                    // Both are starting, so neither has yet to come or to be replaced.
                    Word::Clash(from, turn, to) if to == own => {
                        let _ = say(Word::Clash(own, self, from));
                        let why = self.problem(own.rank, Some(from.rank), turn);
                        return Err(Error::Start(why.unwrap_or_default()));
                    }
                    Word::Clash(..) => {}
                    Word::Ready(it) => _ = ready.insert(it),
                    Word::Closed => is_closed = true,
                }
            }
            if let Some(why) = latest.iter().find_map(|(&rank, it)| lateness(self, rank, it.1)) {
                return Err(Error::NotJoined(why));
            }
            let problem = |rank| match (latest.get(&rank), firsts) {
                // It may have passed this roll call while this rank's last try stood.
                (Some(&(_, turn)), _)
                    if self.follows_one_join(turn) && turn.lateness(own.rank, self).is_some() =>
                {
                    Some(format!("rank {rank} is still at a start that has failed here"))
                }
                (Some(&(_, turn)), _) => self.problem(own.rank, Some(rank), turn),
                (_, Firsts::New(turn)) => self.problem(own.rank, Some(rank), turn),
                (_, Firsts::Unlike) => is_wary.then(|| format!("rank {rank} did not arrive")),
            };
            let mut obstacle = (0..size).find_map(|it| Some((it, problem(it)?)));
            let misfit =
                if let Firsts::New(it) = firsts { self.problem(own.rank, None, it) } else { None };
            if obstacle.is_none() {
                say(Word::Ready(own))?;
                // One that fits may have given up, and left its rank to one that does not.
                let is_unsure = |it: &Process| {
                    it.rank != own.rank
                        && !ready.contains(it)
                        && (misfit.is_some() || doubted.contains(&it.rank))
                };
                let unsure = latest.values().map(|it| it.0).find(is_unsure);
                obstacle = unsure
                    .map(|it| (it.rank, misfit.unwrap_or(format!("rank {} has left", it.rank))));
            }
            let Some((rank, problem)) = obstacle else { return Ok(()) };
            if is_closed {
                return Err(parts::closed());
            }
            // One that is behind may still be in the last job. One that is ahead is in none with this rank.
            if let Some(&(ahead, _)) = latest.get(&rank).filter(|it| it.1.is_ahead_of(self)) {
                say(Word::Clash(own, self, ahead))?;
                if count == 0 {
                    // Not through `tracing`, which a program without a subscriber would never show.
                    let _ = writeln!(std::io::stderr(), "graywire: {problem}");
                }
            }
            (count, why) = (entries.len() + 1, Some(problem));
            // Each answer has every rank's word, so a large job does not ask at each arrival.
            std::thread::sleep((PAUSE_FOR_EACH_RANK * size).min(countdown.rest()));
        }
    }
}

impl Word {
    fn say(&self, store: &Client, countdown: Countdown) -> Result<(), Error> {
        let bytes = postcard::to_allocvec(self).during(DOING)?;
        let name = format!("{TURNS}{:016x}", digest(&bytes));
        store.claim(&name, &bytes, countdown.rest()).during(DOING).map(drop)
    }
}
