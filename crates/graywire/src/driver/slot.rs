//! A future and its promise: where a request's outcome is left for its caller.
//!
//! A request ends when its [`Promise`] is dropped, and the buffers that the engine holds keep the
//! promise alive. So however the engine ends, by panic included, every waiter is woken, and none
//! while the engine can still touch its memory.
//!
//! Whatever ends other requests, as a join, an abandon or a stop does, has a promise that
//! [follows](Promise::follow) theirs. So when it returns, their memory is the caller's again. See
//! `journal/one-owner.md`.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{
    AtomicU64,
    Ordering::{Acquire, Relaxed, Release},
};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread::ThreadId;
use std::time::Duration;

use bytes::Bytes;
use graywire_engine::compute::DeviceMemory;
use graywire_engine::{Buffers, Delivery, Done, Lookout, Pieces, Request, SharedBuffer, Ticket};
use graywire_plan::Collective::{AllReduce, ReduceScatter};
use graywire_shm::bucket::{Buckets, LentInput};
use graywire_wire::Time;
use parking_lot::{Condvar, Mutex};

use crate::{Error, now};

/// A caller that waits in turns, or polls, is still waiting if it asks again within this time.
const BETWEEN_POLLS: Duration = Duration::from_secs(2);

/// A bucket that cannot be attached in this part of its call's deadline is staged like other memory.
const ATTACHING_PART: u32 = 8;

pub type Callback = Box<dyn FnOnce(Result<Done, Error>) + Send>;
type DeferredCall = Box<dyn FnOnce() + Send>;

/// The caller's end of a request.
#[derive(Default)]
pub struct CompletionSlot {
    outcome: OnceLock<(Result<Done, Error>, Time)>,
    /// A collective's place in the count of calls, and its step, once the engine has it.
    place: OnceLock<(u64, u64)>,
    ticket: OnceLock<Ticket>,
    /// The thread that has started it, if no other that waits for it is to drive.
    starter: OnceLock<ThreadId>,
    /// The span of the caller's latest wait for it. Only an operator reads that.
    awaited_from: AtomicU64,
    awaited_until: AtomicU64,
    held: Mutex<SlotState>,
    ended: Condvar,
}

#[derive(Default)]
struct SlotState {
    buffers: Option<Box<dyn Buffers>>,
    callbacks: Vec<Callback>,
}

/// The engine's end of a request.
pub struct Promise {
    slot: Option<Arc<CompletionSlot>>,
    result: OnceLock<Result<Done, Error>>,
    completions: Arc<Completions>,
    /// The promises that end no sooner than this one.
    followers: Mutex<Vec<Arc<Promise>>>,
}

/// The caller's buffers while the engine has them.
struct LentBuffers {
    buffers: Option<Box<dyn Buffers>>,
    /// `None` unless the input lies in a bucket.
    lent_input: Option<LentInput>,
    promise: Arc<Promise>,
}

/// What all of a driver's requests share.
pub struct Completions {
    why_closed: OnceLock<String>,
    /// How far the messages had got when the engine stopped.
    pub last_delivery: OnceLock<Delivery>,
    /// To the thread that runs the caller's code. It is started at once, since later there may be no thread to be had.
    deferred_calls: mpsc::Sender<DeferredCall>,
}

impl CompletionSlot {
    /// A request that never started.
    pub fn refused(mut request: Request, error: Error) -> Arc<Self> {
        let slot = Self { outcome: (Err(error), now()).into(), ..Self::default() };
        slot.held.lock().buffers = request.buffers_mut().map(take);
        Arc::new(slot)
    }

    pub fn is_done(&self) -> bool {
        self.outcome.get().is_some()
    }

    pub fn finished_at(&self) -> Option<Time> {
        self.outcome.get().map(|&(_, at)| at)
    }

    pub fn place(&self) -> Option<(u64, u64)> {
        self.place.get().copied()
    }

    pub fn ticket(&self) -> Option<Ticket> {
        self.ticket.get().copied()
    }

