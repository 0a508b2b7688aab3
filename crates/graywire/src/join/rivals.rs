//! Keeps apart jobs that share a key or a name, and that no launcher tells apart.
//!
//! Any process may be a rank that was started by hand, or a replacement. So only evidence of a second job counts:
//!
//! - Two launchers of one machine each run a process for some rank.
//! - The rank's process runs and answers, and this one is not that launcher's later repeat of that command.
//!
//! The newcomer is then refused. If any process has come to the job since it was started, that may be one of its own
//! fellows. So the job is ended too, unless one launcher is seen to have started all of it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use graywire_store::Client;
use graywire_wire::Key;

use super::membership::{ROSTER, RankInfo};
use super::origin::Origin;
use super::{Countdown, Process, decode, encode};
use crate::control::{Job, Question, Vitals};
use crate::error::During;
use crate::tuning::{PATIENCE, RETRY, SHORT_PATIENCE};
use crate::{Error, Settings};

/// The directory entry that says why the job may be a mixture of two.
const MIXED: &str = "mixed";
/// How long a job waits to begin if a rank has a double, which may be a spare, or a twin that is still loading.
const DOUBLE_PATIENCE: Duration = Duration::from_secs(5);
const CLAIMING: &str = "claiming a rank";

/// An error to be raised once this process has taken its rank, which stops a job that has begun.
pub type Clash = Option<Error>;

/// A process's search for signs that it has come to another job than its own.
pub struct Rivals<'a> {
    store: &'a Client,
    key: Key,
    own: &'a RankInfo,
    countdown: Countdown,
}

impl<'a> Rivals<'a> {
    /// `None` if a launcher says which job this is.
    pub fn new(
        store: &'a Client,
        settings: &Settings,
        key: Key,
        own: &'a RankInfo,
        countdown: Countdown,
    ) -> Option<Self> {
        let is_launched = settings.launch.is_some() && settings.launch != settings.job;
        (!is_launched && settings.fabric.is_none()).then_some(Self { store, key, own, countdown })
    }

    /// Call it before claiming anything.
    pub fn check(&self) -> Result<Clash, Error> {
        let (own, first) = (self.own.origin, self.other_launch()?);
        if self.read(&Process { rank: own.rank, incarnation: 0 }.entry())?.is_some() {
            // A second job that finds one of the first's ranks dead would otherwise pass for its replacement.
            let (ranks, members) = (self.scan(move || own.launched_ranks())?, self.members()?);
            let latest = BTreeMap::from_iter(members.iter().map(|(it, info)| (it.rank, info)));
            let is_rival = |it: Origin| {
                Ok::<_, Error>(
                    it.host == own.host
                        && !own.is_kin(it)
                        && (it.rank == own.rank || self.scan(move || own.has_double_of(it))?),
                )
            };
            for holder in ranks.iter().filter_map(|rank| latest.get(rank)) {
                if is_rival(holder.origin)?
                    && let Some(error) = self.outwait(holder)?
                {
                    return Ok(Some(error));
                }
            }
        } else if let Some(first) = first
            && (first.rank == own.rank
                || self.scan(move || first.has_double_of(own) || own.has_double_of(first))?)
        {
            let (theirs, ours) = (first.launcher, own.launcher);
            return self
                .refuse(&format!("processes {theirs} and {ours} have started the same ranks"));
        }
        Ok(None)
    }

    /// Call it with the latest `claim` of this rank.
    pub fn check_holder(&self, claim: &[u8]) -> Result<Clash, Error> {
        let Ok(holder) = decode::<RankInfo>(claim, "", "") else { return Ok(None) };
        let own = self.own.origin;
        if own.is_same_process(holder.origin)
            || self.is_seen_to_have_stopped(holder.origin)
            || own.repeats(holder.origin) && !self.has_seen_come(|it| it.incarnation == 0)?
        {
            return Ok(None);
        }
        self.outwait(&holder)
    }

    /// Call it once the job has gathered. Whoever finds it mixed after this also finds that it has begun.
    pub fn check_unmixed(&self, process: Process) -> Result<(), Error> {
        let own = self.own.origin;
        if process.incarnation == 0 && self.scan(move || own.has_double_of(own))? {
            let _ = self.store.wait(MIXED, DOUBLE_PATIENCE.min(self.countdown.rest() / 2));
        }
        self.read(MIXED)?.map_or(Ok(()), |it| Err(refusal(&String::from_utf8_lossy(&it))))
    }

