//! The process's one record of the errors that its callers have been handed.
//!
//! A caller that hears of an error may repeat or skip any of its calls: in that communicator, in the
//! job's others, in another job that it takes part in, or in one that it joins afterwards. So each
//! error is written here as it is handed over, which may be long after its request has ended, or
//! never. The engines that it concerns then refuse calls until their members have given one step.
//!
//! All of a process's jobs have one caller, unless it holds several ranks of one. Each of those is a
//! caller of its own, and is known by its threads. See `journal/record-of-errors.md`.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};

use graywire_engine::{Done, GroupId, Heard, Request};
use graywire_os::fork::ProcessLocal;
use graywire_os::host::digest;
use graywire_wire::{Rank, Time};
use parking_lot::Mutex;

use super::{Driver, DriverInbox, DriverInput};
use crate::{Error, Settings, now};

/// A program may start a thread for each call. Its first threads and its latest are kept.
const MOST_THREADS: usize = 1024;

const ANY_THREAD: u64 = 0;

const MOST_UNDONE: u32 = 16;
const ENDLESS: &str = "this call failed before the last resync, and each such error calls for another resync, so the \
    loop would never go on; drop the handles or works of earlier calls when you resync or recover";

/// The jobs that are in use, and those that were left with an error and have no successor yet.
static JOBS: Mutex<Vec<Arc<Record>>> = Mutex::new(Vec::new());

/// The seats of the jobs that have been asked for, which may still be starting.
static SEATS: Mutex<Vec<Weak<Seat>>> = Mutex::new(Vec::new());

thread_local! {
    /// Since when this thread has been polling for messages, with no request of its own.
    static POLLS_SINCE: Cell<Time> = const { Cell::new(Time::NEVER) };
    /// Whether all its requests have been sends and receives.
    static IS_LISTENER: Cell<bool> = const { Cell::new(true) };
}

/// One job's part of the record.
pub struct Record {
    inbox: Weak<DriverInbox>,
    /// As the settings were given, and as the start has filled them in.
    seats: [Arc<Seat>; 2],
    size: u32,
    state: ProcessLocal<Mutex<State>>,
    /// These spare a healthy call the lock.
    has_errors: AtomicBool,
    last_thread: AtomicU64,
    /// When the latest collective, send or receive was made.
    last_call: AtomicU64,
}

#[derive(Default)]
struct State {
    threads: BTreeSet<u64>,
    lineage: Option<String>,
    /// Whether it shares no errors with the jobs that run beside it.
    is_apart: bool,
    /// Until then its caller has made no call that it could repeat.
    has_joined: bool,
    /// The communicator and the epoch of the job's latest join, whole or shrunk.
    last_join: Option<(GroupId, u32)>,
    closed_at: Option<Time>,
    /// When each origin's latest error was heard, until the caller has gone on from that.
    errors: BTreeMap<GroupId, Time>,
    /// Each communicator's latest.
    resyncs: BTreeMap<GroupId, Resync>,
    /// When the job's ranks were last shown to be at one place.
    agreed_at: Time,
}

/// A resync ends the calls that are open, and an old call's error calls for a resync. So a loop that
/// keeps its handles through each could go on for ever.
#[derive(Clone, Copy, Default)]
struct Resync {
    /// When it was asked for, and when the one before it was.
    at: Time,
    follows: Time,
    /// Whether an error from between the two has been heard, and the caller has not gone on from it.
    is_undone: bool,
    /// For how many in a row before it that was so.
    undone_before: u32,
}

/// Tells apart the ranks of jobs that share a launch, but not a key or a meeting place.
pub struct Seat {
    launch: Option<String>,
    key: Option<[u8; 16]>,
    store: Option<String>,
    port: u16,
    rank: Rank,
    /// Whether this process has held another rank of the job beside it.
    is_shared: AtomicBool,
    is_left: AtomicBool,
}

/// What the record needs to know of a request.
#[derive(Clone, Copy)]
pub struct Made {
    pub group: GroupId,
    pub origin: GroupId,
    pub kind: Kind,
    pub at: Time,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Collective,
    Message,
    Join,
    Resync,
}

impl Made {
    /// Notes that this thread has found the request still open.
    pub fn note_poll(self) {
        if self.kind == Kind::Message && POLLS_SINCE.get() == Time::NEVER {
            POLLS_SINCE.set(now());
        }
    }
}

