//! A group of ranks that make collective calls together.

mod exit;
mod subgroups;

use std::sync::{Arc, mpsc};
use std::time::Duration;

use graywire_engine::{Done, Engine, Event, FencedCall, GroupId, Request, Snapshot, StreamEnd};
use graywire_plan::{Layout, Member};
use graywire_sum::SumMode;
use graywire_wire::{Rank, Time};

use self::exit::DriverGuard;
use crate::driver::record::{Kind, Made, Record, Seat};
use crate::driver::{CompletionSlot, Driver, Identity};
use crate::{Error, Handle, Settings, Venue, now};

/// How many events a subscriber may fall behind before it misses some.
const SUBSCRIPTION_EVENTS: usize = 1 << 14;

/// One rank's end of a group of ranks.
///
/// Clones are cheap and share the group. All of a process's communicators share one engine, which
/// closes when the last of them is dropped.
#[derive(Clone)]
pub struct Communicator {
    process: Arc<DriverGuard>,
    group: GroupId,
    /// The communicator that this one was shrunk from, however many times; otherwise itself.
    origin: GroupId,
    _group_guard: Option<Arc<GroupGuard>>,
    members: Arc<[Rank]>,
    member: Member,
    deadline: Duration,
    sum: SumMode,
    step: Option<u64>,
}

/// Lets the engine put a subgroup away when its last clone is dropped.
struct GroupGuard(Arc<Driver>, GroupId);