    /// The holder may be on its way out. But a job that may be mixed must be stopped at once.
    fn outwait(&self, holder: &RankInfo) -> Result<Clash, Error> {
        let (began, patience) = (Instant::now(), PATIENCE.min(self.countdown.rest() / 2));
        while let Some(Vitals { rank, pid, host, .. }) = self.ask(holder) {
            if began.elapsed() > patience || self.has_seen_come(|_| true)? {
                return self
                    .refuse(&format!("process {pid} on {host} is still running as rank {rank}"));
            }
            std::thread::sleep(RETRY.min(self.countdown.rest() / 4));
        }
        Ok(None)
    }

    fn refuse(&self, problem: &str) -> Result<Clash, Error> {
        let size = self.own.size;
        let has_all = |it: Origin| self.scan(move || it.launched_ranks().into_iter().eq(0..size));
        if !self.has_seen_come(|_| true)? || self.other_launch()?.map_or(Ok(false), has_all)? {
            return Err(refusal(problem));
        }
        let problem = format!("{problem}, and as their ranks may be mixed, neither can go on");
        self.store.claim(MIXED, problem.as_bytes(), self.countdown.rest()).during(CLAIMING)?;
        match self.read(ROSTER)? {
            Some(_) => Ok(Some(refusal(&problem))),
            None => Err(refusal(&problem)),
        }
    }

    /// Whether a process that `counts` has come to the job in this one's lifetime, or one has yet to.
    fn has_seen_come(&self, counts: impl Fn(Process) -> bool) -> Result<bool, Error> {
        let is_later = |it: &RankInfo| it.origin.arrived_at > self.own.origin.started_at;
        Ok(self.read(ROSTER)?.is_none()
            || self.members()?.iter().any(|(process, info)| counts(*process) && is_later(info)))
    }

    fn members(&self) -> Result<BTreeMap<Process, RankInfo>, Error> {
        let entries = self.store.wait_all("member/", 0, self.countdown.rest()).during(CLAIMING)?;
        let read = |(name, value): (String, Vec<u8>)| {
            Process::of_entry(&name).zip(decode(&value, "", "").ok())
        };
        Ok(entries.into_iter().filter_map(read).collect())
    }

    /// The job's first process on this machine, if it is running and another launcher started it.
    fn other_launch(&self) -> Result<Option<Origin>, Error> {
        let own = self.own.origin;
        let first = self.store.claim(
            &format!("first/{:x}", own.host),
            &encode(&own)?,
            self.countdown.rest(),
        );
        let first = decode::<Origin>(&first.during(CLAIMING)?, "", "").ok();
        Ok(first.filter(|&it| !own.is_kin(it) && it.is_running()))
    }

    /// What the holder says of itself, unless it has ended, is paused or is cut off.
    fn ask(&self, holder: &RankInfo) -> Option<Vitals> {
        let RankInfo { origin, control, .. } = *holder;
        // In a new container, this process may have the holder's port, and its id too.
        if control == self.own.control || self.is_seen_to_have_stopped(origin) {
            return None;
        }
        let job = Job::new(String::new(), self.key);
        let patience = SHORT_PATIENCE.min(self.countdown.rest());
        let mut replies = job.ask::<Vitals>(&[control], Question::Vitals, patience).ok()?;
        let vitals = replies.remove(&control)?.answer;
        ((vitals.rank, vitals.pid) == (origin.rank, origin.process)).then_some(vitals)
    }

    fn is_seen_to_have_stopped(&self, other: Origin) -> bool {
        other.host == self.own.origin.host && !other.is_running()
    }

    fn read(&self, name: &str) -> Result<Option<Vec<u8>>, Error> {
        let mut values =
            self.store.read_each([name.into()], self.countdown.rest()).during(CLAIMING)?;
        Ok(values.pop().flatten())
    }

    /// For a look at all the machine's processes, which may be many, and any of which can keep a reader waiting.
    fn scan<T: Send + 'static>(
        &self,
        look: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Error> {
        self.countdown.within(look).during("looking for other jobs in /proc")
    }
}

fn refusal(problem: &str) -> Error {
    Error::Settings(format!(
        "two jobs seem to share a key or a name: {problem}; give each job a fresh GRAYWIRE_KEY, or if \
         they are one, give all its processes one GRAYWIRE_LAUNCH"
    ))
}