impl Kind {
    pub fn of(request: &Request) -> Self {
        match request {
            Request::Collective(..) => Self::Collective,
            Request::Join | Request::Shrink { .. } => Self::Join,
            Request::Resync | Request::ResyncAt(_) => Self::Resync,
            _ => Self::Message,
        }
    }
}

impl Seat {
    /// Comes before the start, so ranks that share a process know that before any has joined.
    pub fn new(settings: &Settings) -> Arc<Self> {
        let (seat, mut seats) = (Arc::new(Self::of(settings)), SEATS.lock());
        seats.retain(|it| it.upgrade().is_some_and(|it| !it.is_left.load(SeqCst)));
        for other in seats.iter().filter_map(Weak::upgrade).filter(|it| it.is_peer_of(&seat)) {
            [&seat, &other].into_iter().for_each(|it| it.is_shared.store(true, SeqCst));
        }
        seats.push(Arc::downgrade(&seat));
        seat
    }

    /// Comes as the error of a start at this seat is handed to the caller. Its peers may have had none.
    pub fn note_error(&self, error: &Error) {
        if matches!(error, Error::Settings(_) | Error::Invalid(_)) || self.is_shared.load(SeqCst) {
            return;
        }
        let jobs = JOBS.lock().clone();
        for job in jobs.iter().filter(|it| !it.is_by_thread()) {
            if job.change(|it| !it.is_apart && it.closed_at.is_none()) == Some(true) {
                job.keep_anothers();
            }
        }
    }

    fn is_in_job_of(&self, other: &Self) -> bool {
        (&self.launch, self.key, &self.store, self.port)
            == (&other.launch, other.key, &other.store, other.port)
    }

    fn is_peer_of(&self, other: &Self) -> bool {
        self.is_in_job_of(other) && self.rank != other.rank
    }

    fn of(settings: &Settings) -> Self {
        let &Settings { ref launch, key, ref store, master_port: port, rank, .. } = settings;
        // A new attempt, like a new launch, says that the job starts afresh.
        let launch = launch.as_ref().and_then(|_| settings.identity().ok());
        let (key, store) = (key.map(|it| it.0), store.clone());
        Self { launch, key, store, port, rank, is_shared: false.into(), is_left: false.into() }
    }
}

impl Record {
    pub fn new(given: Arc<Seat>, driver: &Driver) -> Arc<Self> {
        let settings = &driver.identity.settings;
        let state =
            State { is_apart: settings.retry_in_place, agreed_at: now(), ..State::default() };
        let (has_errors, last_thread, last_call) = Default::default();
        let record = Arc::new(Self {
            inbox: Arc::downgrade(&driver.inbox),
            seats: [given, Arc::new(Seat::of(settings))],
            size: settings.size,
            state: ProcessLocal::new(Mutex::new(state)),
            has_errors,
            last_thread,
            last_call,
        });
        let mut jobs = JOBS.lock();
        jobs.retain(|it| {
            !it.state.is_inherited() && (Arc::strong_count(it) > 1 || it.has_errors.load(SeqCst))
        });
        jobs.push(Arc::clone(&record));
        record
    }

    pub fn set_lineage(&self, lineage: &str) {
        self.change(|it| it.lineage = Some(lineage.into()));
    }

    pub fn share_with_all_threads(&self) {
        self.change(|it| it.threads.insert(ANY_THREAD));
    }

    pub fn set_apart(&self) {
        self.change(|it| it.is_apart = true);
    }

    pub fn has_joined(&self) -> bool {
        self.change(|it| it.has_joined) == Some(true)
    }

    pub fn last_join(&self) -> Option<u64> {
        let join = self.change(|it| it.last_join)??;
        Some(digest(format!("{:?} {join:?}", self.seats[1].launch).as_bytes()))
    }

    pub fn has_errors(&self) -> bool {
        self.has_errors.load(SeqCst)
    }

    pub fn is_open(&self) -> bool {
        self.change(|it| it.closed_at) == Some(None)
    }

    /// Comes before the engine ends the open requests.
    pub fn close(&self) {
        self.seats[0].is_left.store(true, SeqCst);
        self.change(|it| _ = it.closed_at.get_or_insert_with(now));
    }

