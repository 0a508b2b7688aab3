//! Keeps apart the jobs that one program makes in turn, as a sweep does.
//!
//! They all have one launch and one store. A process that is started again begins at the first,
//! and would meet the others in a later one. So each process counts, and ranks that have not had
//! as many jobs are not let in together.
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
        (self.finished > theirs.joined || theirs.finished > self.joined).then(|| {
            let other = other.map_or("the others are".into(), |it| format!("rank {it} is"));
            format!(
                "rank {rank} is at its program's job number {self}, but {other} at number {theirs}; \
                 start all ranks again, or give each job a GRAYWIRE_ATTEMPT of its own"
            )
        })
    }

    /// Returns once the latest process of each rank may be in one job with this one.
    ///
    /// Unless `all_give_counts`, the first processes give none. They were in this one's first job,
    /// so it may go back to them, as a replacement would.
    pub fn wait_for_all(
        self,
        store: &Client,
        own: Process,
        (size, all_give_counts): (u32, bool),
        countdown: Countdown,
    ) -> Result<(), Error> {
        let say = |word: Word| {
            let bytes = postcard::to_allocvec(&word).during(DOING)?;
            let name = format!("{TURNS}{}", hex::encode(bytes));
            store.claim(&name, &[], countdown.rest()).during(DOING)
        };
        // A store may have lost a dead rank's count, which must not keep a mere replacement out.
        let is_wary = all_give_counts && (own.incarnation == 0 || self.finished > 0);
        say(Word::Had(own, self))?;
        let (mut count, mut why) = (0, None);
        loop {
            let entries = match (store.wait_all(TURNS, count, countdown.rest()), why) {
                (Err(_), Some(why)) => return Err(Error::Start(why)),
                (entries, _) => entries.during(DOING)?,
            };
            let (mut latest, mut accuser) = (BTreeMap::new(), None);
            for word in entries.iter().filter_map(|(name, _)| Word::read(name)) {
                match word {
                    Word::Had(it, turn) => {
                        let known = latest.entry(it.rank).or_insert((it, turn));
                        *known = if it > known.0 { (it, turn) } else { *known };
                    }
                    Word::Clash(from, turn, to) if to == own => accuser = Some((from, turn)),
                    Word::Clash(..) => {}
                }
            }
            // Both are starting, so neither is a process that has yet to come or to be replaced.
            if let Some((from, turn)) = accuser
                && let Some(why) = self.problem(own.rank, Some(from.rank), turn)
            {
                let _ = say(Word::Clash(own, self, from));
                return Err(Error::Start(why));
            }
            let problem = |rank| {
                let (process, turn) = latest.get(&rank).copied().unzip();
                let absence = || is_wary.then(|| format!("rank {rank} did not arrive"));
                let why = turn.map_or_else(absence, |it| self.problem(own.rank, Some(rank), it))?;
                Some((process, turn.unwrap_or_default(), why))
            };
            let mut others = (0..size).filter(|&it| it != own.rank);
            let Some((other, turn, problem)) = others.find_map(problem) else { return Ok(()) };
            // One that is behind may still be in the last job. One that is ahead is in none with this rank.
            if let Some(other) = other.filter(|_| turn.finished > self.joined) {
                say(Word::Clash(own, self, other))?;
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