impl Drop for GroupGuard {
    fn drop(&mut self) {
        self.0.release(self.1);
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Start {
    /// The library goes on to make the first join.
    Whole,
    /// The caller does.
    Bare,
    /// The same, and no other job hears of its errors.
    Apart,
}

impl Communicator {
    /// Joins the job that the launcher's variables describe.
    pub fn from_env() -> Result<Self, Error> {
        Self::init(Settings::from_env()?)
    }

    /// Joins the job, and returns the communicator of all its ranks once they have all joined.
    ///
    /// If another process held this rank before, this one replaces it, and returns once the
    /// survivors have called [`recover`](Self::recover) or [`resync_at`](Self::resync_at). No
    /// collective then runs until every member, this one included, has called `resync_at`.
    pub fn init(settings: Settings) -> Result<Self, Error> {
        Self::connect_and_join(settings)
    }

    /// Takes this rank's place in the job and starts its engine, but leaves the first
    /// [`recover`](Self::recover) to the caller, who can thus observe or interrupt it. That has what
    /// this call has left of the settings' `join_timeout`.
    pub fn connect(settings: Settings) -> Result<Self, Error> {
        let timeout = settings.join_timeout;
        Self::connect_within(settings, timeout)
    }

    /// The same, with `timeout` for the start. Later joins have the settings' own.
    pub fn connect_within(settings: Settings, timeout: Duration) -> Result<Self, Error> {
        Self::take_place(settings, timeout, Start::Bare)
    }

    /// For bindings: the same for a job that shares no errors with the process's others, not even
    /// that of its start. Its caller answers for that.
    #[doc(hidden)]
    pub fn connect_apart(settings: Settings, timeout: Duration) -> Result<Self, Error> {
        Self::take_place(settings, timeout, Start::Apart).inspect(|it| it.record().set_apart())
    }

    pub(crate) fn take_place(
        settings: Settings,
        timeout: Duration,
        start: Start,
    ) -> Result<Self, Error> {
        settings.check()?;
        let (seat, Settings { size, rank, deadline, sum, .. }) = (Seat::new(&settings), &settings);
        let (members, member, deadline, sum) = ((0..*size).collect(), *rank, *deadline, *sum);
        let venue = Venue::of(&settings).map(|it| it.for_start(start == Start::Whole));
        let driver = Driver::start(settings, venue.map(Venue::turn).unwrap_or_default(), timeout)
            .inspect_err(|it| {
            if start != Start::Apart {
                seat.note_error(it);
            }
        })?;
        let record = Record::new(seat, &driver);
        let world = Self {
            group: GroupId::WORLD,
            origin: GroupId::WORLD,
            _group_guard: None,
            members,
            member,
            deadline,
            sum,
            step: None,
            process: Arc::new(DriverGuard(driver, record)),
        };
        venue.into_iter().for_each(|it| world.count_at(it));
        exit::flush_at_exit(&world.process);
        if let Some(feed) = crate::feed::observer(world.rank(), world.settings().key) {
            world.observe(feed);
        }
        Ok(world)
    }

    /// This rank's number in this communicator.
    pub fn rank(&self) -> Member {
        self.member
    }

    /// How many members there are.
    pub fn size(&self) -> u32 {
        self.members.len() as u32
    }

    /// Each member's rank in the job.
    pub fn members(&self) -> &[Rank] {
        &self.members
    }

    /// The name under which events and snapshots speak of this communicator.
    pub fn group(&self) -> GroupId {
        self.group
    }

    /// Where all the job's ranks sit.
    pub fn layout(&self) -> &Layout {
        &self.identity().layout
    }

    /// The settings in force, with the key and the store's address filled in.
    pub fn settings(&self) -> &Settings {
        &self.identity().settings
    }

    /// How many processes held this rank before this one.
    pub fn incarnation(&self) -> u32 {
        self.identity().incarnation
    }

    /// Whether this process took over from another, and so must take its state from a peer.
    pub fn is_replacement(&self) -> bool {
        self.incarnation() > 0
    }

    /// Whether this is a forked child's copy, whose every request ends with [`Error::Stopped`].
    pub fn is_inherited(&self) -> bool {
        self.driver().is_inherited()
    }

    /// How this communicator's typed calls add floats.
    pub fn sum(&self) -> SumMode {
        self.sum
    }

    /// The same communicator, whose calls are labelled `step` in errors and events.
    pub fn at_step(&self, step: u64) -> Self {
        Self { step: Some(step), ..self.clone() }
    }

    /// How long its calls may take.
    pub fn deadline(&self) -> Duration {
        self.deadline
    }

    /// For how much longer its deadline will be cut short because this rank has had to wait for a core: 15 s at most. A
    /// loop that retries only so often should let that pass before it gives up.
    pub fn shortened_for(&self) -> Result<Duration, Error> {
        self.driver().shortened_for(self.deadline)
    }

    /// The longest wait for a core that this rank's last call, or one that overlapped it, allowed for by giving up sooner.
    pub fn allowed_wait(&self) -> Result<Duration, Error> {
        self.driver().allowed_wait()
    }

    /// The same communicator, whose calls end within `deadline`.
    pub fn with_deadline(&self, deadline: Duration) -> Self {
        Self { deadline, ..self.clone() }
    }

    /// The same communicator, whose typed calls add floats in this way.
    pub fn with_sum(&self, sum: SumMode) -> Self {
        Self { sum, ..self.clone() }
    }

    /// Refuses a request that makes no sense, as the blocking calls do before they count it.
    pub fn check(&self, request: &mut Request) -> Result<(), Error> {
        match *request {
            Request::Collective(ref call, ref mut buffers) => {
                call.check(&mut **buffers, self.member, self.size()).map_err(Error::Invalid)
            }
            Request::Send { to: peer, .. }
            | Request::Deliver { to: peer, .. }
            | Request::Receive { from: Some(peer), .. }
                if peer >= self.size() =>
            {
                Err(Error::Invalid(format!("there is no member {peer} among {}", self.size())))
            }
            _ => Ok(()),
        }
    }

    /// Starts any request and returns at once. A join has the settings' `join_timeout` to end in,
    /// and anything else this communicator's deadline.
    ///
    /// A collective that does not pass [`check`](Self::check) is counted, and fails on every member. One that is
    /// made before the first join has ended has no place in the count yet, so it fences this rank until all resync.
    pub fn submit(&self, request: Request) -> Handle {
        let deadline = self.deadline_for(&request);
        self.submit_within(request, deadline)
    }

    /// Starts any request, to end within `deadline`.
    pub fn submit_within(&self, request: Request, deadline: Duration) -> Handle {
        let made = self.make(&request);
        self.handle(self.driver().submit(self.group, self.label(request), deadline), made)
    }

    /// Runs any request to its end. It is quicker than `submit` and `wait`, since the caller does
    /// the engine's work itself and no other thread need wake.
    pub fn run(&self, request: Request) -> Result<Done, Error> {
        self.run_for(request, Duration::MAX).wait()
    }

    /// Like [`run`](Self::run), but returns after `patience` even if the request is still under way,
    /// so that the caller can look for signals.
    pub fn run_for(&self, request: Request, patience: Duration) -> Handle {
        let deadline = self.deadline_for(&request);
        let mut request = self.label(request);
        if let Err(error) = self.check(&mut request) {
            return self.refuse(request, error);
        }
        let made = self.make(&request);
        self.handle(self.driver().run(self.group, request, deadline, made.at + patience), made)
    }

    /// Ends a request with this `error`, without starting or counting it.
    pub fn refuse(&self, request: Request, error: Error) -> Handle {
        let made = self.describe(&request);
        self.handle(CompletionSlot::refused(request, error), made)
    }

    /// Waits until every member, or its replacement, has called this too. After [`Error::Failed`] or
    /// [`Error::Fenced`] nothing else works until it has.
    ///
    /// Each member's n-th collective runs with every other's n-th, failed ones included. If this one
    /// has made fewer than another, its next ones fail until it has made as many.
    ///
    /// Returns how many collectives the communicator has committed in all. A member that was fenced
    /// must then [`acknowledge`](Self::acknowledge).
    pub fn recover(&self) -> Result<u64, Error> {
        self.join(Request::Join)
    }

    /// Stands in for a [`recover`](Self::recover), and says so, if this member's collectives have failed only because it
    /// was behind. It waits for nobody, so its next call hears of any later failure even if the others have given up.
    pub fn resume(&self) -> Result<bool, Error> {
        self.driver().command(|engine, _| engine.resume(self.group))
    }

    /// Says how each collective that was fenced here ended for the others, as [`recover`](Self::recover)
    /// has learnt. Until the caller has taken this list, or resynced, its collectives are counted and
    /// end as [`Error::Fenced`].
    ///
    /// It must treat a call that did not commit as the others treat [`Error::Failed`], and must not repeat one
    /// that did: all members then need [`resync_at`](Self::resync_at), unless they retry in place.
    /// If an end is not known, this is [`Error::Fenced`] too, and only a resync can go on.
    pub fn acknowledge(&self) -> Result<Vec<FencedCall>, Error> {
        let calls = self.driver().command(|engine, _| engine.acknowledge(self.group));
        calls.flatten().inspect_err(|_| self.note_error())
    }

    /// What [`acknowledge`](Self::acknowledge) would say, or `None` if there is nothing to acknowledge.
    pub fn fenced_calls(&self) -> Result<Option<Vec<FencedCall>>, Error> {
        self.driver().command(|engine, _| engine.fenced_calls(self.group))
    }

    /// How many collectives have been called, whatever their ends, and so the next one's place among all
    /// members' calls.
    pub fn calls(&self) -> Result<u64, Error> {
        self.driver().command(|engine, _| engine.calls(self.group))
    }

    /// Counts a collective among the fenced calls, because its caller was interrupted and may not have heard
    /// how it ended. It must have ended, as it has after [`abandon`](Self::abandon).
    pub fn fence(&self, call: &Handle) {
        let committed = match call.wait() {
            Ok(_) => Some(true),
            Err(Error::Failed { .. } | Error::ResyncNeeded) => Some(false),
            Err(_) => return,
        };
        if let Some((place, step)) = call.slot.place() {
            self.unacknowledge(&[FencedCall { place, step, committed }]);
        }
    }

    /// Puts back what [`acknowledge`](Self::acknowledge) has said, for a caller that may not have heard it.
    pub fn unacknowledge(&self, calls: &[FencedCall]) {
        let fence =
            |engine: &mut Engine, _| calls.iter().for_each(|&it| engine.fence(self.group, it));
        self.note_error();
        // A stopped engine takes no calls anyway.
        let _ = self.driver().command(fence);
    }

    /// Fences a caller that may not have heard that its [`resync`](Self::resync) succeeded, and breaks its streams, until the next.
    pub fn miss_resync(&self) {
        self.note_error();
        let _ = self.driver().command(|engine, _| engine.miss_resync(self.group));
    }

    /// Waits until every member has called this too, even if the communicator is whole. Their next collectives
    /// then run together, however many each has made.
    ///
    /// Meanwhile the others' collectives fail. It is [`Error::ResyncNeeded`] after a replacement,
    /// and whenever the members [may be at different steps](Request::Resync).
    pub fn resync(&self) -> Result<u64, Error> {
        self.join(Request::Resync)
    }

    /// A [`resync`](Self::resync) in which each member says which `step` it will do next. If they
    /// differ, all get [`Error::StepMismatch`], which tells a replacement where the others are.
    pub fn resync_at(&self, step: u64) -> Result<u64, Error> {
        self.join(Request::ResyncAt(step))
    }

    /// Whether no call succeeds until every member has called [`resync_at`](Self::resync_at) with
    /// one step, as after a replacement, or an error in a program with subgroups or messages.
    pub fn must_resync(&self) -> Result<bool, Error> {
        self.driver().command(|engine, _| engine.must_resync(self.group))
    }

    /// For bindings: whether it takes calls, as far as this rank knows.
    #[doc(hidden)]
    pub fn is_whole(&self) -> Result<bool, Error> {
        self.driver().command(|engine, _| engine.is_whole(self.group))
    }

    /// Ends this communicator's unfinished calls at once: here as fenced, and elsewhere as failed.
    pub fn abandon(&self) {
        if self.driver().command(|engine, _| engine.has_requests(self.group)) == Ok(true) {
            self.note_error();
        }
        self.driver().abandon(self.group);
    }

    /// Takes the access link that the job's rank `link` prefers out of service for the whole job, or ends that.
    pub fn drain(&self, link: Rank, drained: bool) -> Result<(), Error> {
        if link >= self.layout().size() {
            return Err(Error::Invalid(format!("there is no link {link}")));
        }
        let link = self.driver().identity().nics.homes_of(link)[0];
        let version = graywire_control::drain_version();
        self.driver().command(|engine, now| {
            engine.drain(now, link, drained, engine.next_drain_version(link, version))
        })
    }

    /// The label of the latest collective that has been called, even if it was refused.
    pub fn last_step(&self) -> Option<u64> {
        // Unlike a look at the engine, a command comes after the requests that are queued for it.
        let snapshot = self.driver().command(|engine, _| engine.snapshot()).ok()?;
        snapshot.groups.iter().find(|group| group.group == self.group)?.step
    }

    /// The engine's present state.
    pub fn snapshot(&self) -> Result<Snapshot, Error> {
        self.driver().inspect(|engine| engine.snapshot())
    }

    /// The engine's events from now on, stamped by [`now`]'s clock. A subscriber that
    /// falls far behind misses some, since the engine never waits.
    pub fn subscribe(&self) -> mpsc::Receiver<(Time, Event)> {
        let (sender, receiver) = mpsc::sync_channel(SUBSCRIPTION_EVENTS);
        self.observe(move |time, event| drop(sender.try_send((time, event.clone()))));
        receiver
    }

    /// Shows `observer` every event from now on. It runs inside the engine's loop, so it must be
    /// quick and must not call into any communicator.
    pub fn observe(&self, observer: impl FnMut(Time, &Event) + Send + 'static) {
        self.driver().observe(Box::new(observer));
    }

    /// Waits until every message that this process has sent has reached its receiver's process, its deadline has
    /// passed or its receiver has exited. One that was sent with no deadline is given this communicator's.
    ///
    /// It fails if one that was sent OK may not have arrived, unless a [`resync`](Self::resync) has discarded it.
    pub fn flush(&self) -> Result<(), Error> {
        self.flush_for(now(), Duration::MAX).unwrap_or(Ok(()))
    }

    /// Goes on with a [`flush`](Self::flush) that `began` then, but gives `None` after `patience`, so that the
    /// caller can look for signals.
    pub fn flush_for(&self, began: Time, patience: Duration) -> Option<Result<(), Error>> {
        let flushed = self.driver().flush(began + self.deadline, now() + patience)?;
        Some(flushed.inspect_err(|_| self.note_error()))
    }

    /// Leaves the job, with all of this process's communicators, after a [`flush`](Self::flush), whose error it returns.
    pub fn close(&self) -> Result<(), Error> {
        let flushed = self.flush();
        self.abort();
        flushed
    }

    /// Leaves the job without waiting for its messages. It lingers briefly so that what the
    /// other ranks still need from this one gets out. Unfinished calls end with an error.
    pub fn abort(&self) {
        self.record().close();
        self.driver().close();
    }

    /// Leaves after a first join that has failed. It lingers only for what is left of the start's timeout.
    pub fn give_up(&self) {
        self.driver().give_up();
        self.record().close();
    }

    /// Lets the send or the receive that this communicator has started as `handle` last `time` more at most. It then
    /// times out as at its deadline. This replaces any earlier limit of its own.
    pub fn limit(&self, handle: &Handle, time: Duration) {
        self.driver().limit(self.group, &handle.slot, time);
    }

    /// The same for all this communicator's sends and receives, and for its messages that have yet to arrive.
    pub fn limit_all(&self, time: Duration) {
        // A stopped engine has none.
        let _ = self.driver().command(|engine, now| engine.limit(self.group, None, now + time));
    }

    /// Breaks a stream as a timeout would. That is for a caller who cannot tell whether a send or a receive took effect.
    pub fn break_stream(&self, stream: StreamEnd) {
        self.note_error();
        // A stopped engine has none.
        let _ = self.driver().command(|engine, now| engine.break_stream(now, self.group, stream));
    }

    /// Whether this send or receive would fail for want of a [`recover`](Self::recover). One whose message is here
    /// does not, nor does one that members' orderly exits do not concern.
    pub fn needs_recovery(&self, request: &Request) -> bool {
        self.driver().command(|engine, _| engine.needs_recovery(self.group, request)) != Ok(false)
    }

    /// For bindings: says that the caller has been handed an error or an interruption that no
    /// [`Handle`] has returned, and so may go on from anywhere.
    #[doc(hidden)]
    pub fn note_error(&self) {
        self.record().note_interruption(self.group, self.origin);
    }

    /// For bindings that give each job a launch of their own making. Jobs of one `lineage` take
    /// each other's place in the caller's program. It must come before the first join.
    #[doc(hidden)]
    pub fn set_lineage(&self, lineage: &str) {
        self.record().set_lineage(lineage);
    }

    /// For bindings whose ranks have met elsewhere: makes this job the latest at that `venue`.
    #[doc(hidden)]
    pub fn count_at(&self, venue: Venue) {
        venue.begin(self.record().clone());
    }

    /// For bindings: has this job share errors with all others that say so, whichever threads use them.
    #[doc(hidden)]
    pub fn share_with_all_threads(&self) {
        self.record().share_with_all_threads();
    }

    /// Has this rank's log lines about the communicator give its `name`.
    pub fn set_name(&self, name: &str) {
        self.driver().set_name(self.group(), name);
    }

    fn join(&self, request: Request) -> Result<u64, Error> {
        match self.run(request)? {
            Done::Joined { committed, .. } => Ok(committed),
            other => Err(Error::Stopped(format!("a join ended as {other:?}"))),
        }
    }

    pub(crate) fn driver(&self) -> &Arc<Driver> {
        &self.process.0
    }

    fn record(&self) -> &Arc<Record> {
        &self.process.1
    }

    fn describe(&self, request: &Request) -> Made {
        Made { group: self.group, origin: self.origin, kind: Kind::of(request), at: now() }
    }

    fn make(&self, request: &Request) -> Made {
        let made = self.describe(request);
        self.record().note_request(made);
        made
    }

    fn handle(&self, slot: Arc<CompletionSlot>, made: Made) -> Handle {
        Handle { driver: self.driver().clone(), slot, record: self.record().clone(), made }
    }

    fn identity(&self) -> &Identity {
        self.driver().identity()
    }

    fn deadline_for(&self, request: &Request) -> Duration {
        match request {
            Request::Join | Request::Resync | Request::ResyncAt(_) | Request::Shrink { .. } => {
                self.driver().take_join_timeout()
            }
            _ => self.deadline,
        }
    }

    fn label(&self, mut request: Request) -> Request {
        if let Request::Collective(call, _) = &mut request {
            call.step = call.step.or(self.step);
        }
        request
    }
}