    /// Comes before the engine is given the request.
    pub fn note_request(&self, made: Made) {
        let thread = this_thread();
        POLLS_SINCE.set(Time::NEVER);
        IS_LISTENER.set(IS_LISTENER.get() && made.kind == Kind::Message);
        if self.last_thread.swap(thread, Relaxed) != thread
            && self.change(|it| it.add_thread(thread)) == Some(true)
        {
            self.inherit();
        }
        match made.kind {
            Kind::Collective | Kind::Message => self.last_call.store(made.at.0, Relaxed),
            Kind::Resync => {
                self.change(|state| {
                    let last = state.resyncs.entry(made.group).or_default();
                    let undone_before =
                        if last.is_undone { last.undone_before.saturating_add(1) } else { 0 };
                    *last =
                        Resync { at: made.at, follows: last.at, is_undone: false, undone_before };
                });
                self.tell_of_calls_in(&self.siblings());
            }
            Kind::Join => {}
        }
    }

    /// A caller has gone on from an error once a later collective or resync has succeeded.
    ///
    /// A join that leaves the job in need of a step counts as an error, or its members could escape
    /// that by joining again.
    pub fn note_success(&self, made: Made, done: &Done, driver: &Driver) {
        if *done == Done::Finished && !self.has_errors.load(SeqCst) || made.kind == Kind::Message {
            return;
        }
        let is_of_job = made.origin == GroupId::WORLD;
        let needs_step = is_of_job
            && made.kind == Kind::Join
            && driver.inspect(|engine| engine.must_resync(made.group)) == Ok(true);
        self.change(|state| {
            state.has_joined = true;
            if let (&Done::Joined { epoch, .. }, true) = (done, is_of_job) {
                state.last_join = Some((made.group, epoch));
                if needs_step {
                    state.errors.entry(GroupId::WORLD).or_insert(made.at);
                }
            }
            let is_of_all = made.kind == Kind::Resync && made.origin == GroupId::WORLD;
            if is_of_all {
                state.agreed_at = state.agreed_at.max(made.at);
            }
            // A subgroup's members may have gone back together, and left the job's other ranks.
            if made.kind == Kind::Resync
                && !state.is_apart
                && let Some(&at) = state.errors.get(&made.origin)
            {
                let latest = state.errors.entry(GroupId::WORLD).or_default();
                *latest = at.max(*latest);
            }
            if made.kind != Kind::Join {
                state.errors.retain(|&it, at| *at > made.at || !is_of_all && it != made.origin);
            }
            if made.kind == Kind::Collective && state.errors.is_empty() {
                state.resyncs.values_mut().for_each(|it| it.is_undone = false);
            }
        });
    }

    /// Comes as a request's error is handed to a caller that has been listening for it `since`.
    /// A caller that has asked for a resync meanwhile has ended the request itself.
    pub fn note_error(&self, made: Made, heard: Heard, error: Error, since: Time) -> Error {
        if let Error::Invalid(_) = error {
            self.post(DriverInput::Heard(heard));
            return error;
        }
        let polls_since = if made.kind == Kind::Message { POLLS_SINCE.get() } else { Time::NEVER };
        let since = since.min(polls_since).max(made.at);
        let resync = self.change(|state| {
            let resync = state.resyncs.get_mut(&made.group)?;
            resync.is_undone |=
                (resync.follows..resync.at).contains(&made.at) && resync.at <= since;
            Some(*resync)
        });
        let resync = resync.flatten().unwrap_or_default();
        // A close is how a listener is stopped, but also how a watchdog ends a step that hangs.
        let is_stopped = made.kind == Kind::Message
            && IS_LISTENER.get()
            && self.change(|it| it.closed_at).flatten() > Some(since);
        if resync.at <= since && !is_stopped {
            self.write(made.origin, heard);
        }
        match made.at < resync.at && resync.undone_before >= MOST_UNDONE {
            true => Error::Invalid(ENDLESS.into()),
            false => error,
        }
    }

    /// The same for an error or an interruption that is no request's outcome.
    pub fn note_interruption(&self, group: GroupId, origin: GroupId) {
        self.write(origin, Heard::in_group(group));
    }

    fn write(&self, origin: GroupId, heard: Heard) {
        let siblings = self.siblings();
        self.tell_of_calls_in(&siblings);
        self.keep(origin, heard);
        siblings.iter().for_each(|it| it.keep_anothers());
    }

    fn keep_anothers(&self) {
        self.post(DriverInput::CalledElsewhere);
        self.keep(GroupId::WORLD, Heard::in_group(GroupId::WORLD));
    }

    fn keep(&self, origin: GroupId, heard: Heard) {
        self.change(|it| it.has_joined.then(|| it.errors.insert(origin, now())));
        self.post(DriverInput::Heard(heard));
    }

