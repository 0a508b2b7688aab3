//! The dataflow executor: runs the tasks of one epoch's collectives as their inputs arrive, and bounds
//! what they have in flight with windows and credits.

mod planning;
mod splits;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use graywire_multipath::Class;
use graywire_plan::{Action, Cursor, FlowClass, Input, Member};
use graywire_sum::Packing;
use graywire_wire::Time;
use rustc_hash::FxHashMap;

use self::splits::Splits;
use super::Resources;
use super::deferred::DeferredSends;
use super::membership::SendContext;
use super::run::{Arrival, Halt, Piece, Run};
use super::runnable::Runnable;
use crate::entry::encode;
use crate::garbage::Garbage;
use crate::message::{Label, MessageKind};
use crate::outcome::CallDigest;
use crate::{Buffers, Call, Ticket};

/// What a piece that is only passed on or kept costs of a turn's budget.
const HANDLING_BYTES: usize = 256;
/// A call with less than this for each owner is not cut into channels, and so uses one rail.
const SMALL_CALL_BYTES: usize = 8 << 10;
/// In a larger job than this, a channel has two levels, and so fewer owners than servers.
const MOST_OWNERS: usize = 32;

/// A call whose outcome is not known yet.
pub(super) struct PendingCall {
    pub ticket: Ticket,
    pub call: Call,
    pub digest: CallDigest,
    /// How many calls came before it.
    pub place: u64,
    pub called_at: Time,
    pub deadline: Duration,
    /// How much longer than usual its outcome may take to settle.
    pub settling_delay: Duration,
    /// `None` until its planning begins. It comes before the buffers, so that its lease ends first.
    pub run: Option<Box<Run>>,
    pub buffers: Box<dyn Buffers>,
}

/// What the outcome protocol must hear of.
pub(super) enum CallProgress {
    Held(u64, CallDigest),
    /// A piece for this number from this member does not fit this member's call.
    SizeMismatch(u64, Member),
}

/// How much may be done in one turn.
pub(crate) struct Budget {
    /// Bytes that may be copied or reduced.
    pub work_bytes: usize,
    /// Bytes that may be fed to the network.
    pub network_bytes: usize,
    /// Whether partial sums should spare the processor or the links.
    pub packing: Packing,
}

pub(super) struct Executor {
    resources: Resources,
    staging_bytes: usize,
    rooted_bytes: usize,
    /// The number of the first of `pending`.
    first: u64,
    pending: VecDeque<PendingCall>,
    /// The numbers of the calls that expire no later than any after them: a monotonic queue, as for a sliding minimum.
    pressing: VecDeque<u64>,
    /// The numbers below this have been planned.
    planned: u64,
    /// Where the plan of that number goes on, if it has begun.
    cursor: Cursor,
    /// Pieces that came before their collectives were planned.
    early: BTreeMap<u64, VecDeque<(Member, MessageKind, Bytes)>>,
    /// The highest number of which there has been an offer among those.
    latest_offer: u64,
    /// Bytes staged for each local peer and not yet credited.
    staged: FxHashMap<Member, usize>,
    /// Bytes of each local peer's that have been used and not yet credited.
    owed: BTreeMap<Member, usize>,
    /// The local peers that take offers.
    pub readers: BTreeSet<Member>,
    /// Where offered slices are fetched to.
    scratch: Vec<u8>,
    runnable: Runnable,
    deferred: DeferredSends,
    splits: Splits,
    progress: VecDeque<CallProgress>,
}

impl Executor {
    pub fn new(resources: Resources) -> Self {
        let network = resources.network;
        Self {
            resources,
            readers: BTreeSet::new(),
            scratch: Vec::new(),
            staging_bytes: network.sizes().staging_bytes,
            rooted_bytes: network.sizes().rooted_bytes,
            deferred: DeferredSends::new(network.sizes().reserve_bytes),
            runnable: Runnable::default(),
            splits: Splits::default(),
            first: 1,
            pending: VecDeque::new(),
            pressing: VecDeque::new(),
            planned: 1,
            cursor: Cursor::default(),
            early: BTreeMap::new(),
            latest_offer: 0,
            staged: FxHashMap::default(),
            owed: BTreeMap::new(),
            progress: VecDeque::new(),
        }
    }

    pub fn shed(&mut self) {
        self.scratch = Vec::new();
        self.pending.shrink_to_fit();
        self.pressing.shrink_to_fit();
    }

