//! Counts the jobs that this process has had at each place, which is its [`Turn`] there.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use graywire_join::{Child, Jobs, Tries, Turn, parts};
use graywire_os::host::digest;
use graywire_settings::{ATTEMPT, Caller, MEETING, Origin, Runs, Threads, Wrapper, has_word};
use parking_lot::Mutex;

use crate::Settings;

/// A program may give each of any number of jobs a place of its own. The latest are kept.
const MOST_PLACES: usize = 256;

static PLACES: Mutex<VecDeque<(u64, Past)>> = Mutex::new(VecDeque::new());

/// A [`Caller::site`], if the caller has one.
type Site = Option<u64>;

/// Stands for all that a caller gives in order to meet the others, as one rank.
#[derive(Clone, Copy)]
pub struct Venue {
    name: u64,
    site: Site,
    /// A caller that makes the first join itself may leave without one, and has then failed no start.
    counts_tries: bool,
    child: Option<Child>,
    threads: Threads,
    start: Option<u64>,
    restarts: Option<u32>,
    wrapper: Option<Wrapper>,
    /// Whether the user has named this very job, which overrides all that is inferred.
    has_attempt: bool,
    /// Whether nothing but their order tells the wrapper's runs apart.
    counts_runs: bool,
}

/// What is known of a job that was started.
pub(crate) trait Job: Send + Sync {
    /// `None` if it was never joined.
    fn ends_in_error(&self) -> Option<bool>;

    /// Names its latest join, alike on all the ranks that were told of that.
    fn last_join(&self) -> Option<u64>;
}

/// What this process has done at one place.
#[derive(Default)]
struct Past {
    jobs: Jobs,
    starts: u32,
    last_join: Option<u64>,
    by_site: BTreeMap<Site, Jobs>,
    /// The first part that the next start may go to, and the latest start's.
    part: u32,
    latest_part: u32,
    /// Whether it never goes back to a job, even after an error.
    goes_on: bool,
    /// Whether the next start is the latest one, begun again.
    is_repeating: bool,
    open: Option<OpenJob>,
    /// Since the last job.
    tries: Option<Tries>,
    has_lost_count: bool,
    /// The site of the latest start, which is not counted yet, and its job if it came so far.
    latest: Option<(Site, Option<Arc<dyn Job>>)>,
}

/// The earliest job that may still be open, with no error.
struct OpenJob {
    part: u32,
    is_open: Box<dyn Fn() -> bool + Send>,
    job: Option<Arc<dyn Job>>,
}

impl Venue {
    /// A forked child has had none of its parent's jobs.
    pub fn named(name: &str) -> Self {
        let name = digest(format!("{} {name}", std::process::id()).as_bytes());
        Self {
            name,
            site: None,
            counts_tries: true,
            child: None,
            threads: Threads::default(),
            start: None,
            restarts: None,
            wrapper: None,
            has_attempt: false,
            counts_runs: false,
        }
    }

    /// The same, as this `caller` comes to it.
    pub fn for_caller(self, caller: Option<Caller>, origin: Option<&Origin>) -> Self {
        let child = caller.zip(origin).and_then(|(caller, origin)| Child::of(caller, origin));
        Self {
            site: caller.map(|it| it.site),
            threads: caller.map(|it| it.threads).unwrap_or_default(),
            child,
            start: origin.and_then(|it| it.start),
            restarts: origin.and_then(|it| it.restarts),
            wrapper: origin.map(|it| it.wrapper),
            counts_runs: origin.is_some_and(|it| it.restarts.is_some()),
            ..self
        }
    }

    /// The same for a `wrapper` whose commands are not compared. Its runs are those that come here.
    pub fn within(self, wrapper: Wrapper, is_named: bool) -> Self {
        Self { wrapper: Some(wrapper), counts_runs: !is_named, ..self }
    }

    /// The same for a job that may have a name of its own.
    pub fn with_attempt(self, has_attempt: bool) -> Self {
        Self { has_attempt, ..self }
    }

    /// `None` if the launch is new for each job, since the ranks have met elsewhere.
    pub(crate) fn of(settings: &Settings) -> Option<Self> {
        let launch = parts::whole(&settings.identity().ok().filter(|it| !has_word(it, MEETING))?);
        let Settings { rank, key, store, master, master_port, store_port, .. } = settings;
        let master = store.is_none().then(|| (master, store_port.ok_or(master_port)));
        let venue =
            Self::named(&format!("{launch} {rank} {:?}", (key.map(|it| it.0), store, master)));
        let venue = Self { counts_tries: settings.caller.is_some() || key.is_none(), ..venue }
            .with_attempt(has_word(&launch, ATTEMPT));
        settings
            .launch
            .as_ref()
            .map(|_| venue.for_caller(settings.caller, settings.origin.as_ref()))
    }