    fn tell_of_calls_in(&self, siblings: &[Arc<Self>]) {
        let last_call = siblings.iter().map(|it| Time(it.last_call.load(Relaxed))).max();
        if last_call > self.change(|it| it.agreed_at) {
            self.post(DriverInput::CalledElsewhere);
        }
    }

    /// Whether only its own threads are its caller. A lone rank has no peer to fall out of step with.
    fn is_by_thread(&self) -> bool {
        self.size == 1 || self.seats[0].is_shared.load(SeqCst)
    }

    /// The other jobs of the same caller that are open.
    fn siblings(&self) -> Vec<Arc<Self>> {
        let Some(Some(threads)) = self.change(|it| (!it.is_apart).then(|| it.threads.clone()))
        else {
            return Vec::new();
        };
        let is_sibling = |other: &&Arc<Self>| {
            let (mut seats, it) = (self.seats.iter().zip(&other.seats), other.state.lock());
            let is_peer = seats.any(|(own, seat)| own.launch.is_some() && own.is_peer_of(seat));
            let has_callers = [self, other].iter().any(|it| it.is_by_thread());
            !(std::ptr::eq(self, &***other)
                || is_peer
                || it.is_apart
                || it.closed_at.is_some()
                || has_callers && it.threads.is_disjoint(&threads))
        };
        JOBS.lock().iter().filter(is_sibling).cloned().collect()
    }

    /// A job whose ranks have all joined anew is taken to be at its first call. But a caller that
    /// answers an error by joining again may mean to retry, beside a script that has been restarted.
    fn inherit(&self) {
        let Some((lineage, threads)) = self.change(|it| (it.lineage.clone(), it.threads.clone()))
        else {
            return;
        };
        let mut follows_an_error =
            self.size > 1 && self.siblings().iter().any(|it| it.has_errors());
        JOBS.lock().retain(|other| {
            let mut it = other.state.lock();
            let pairs = || self.seats.iter().flat_map(|a| other.seats.iter().map(move |b| (a, b)));
            let has_its_launch = pairs().any(|(a, b)| a.launch.is_some() && a.launch == b.launch);
            let has_its_lineage = lineage.is_some() && it.lineage == lineage;
            let has_its_seat =
                pairs().any(|(a, b)| a.launch.is_some() && a.is_in_job_of(b) && a.rank == b.rank);
            let takes_its_place = has_its_seat || it.closed_at.is_some() && has_its_lineage;
            let follows_it =
                it.closed_at.is_some() && has_its_launch && !it.threads.is_disjoint(&threads);
            follows_an_error |= (takes_its_place || follows_it || has_its_lineage && !it.is_apart)
                && !it.errors.is_empty();
            if takes_its_place {
                it.errors.clear();
            }
            // Fewer ranks cannot show that all are at one place.
            !(takes_its_place || follows_it && self.size >= other.size)
                || std::ptr::eq(self, &**other)
        });
        if follows_an_error {
            self.change(|it| it.errors.insert(GroupId::WORLD, Time::ZERO));
            self.post(DriverInput::FollowsAnError);
        }
    }

    /// A forked child may find the lock held, and has no part in its parent's jobs.
    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> Option<T> {
        let mut state = (!self.state.is_inherited()).then(|| self.state.lock())?;
        let result = change(&mut state);
        self.has_errors.store(!state.errors.is_empty(), SeqCst);
        Some(result)
    }

    /// The engine reads it before any later request or command.
    fn post(&self, input: DriverInput) {
        if !self.state.is_inherited()
            && let Some(inbox) = self.inbox.upgrade()
        {
            inbox.post(input);
        }
    }
}

impl State {
    /// Says whether it is the first.
    fn add_thread(&mut self, thread: u64) -> bool {
        let is_first = self.threads.last().is_none_or(|&it| it == ANY_THREAD);
        if self.threads.len() >= MOST_THREADS
            && let Some(&middle) = self.threads.iter().nth(MOST_THREADS / 2)
        {
            self.threads.remove(&middle);
        }
        self.threads.insert(thread);
        is_first
    }
}

/// Threads are numbered from 1, in the order of their first requests.
fn this_thread() -> u64 {
    static NEXT: AtomicU64 = AtomicU64::new(1);
    thread_local!(static NUMBER: Cell<u64> = Cell::new(NEXT.fetch_add(1, Relaxed)));
    NUMBER.get()
}