    /// Whether it has no call and no piece.
    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
            && self.early.is_empty()
            && self.splits.is_empty()
            && self.deferred.is_empty()
    }

    /// Has a new executor number its calls from `first`.
    pub fn skip_to(&mut self, first: u64) {
        (self.first, self.planned) = (first, first);
    }

    /// Frees what is left at the end of an epoch.
    pub fn discard(self, garbage: &mut Garbage) {
        self.early.into_values().for_each(|pieces| garbage.add(pieces));
        self.deferred.discard(garbage);
    }

    /// The number that the next call will have.
    pub fn next_number(&self) -> u64 {
        self.first + self.pending.len() as u64
    }

    pub fn pending(&self) -> impl Iterator<Item = (u64, &PendingCall)> {
        (self.first..).zip(&self.pending)
    }

    pub fn get(&self, number: u64) -> Option<&PendingCall> {
        self.pending.get(number.checked_sub(self.first)? as usize)
    }

    /// How many pieces of the oldest call's result are still to come from other members.
    pub fn awaited_pieces(&self) -> usize {
        self.pending.front().and_then(|it| it.run.as_ref()).map_or(0, |run| run.awaited_pieces())
    }

    /// The call whose deadline comes first.
    pub fn pressing(&self) -> Option<&PendingCall> {
        self.get(*self.pressing.front()?)
    }

    pub fn push(&mut self, pending: PendingCall) {
        let expires_at = |number: u64| self.pending[(number - self.first) as usize].expires_at();
        while self.pressing.pop_back_if(|last| pending.expires_at() < expires_at(*last)).is_some() {
        }
        self.pressing.push_back(self.next_number());
        self.pending.push_back(pending);
    }

    pub fn bring_forward(
        &mut self,
        deadline_of: impl Fn(Ticket) -> Option<Duration>,
        delay: Duration,
    ) {
        self.pressing.clear();
        for mut call in std::mem::take(&mut self.pending) {
            call.deadline =
                deadline_of(call.ticket).map_or(call.deadline, |it| it.min(call.deadline));
            call.settling_delay = call.settling_delay.max(delay);
            self.push(call);
        }
    }

    /// Removes the oldest call, if its number is below `limit`.
    pub fn pop_below(&mut self, limit: u64) -> Option<(u64, PendingCall)> {
        let pending = (self.first < limit).then(|| self.pending.pop_front())??;
        self.first += 1;
        self.runnable.forget_below(self.first);
        self.pressing.pop_front_if(|number| *number < self.first);
        self.planned = self.planned.max(self.first);
        Some((self.first - 1, pending))
    }

    /// Takes a piece or an offer.
    pub fn handle_data(
        &mut self,
        from: Member,
        kind: MessageKind,
        body: Bytes,
        context: &mut SendContext<'_>,
    ) {
        let (MessageKind::Piece(Label { number, signature, .. })
        | MessageKind::Offer { number, signature }) = kind
        else {
            return;
        };
        if number >= self.planned {
            if matches!(kind, MessageKind::Offer { .. }) {
                self.latest_offer = self.latest_offer.max(number);
            }
            return self.early.entry(number).or_default().push_back((from, kind, body));
        }
        let index = number.checked_sub(self.first);
        let arrival = match index.and_then(|index| self.pending.get_mut(index as usize)) {
            Some(PendingCall { digest, run: Some(run), .. }) if digest.signature == signature => {
                let arrival = match kind {
                    MessageKind::Piece(Label { tag, partial, staged, .. }) => run.accept(
                        from,
                        tag,
                        Piece { bytes: body, partial, staged_by: staged.then_some(from) },
                    ),
                    _ => run.accept_offer(from, context.membership.rank_of(from), &body),
                };
                self.runnable.kind(number, run);
                if arrival == Arrival::Accepted && run.is_finished() {
                    self.progress.push_back(CallProgress::Held(number, *digest));
                }
                arrival
            }
            Some(_) => Arrival::Foreign,
            None => Arrival::Duplicate,
        };
        match arrival {
            Arrival::Accepted => {}
            Arrival::Duplicate => context.effects.stale_messages += 1,
            Arrival::Foreign => self.progress.push_back(CallProgress::SizeMismatch(number, from)),
        }
    }

    pub fn handle_credit(&mut self, from: Member, bytes: u64) {
        let staged = self.staged.entry(from).or_default();
        *staged = staged.saturating_sub(bytes as usize);
    }

    pub fn poll_progress(&mut self) -> Option<CallProgress> {
        self.progress.pop_front()
    }

    /// Runs tasks until none is ready or the budget is spent.
    pub fn work(&mut self, budget: &mut Budget, context: &mut SendContext<'_>) {
        // Reducing what has arrived frees memory and feeding keeps the link busy; staging can wait.
        const PRIORITY: [FlowClass; 3] = [FlowClass::Free, FlowClass::Feed, FlowClass::Stage];
        self.take_early(budget, context);
        while budget.work_bytes > 0 {
            self.deferred.send_excess(&mut budget.network_bytes, context);
            let ready = |pace| Some((self.find_ready(pace, budget)?, pace));
            // To stage a lent input costs nothing, and lets the peers go on while this rank is not running.
            let is_lent = |&(index, _): &(usize, _)| {
                self.pending[index].run.as_ref().is_some_and(|run| run.lent.is_some())
            };
            let first = ready(FlowClass::Stage).filter(is_lent);
            let Some((index, pace)) = first.or_else(|| PRIORITY.into_iter().find_map(ready)) else {
                self.deferred.send_any(&mut budget.network_bytes, context);
                break;
            };
            self.execute(index, pace, budget, context);
            if let Some(run) = &self.pending[index].run {
                self.runnable.kind(self.first + index as u64, run);
            }
        }
        for (peer, bytes) in std::mem::take(&mut self.owed) {
            context.say(peer, MessageKind::Credit(bytes as u64));
        }
    }

    /// Takes the pieces that came early, of calls that now have plans. All of a broadcast may have.
    fn take_early(&mut self, budget: &mut Budget, context: &mut SendContext<'_>) {
        while budget.work_bytes > 0
            && let Some(mut early) = self.early.first_entry().filter(|it| *it.key() < self.planned)
        {
            let number = *early.key();
            let Some((from, kind, body)) = early.get_mut().pop_front() else {
                early.remove();
                continue;
            };
            let run = self.get(number).and_then(|pending| pending.run.as_ref());
            let is_read = matches!(kind, MessageKind::Offer { .. })
                || run.is_some_and(|it| it.results.is_compacted());
            let touched_bytes = if is_read { body.len() } else { HANDLING_BYTES };
            budget.work_bytes = budget.work_bytes.saturating_sub(touched_bytes);
            self.handle_data(from, kind, body, context);
        }
    }

    /// The place in `pending` of a call that can run a task of this pace now.
    fn find_ready(&self, pace: FlowClass, budget: &Budget) -> Option<usize> {
        let index = (self.runnable.first(pace)? - self.first) as usize;
        let (task, has_inputs) = self.pending[index].run.as_ref()?.peek(pace)?;
        let has_credit =
            |peer| self.staged.get(peer).is_none_or(|&bytes| bytes < self.staging_bytes);
        let allowed = match pace {
            FlowClass::Stage => task.to.iter().all(has_credit),
            FlowClass::Feed => budget.network_bytes > 0,
            FlowClass::Free => true,
        };
        (has_inputs && allowed).then_some(index)
    }

    fn execute(
        &mut self,
        index: usize,
        pace: FlowClass,
        budget: &mut Budget,
        context: &mut SendContext<'_>,
    ) {
        let (number, me) = (self.first + index as u64, context.membership.me);
        let PendingCall { run: Some(run), call, digest, buffers, .. } = &mut self.pending[index]
        else {
            return;
        };
        let repay = |piece: &Piece| {
            if let Some(peer) = piece.staged_by {
                *self.owed.entry(peer).or_default() += piece.bytes.len();
            }
        };
        let nought = call.is_rendezvous().then(|| vec![0]);
        let input = nought.as_ref().map_or(&**buffers, |it| it);
        let (is_compacted, is_lent) = (run.results.is_compacted(), run.lent.is_some());
        let (task, piece) = match run.execute(
            pace,
            budget.packing,
            input,
            &self.resources,
            &mut self.scratch,
            repay,
        ) {
            Ok(done) => done,
            Err(Halt::Malformed) => {
                return self.progress.push_back(CallProgress::SizeMismatch(number, me));
            }
            // An owner that has died or given up will not answer, and either will end the epoch.
            Err(Halt::Unreadable(slices)) => {
                for (owner, slice) in slices {
                    context.send(owner, MessageKind::Unreadable { number }, encode(&slice).into());
                }
                return;
            }
        };

        let length = piece.bytes.len();
        let is_own = matches!(task.inputs[0], Input::Own(_));
        let is_new = task.action != Action::Copy || is_own && !is_lent;
        // A lent piece is still read soon, for its checksums, unless it stays in the server.
        let is_only_lent = is_lent && is_own && pace == FlowClass::Stage;
        let touched_bytes = if is_new || is_compacted && !is_only_lent {
            length * task.inputs.len()
        } else {
            HANDLING_BYTES
        };
        budget.work_bytes = budget.work_bytes.saturating_sub(touched_bytes);
        let (tag, staged) = (task.tag, pace == FlowClass::Stage && !is_only_lent);
        let label =
            Label { number, signature: digest.signature, tag, partial: piece.partial, staged };
        let owners = MOST_OWNERS.min(context.membership.layout.servers() as usize);
        let call_bytes = buffers.lengths().into_iter().max().unwrap_or(0);
        let is_small = self.resources.network.scale.grow(call_bytes) < owners * SMALL_CALL_BYTES;
        let class = if is_small { Class::Small } else { self.deferred.class };
        for &to in task.to.iter().filter(|&&to| to != me) {
            if staged {
                *self.staged.entry(to).or_default() += length;
            } else if !context.membership.is_local(to) {
                if pace == FlowClass::Free && !piece.partial && !is_small {
                    self.deferred.push(to, label, piece.bytes.clone(), context.membership);
                    continue;
                }
                budget.network_bytes = budget.network_bytes.saturating_sub(length);
            }
            context.send_as(to, MessageKind::Piece(label), piece.bytes.clone(), class);
        }
        if task.to.contains(&me) {
            run.accept(me, tag, piece);
        }
        run.shed();
        if run.is_finished() {
            self.progress.push_back(CallProgress::Held(number, *digest));
        }
    }
}