    /// Says that the calling thread may compute while another waits for this request, as one that completes its
    /// future does. That waiter has no core to itself, so the engine's thread drives for it.
    pub fn leave_to_thread(&self) {
        let _ = self.starter.set(std::thread::current().id());
    }

    pub fn may_drive(&self) -> bool {
        self.starter.get().is_none_or(|&it| it == std::thread::current().id())
    }

    pub fn take_buffers(&self) -> Option<Box<dyn Buffers>> {
        self.outcome.get().and_then(|_| self.held.lock().buffers.take())
    }

    /// Notes that the caller waits for the request from now `until` then.
    pub fn note_wait(&self, until: Time) {
        if !self.is_done() {
            let now = now();
            if self.awaited_since(now).is_none() {
                self.awaited_from.store(now.0, Relaxed);
            }
            self.awaited_until.fetch_max(until.max(now).0, Release);
        }
    }

    fn awaited_since(&self, now: Time) -> Option<Time> {
        let until = Time(self.awaited_until.load(Acquire));
        (until > Time::ZERO && now - until < BETWEEN_POLLS)
            .then(|| Time(self.awaited_from.load(Relaxed)))
    }

    /// Blocks, without driving, until the request ends or `until`.
    pub fn wait(&self, until: Time) -> Option<Result<Done, Error>> {
        if !self.is_done() {
            self.ended.wait_while_for(&mut self.held.lock(), |_| !self.is_done(), until - now());
        }
        self.result()
    }

    fn result(&self) -> Option<Result<Done, Error>> {
        self.outcome.get().map(|(result, _)| result.clone())
    }
}

impl Promise {
    pub fn set_place(&self, place: u64, label: Option<u64>) {
        if let Some(slot) = &self.slot {
            let _ = slot.place.set((place, label.unwrap_or(place)));
        }
    }

    pub fn set_ticket(&self, ticket: Ticket) {
        if let Some(slot) = &self.slot {
            let _ = slot.ticket.set(ticket);
        }
    }

    /// Since when the caller has been waiting for the request, if it is.
    pub fn awaited_since(&self, now: Time) -> Option<Time> {
        self.slot.as_ref()?.awaited_since(now)
    }

    pub fn is_for(&self, slot: &CompletionSlot) -> bool {
        self.slot.as_deref().is_some_and(|own| std::ptr::eq(own, slot))
    }

    /// Keeps this promise from ending until the `others` have. None of them may follow it in turn.
    pub fn follow<'a>(self: &Arc<Self>, others: impl Iterator<Item = &'a Arc<Promise>>) {
        others.for_each(|it| it.followers.lock().push(self.clone()));
    }

    /// Sets the result that the request will end with.
    pub fn set_result(&self, result: Result<Done, Error>) {
        let _ = self.result.set(result);
    }
}

impl Drop for Promise {
    fn drop(&mut self) {
        let Some(slot) = self.slot.take() else { return };
        let result = self.result.take().unwrap_or_else(|| Err(self.completions.stopped()));
        let mut held = slot.held.lock();
        let _ = slot.outcome.set((result.clone(), now()));
        for callback in held.callbacks.drain(..) {
            let result = result.clone();
            self.completions.defer(Box::new(move || callback(result)));
        }
        drop(held);
        slot.ended.notify_all();
        // Dropping buffers is the caller's code too, and in a binding it may wait for a lock.
        if let Some(orphan) = Arc::into_inner(slot).and_then(|slot| slot.take_buffers()) {
            self.completions.defer(Box::new(move || drop(orphan)));
        }
    }
}

