//! Keeps apart the jobs that one program makes in turn, as a sweep does.
//!
//! They all have one launch and one store. A process that is started again begins at the first,
//! and would meet the others in a later one. So each process counts, and ranks that have not had
//! as many jobs are not let in together. Nor are those of two `srun`s that were given one launch.
//!
//! Each process but a launch's very first ones gives its count in the directory. It then waits
//! until the latest process of every rank fits, and only then tells the job that it has come. Of
//! two that do not fit, the later always sees the earlier.

use std::collections::BTreeMap;
use std::fmt;
use std::io::Write;
use std::time::Duration;

use graywire_os::error::During;
use graywire_os::{Error, Process};
use graywire_store::Client;
use graywire_wire::Rank;
use serde::{Deserialize, Serialize};

use crate::Countdown;

const TURNS: &str = "turn/";
const PAUSE_FOR_EACH_RANK: Duration = Duration::from_micros(250);
const DOING: &str = "comparing the ranks' earlier jobs";

/// How many jobs a process has had at one place. After an error its caller may repeat the job or
/// go on to the next, so it may be anywhere between these two.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Turn {
    /// Those that it left with no error.
    pub finished: u32,
    pub joined: u32,
    /// Its launcher's [start](graywire_settings::Origin::start), if it has one.
    pub start: Option<u64>,
}

/// What a launch's first processes had in common.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Firsts {
    /// They were new, and of this start, and so they give no counts.
    New(Option<u64>),
    Unlike,
}

impl Firsts {
    pub fn of(turns: impl Iterator<Item = Turn> + Clone) -> Self {
        let start = turns.clone().find_map(|it| it.start);
        let is_new = |it: Turn| it.joined == 0 && it.start.or(start) == start;
        if turns.into_iter().all(is_new) { Self::New(start) } else { Self::Unlike }
    }
}

#[derive(Serialize, Deserialize)]
enum Word {
    /// This process has had so many jobs.
    Had(Process, Turn),
    /// The first process is starting, with this turn, and has seen that the second does not fit.
    Clash(Process, Turn, Process),
}

impl Turn {
    /// Why `rank`, which has this turn, cannot join an `other` rank or a running job, if it cannot.
    pub fn problem(self, rank: Rank, other: Option<Rank>, theirs: Self) -> Option<String> {
        let other = || other.map_or("the others are".into(), |it| format!("rank {it} is"));
        if self.start.zip(theirs.start).is_some_and(|(own, theirs)| own != theirs) {
            return Some(format!(
                "rank {rank} is of one srun or mpirun, but {} of another; give each start a new \
                 GRAYWIRE_LAUNCH",
                other()
            ));
        }
        (self.finished > theirs.joined || theirs.finished > self.joined).then(|| {
            let other = other();
            format!(
                "rank {rank} is at its program's job number {self}, but {other} at number {theirs}; \
                 start all ranks again, or give each job a GRAYWIRE_ATTEMPT of its own"
            )
        })
    }

    /// Returns once the latest process of each rank may be in one job with this one.
    ///
    /// One that `may_go_back` may also join first processes that have not left, as a replacement.
    pub fn wait_for_all(
        self,
        store: &Client,
        own: Process,
        (size, firsts): (u32, Firsts),
        may_go_back: bool,
        countdown: Countdown,
    ) -> Result<(), Error> {
        let say = |word: Word| {
            let bytes = postcard::to_allocvec(&word).during(DOING)?;
            let name = format!("{TURNS}{}", hex::encode(bytes));
            store.claim(&name, &[], countdown.rest()).during(DOING)
        };
        // A store may have lost a dead rank's count, which must not keep a mere replacement out.
        let is_wary = own.incarnation == 0 || self.finished > 0;
        let first = if may_go_back { self } else { Self::default() };
        say(Word::Had(own, self))?;
        let (mut count, mut why) = (0, None);
        loop {
            let entries = match (store.wait_all(TURNS, count, countdown.rest()), why) {
                (Err(_), Some(why)) => return Err(Error::Start(why)),
                (entries, _) => entries.during(DOING)?,
            };
            let mut latest = BTreeMap::new();
            for word in entries.iter().filter_map(|(name, _)| Word::read(name)) {
                match word {
                    Word::Had(it, turn) => {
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
                }
            }
            let problem = |rank| match (latest.get(&rank), firsts) {
                (Some(&(_, turn)), _) => self.problem(own.rank, Some(rank), turn),
                (_, Firsts::New(start)) => {
                    self.problem(own.rank, Some(rank), Self { start, ..first })
                }
                (_, Firsts::Unlike) => is_wary.then(|| format!("rank {rank} did not arrive")),
            };
            let Some((rank, problem)) = (0..size).find_map(|it| Some((it, problem(it)?))) else {
                return Ok(());
            };
            // One that is behind may still be in the last job. One that is ahead is in none with this rank.
            if let Some(&(ahead, _)) = latest.get(&rank).filter(|it| it.1.finished > self.joined) {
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
    fn read(name: &str) -> Option<Self> {
        postcard::from_bytes(&hex::decode(name.strip_prefix(TURNS)?).ok()?).ok()
    }
}

impl fmt::Display for Turn {
    /// The number of the job that is to begin, from 1.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match [self.finished, self.joined].map(|it| u64::from(it) + 1) {
            [first, last] if first == last => write!(f, "{first}"),
            [first, last] => write!(f, "{first} to {last}"),
        }
    }
}