    /// The same, for a start that includes the first join if it `is_whole`.
    pub(crate) fn for_start(self, is_whole: bool) -> Self {
        Self { counts_tries: self.counts_tries || is_whole, ..self }
    }

    /// Lets this process stand for a new one in the job of these `settings`, as a test's may.
    pub fn forget(settings: &Settings) {
        Self::of(settings).into_iter().for_each(|it| it.change(|past| *past = Past::default()));
    }

    /// Begins a start here, and gives its turn.
    pub fn turn(self) -> Turn {
        let Self { site, child, start, restarts, wrapper, has_attempt, .. } = self;
        let runs = wrapper.filter(|_| self.counts_runs && !has_attempt).map(Wrapper::begin);
        // A task that was started again has lost its count.
        let runs = runs.map(|mut it: Runs| {
            it.has_gap |= restarts > Some(0);
            it
        });
        self.change(|past| {
            if !std::mem::take(&mut past.is_repeating) {
                past.count_latest();
            }
            past.latest = Some((site, None));
            past.open.take_if(|it| {
                !(it.is_open)() || it.job.as_ref().and_then(|it| it.ends_in_error()) != Some(false)
            });
            let (follows, earlier) = (past.last_join, past.starts);
            past.tries.get_or_insert(Tries { first_site: site, follows, failed: 0, earlier });
            let here = past.by_site.get(&site).copied().unwrap_or_default();
            let tries = past.tries.filter(|_| self.counts_tries && !past.has_lost_count);
            Turn {
                jobs: past.jobs,
                part: past.part,
                open_part: past.open.as_ref().map(|it| it.part),
                here: site.map(|it| (it, here)),
                tries,
                child,
                threads: if has_attempt { Threads::default() } else { self.threads },
                start,
                restarts,
                runs,
                wrapper: wrapper.and_then(Wrapper::mark),
            }
        })
    }

    /// Says that the place itself has gone, as it may with the rank that serves it. To fail that
    /// rank's start would then fail this one's again, and it would never catch up.
    pub fn lose_count_of_tries(self) {
        self.change(|past| past.has_lost_count = true);
    }

    /// The latest start has come as far as this `job`.
    pub(crate) fn begin(self, job: Arc<dyn Job>) {
        self.change(|past| {
            past.open.iter_mut().for_each(|it| _ = it.job.get_or_insert(job.clone()));
            past.latest.get_or_insert_default().1 = Some(job);
        });
    }

    /// The latest start is in this `part`. With no key, to start again is always to make a new job.
    pub(crate) fn enter(self, part: u32, has_key: bool, is_open: Box<dyn Fn() -> bool + Send>) {
        self.change(|past| {
            (past.latest_part, past.goes_on) = (part, !has_key);
            past.open.get_or_insert(OpenJob { part, is_open, job: None });
        });
    }

    /// The latest start is not to count as one that has failed.
    pub(crate) fn repeat(self) {
        self.change(|past| past.is_repeating = true);
    }

    fn change<T>(self, change: impl FnOnce(&mut Past) -> T) -> T {
        let mut places = PLACES.lock();
        let known = places.iter().position(|it| it.0 == self.name).and_then(|it| places.remove(it));
        places.truncate(MOST_PLACES - 1);
        places.push_front(known.unwrap_or((self.name, Past::default())));
        change(&mut places[0].1)
    }
}

impl Past {
    fn count_latest(&mut self) {
        self.starts += u32::from(self.latest.is_some());
        let job = self.latest.as_ref().and_then(|it| it.1.as_ref());
        self.last_join = job.and_then(|it| it.last_join()).or(self.last_join);
        match self.latest.take().map(|(site, job)| (site, job.and_then(|it| it.ends_in_error()))) {
            Some((site, Some(has_errors))) => {
                let is_over = u32::from(self.goes_on || !has_errors);
                for jobs in [&mut self.jobs, self.by_site.entry(site).or_default()] {
                    jobs.finished += is_over;
                    jobs.joined += 1;
                }
                self.part = self.latest_part.saturating_add(is_over);
                (self.tries, self.has_lost_count) = (None, false);
            }
            Some(_) => self.tries.iter_mut().for_each(|it| it.failed += 1),
            None => {}
        }
    }
}