impl Buffers for LentBuffers {
    fn is_private(&self) -> bool {
        graywire_shm::privacy::is_private(self.input())
    }
    fn note_loan(&self, lookout: Lookout) {
        graywire_os::fork::keep_whole(lookout);
    }
    fn input(&self) -> &[u8] {
        self.buffers.as_ref().map_or(&[], |buffers| buffers.input())
    }
    fn output(&mut self) -> &mut [u8] {
        self.buffers.as_mut().map_or(&mut [], |buffers| buffers.output())
    }
    fn lengths(&mut self) -> [usize; 2] {
        self.buffers.as_mut().map_or([0; 2], |buffers| buffers.lengths())
    }
    fn input_at<'a>(&'a self, bytes: Range<usize>, room: &'a mut [u8]) -> Option<&'a [u8]> {
        self.buffers.as_ref()?.input_at(bytes, room)
    }
    fn device(&self) -> Option<Arc<dyn DeviceMemory>> {
        self.buffers.as_ref()?.device()
    }
    fn meaning(&self) -> &str {
        self.buffers.as_ref().map_or("", |buffers| buffers.meaning())
    }
    fn lend_input(&mut self) -> Option<Bytes> {
        self.lent_input.as_ref().map(LentInput::bytes)
    }
    fn keep_result(&self, result: &mut Pieces) {
        self.lent_input.iter().for_each(|it| it.keep_result(result));
    }
    fn as_shared(&mut self) -> Option<&mut SharedBuffer> {
        self.buffers.as_mut()?.as_shared()
    }
}

impl Drop for LentBuffers {
    fn drop(&mut self) {
        if !matches!(self.promise.result.get(), Some(Ok(_))) {
            self.lent_input.take().into_iter().for_each(LentInput::withdraw);
        }
        self.buffers.iter_mut().for_each(|buffers| buffers.release());
        if let Some(slot) = &self.promise.slot {
            slot.held.lock().buffers = self.buffers.take();
        }
    }
}

impl Completions {
    pub fn start() -> std::io::Result<Self> {
        let (deferred_calls, queue) = mpsc::channel::<DeferredCall>();
        let work = || queue.into_iter().for_each(|call| drop(catch_unwind(AssertUnwindSafe(call))));
        std::thread::Builder::new().name("graywire-calls".into()).spawn(work)?;
        Ok(Self { why_closed: OnceLock::new(), last_delivery: OnceLock::new(), deferred_calls })
    }

    /// Makes two ends that belong to no request yet.
    pub fn promise(self: &Arc<Self>) -> (Arc<CompletionSlot>, Arc<Promise>) {
        let (slot, result, followers) = <(Arc<CompletionSlot>, _, _)>::default();
        let promise =
            Promise { slot: Some(slot.clone()), result, completions: self.clone(), followers };
        (slot, Arc::new(promise))
    }

    /// Makes the two ends of a request, and the request as the engine must be given it. A bucket
    /// that is detached may use up a part of the `deadline`.
    pub fn accept(
        self: &Arc<Self>,
        mut request: Request,
        buckets: &Buckets,
        deadline: Duration,
    ) -> (Arc<CompletionSlot>, Arc<Promise>, Request) {
        let (slot, promise) = self.promise();
        let lent_input = match &request {
            Request::Collective(call, buffers)
                if matches!(call.collective, AllReduce | ReduceScatter) =>
            {
                buckets.lend(buffers.input(), deadline / ATTACHING_PART)
            }
            _ => None,
        };
        if let Some(buffers) = request.buffers_mut() {
            let promise = promise.clone();
            *buffers = Box::new(LentBuffers { buffers: Some(take(buffers)), lent_input, promise });
        }
        (slot, promise, request)
    }

    pub fn on_done(&self, slot: &CompletionSlot, callback: Callback) {
        let mut held = slot.held.lock();
        match slot.result() {
            Some(result) => self.defer(Box::new(move || callback(result))),
            None => held.callbacks.push(callback),
        }
    }

    pub fn close(&self, reason: String) {
        let _ = self.why_closed.set(reason);
    }

    pub fn is_closed(&self) -> bool {
        self.why_closed.get().is_some()
    }

    /// What a request that the engine will never finish ends with.
    pub fn stopped(&self) -> Error {
        Error::Stopped(self.why_closed.get().map_or("its engine broke down", String::as_str).into())
    }

    fn defer(&self, deferred_call: DeferredCall) {
        let _ = self.deferred_calls.send(deferred_call);
    }
}

fn take(buffers: &mut Box<dyn Buffers>) -> Box<dyn Buffers> {
    std::mem::replace(buffers, Box::new(Vec::new()))
}
