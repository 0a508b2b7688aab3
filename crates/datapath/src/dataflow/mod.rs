//! The dataflow executor: runs one thread's share of one epoch's collectives as their inputs arrive,
//! and bounds what they have in flight with windows and credits. It decides nothing of their outcomes.

mod bandwidths;
mod deferred;
mod directory;
mod results;
mod run;
mod runnable;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use graywire_multipath::Class;
use graywire_plan::{Action, FlowClass, Input, Member};
use graywire_sum::Packing;
use rustc_hash::FxHashMap;

pub(crate) use self::bandwidths::Bandwidths;
use self::deferred::DeferredSends;
pub(crate) use self::results::ResultBuffer;
use self::run::{Arrival, Piece, Setback};
pub(crate) use self::run::{Run, Terms};
use self::runnable::Runnable;
use crate::compute::{Finished, Halt, JobId, Product, Purpose};
use crate::config::Network;
use crate::garbage::Garbage;
use crate::links::Budget;
use crate::message::{DataKind, Label, encode};
use crate::output::Context;

/// What a piece that is only passed on or kept costs of a turn's budget.
const HANDLING_BYTES: usize = 256;
/// How much further a rank stages on fast links, or where hosts stall, so that no peer runs dry while the
/// rank sends, receives, naps or waits for a core.
const DEEP_STAGING_FACTOR: usize = 4;

/// What has become of a share of a call.
pub enum ShareProgress {
    /// Every task of this number has run.
    Whole(u64),
    /// A piece for this number from this member does not fit this member's call.
    SizeMismatch(u64, Member),
}

pub(crate) struct Dataflow {
    staging_bytes: usize,
    processor_bound: bool,
    /// As the latest turn's budget said. A job may end between turns.
    compresses: bool,
    /// In the order of their numbers.
    runs: VecDeque<(u64, Box<Run>)>,
    /// The numbers below this have had their runs, or have none here.
    planned: u64,
    /// Pieces that came before their collectives were planned.
    early: BTreeMap<u64, VecDeque<(Member, DataKind, Bytes)>>,
    /// The highest number of which there has been an offer among those.
    latest_offer: u64,
    /// Bytes staged for each local peer and not yet credited.
    staged: FxHashMap<Member, usize>,
    /// Bytes of each local peer's that have been used and not yet credited.
    owed: BTreeMap<Member, usize>,
    runnable: Runnable,
    deferred: DeferredSends,
    progress: VecDeque<ShareProgress>,
}

impl Dataflow {
    pub fn new(network: &Network) -> Self {
        Self {
            staging_bytes: network.sizes().staging_bytes,
            processor_bound: network.sizes().processor_bound,
            compresses: false,
            runs: VecDeque::new(),
            planned: 1,
            early: BTreeMap::new(),
            latest_offer: 0,
            staged: FxHashMap::default(),
            owed: BTreeMap::new(),
            runnable: Runnable::default(),
            deferred: DeferredSends::new(network.sizes().reserve_bytes),
            progress: VecDeque::new(),
        }
    }

    pub fn shed(&mut self) {
        self.runs.shrink_to_fit();
    }

    /// Whether it has no call and no piece.
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty() && self.early.is_empty() && self.deferred.is_empty()
    }

    /// Frees what is left at the end of an epoch.
    pub fn discard(self, garbage: &mut Garbage) {
        self.runs.into_iter().for_each(|(_, run)| run.discard(garbage));
        self.early.into_values().for_each(|pieces| garbage.add(pieces));
        self.deferred.discard(garbage);
    }

    /// The first number that has yet to have its whole plan.
    pub fn planned(&self) -> u64 {
        self.planned
    }

    /// Whether that plan will soon be needed, here or by a local peer, with so many tasks in reserve.
    pub fn wants_plan(&self, ahead_tasks: usize) -> bool {
        self.planned <= self.latest_offer || self.runnable.tasks_ahead() < ahead_tasks
    }

    /// Adapts to the servers' health, as the latest plan has it.
    pub fn suit(&mut self, bandwidths: Bandwidths) {
        self.deferred.suit(bandwidths);
    }

    /// Takes a call that has its whole plan, and a higher number than any before it.
    pub fn add(&mut self, number: u64, run: Box<Run>) {
        self.runnable.kind(number, &run);
        self.progress.extend(run.is_finished().then_some(ShareProgress::Whole(number)));
        self.runs.push_back((number, run));
        self.planned = number + 1;
    }

    pub fn get(&self, number: u64) -> Option<&Run> {
        self.index_of(number).map(|index| &*self.runs[index].1)
    }

    /// How many pieces of the oldest call's result are still to come from other members.
    pub fn awaited_pieces(&self) -> usize {
        self.runs.front().map_or(0, |it| it.1.awaited_pieces())
    }

    /// Takes a call out, whether or not it has finished. Its pieces are duplicates from now on.
    pub fn remove(&mut self, number: u64) -> Option<Box<Run>> {
        self.skip_to(number + 1);
        self.runnable.forget(number);
        self.runs.remove(self.index_of(number)?).map(|(_, run)| run)
    }

    /// Expects no run for the numbers below this.
    pub fn skip_to(&mut self, number: u64) {
        self.planned = self.planned.max(number);
    }

    /// Expects no run for the next number, and returns a member whose piece of it has come.
    pub fn pass(&mut self) -> Option<Member> {
        self.planned += 1;
        Some(self.early.get(&(self.planned - 1))?.front()?.0)
    }

    fn index_of(&self, number: u64) -> Option<usize> {
        self.runs.binary_search_by_key(&number, |it| it.0).ok()
    }

    /// Takes a piece, an offer or a credit.
    pub fn handle(&mut self, from: Member, kind: DataKind, body: Bytes, context: &mut Context<'_>) {
        let (number, signature) = match kind {
            DataKind::Piece(Label { number, signature, .. })
            | DataKind::Offer { number, signature } => (number, signature),
            DataKind::Credit(bytes) => {
                let staged = self.staged.entry(from).or_default();
                return *staged = staged.saturating_sub(bytes as usize);
            }
            _ => return,
        };
        if number >= self.planned {
            if matches!(kind, DataKind::Offer { .. }) {
                self.latest_offer = self.latest_offer.max(number);
            }
            return self.early.entry(number).or_default().push_back((from, kind, body));
        }
        let arrival = match self.index_of(number).map(|index| &mut self.runs[index].1) {
            Some(run) if run.terms.signature == signature => {
                let arrival = match kind {
                    DataKind::Piece(Label { tag, partial, staged, compressed, .. }) => {
                        let compressor = &context.output.compressor;
                        let bytes = if compressed { compressor.expand(&body) } else { Ok(body) };
                        bytes.map_or(Arrival::Foreign, |bytes| {
                            let product = Product { bytes, partial };
                            let staged_by = staged.then_some(from);
                            run.accept(from, tag, Piece { product, staged_by, origin: from })
                        })
                    }
                    _ => run.accept_offer(from, context.members.rank_of(from), &body),
                };
                self.runnable.kind(number, run);
                if arrival == Arrival::Accepted && run.is_finished() {
                    self.progress.push_back(ShareProgress::Whole(number));
                }
                arrival
            }
            Some(_) => Arrival::Foreign,
            None => Arrival::Duplicate,
        };
        match arrival {
            Arrival::Accepted => {}
            Arrival::Duplicate => context.output.stale_messages += 1,
            Arrival::Foreign => self.progress.push_back(ShareProgress::SizeMismatch(number, from)),
        }
    }

    /// Takes the end of a job that did not finish at once, unless its call or its epoch has ended.
    pub fn handle_finished(&mut self, finished: Finished, context: &mut Context<'_>) {
        let Finished { id: JobId { purpose, index: task, .. }, outcome, not_finite } = finished;
        if let Purpose::Collective { epoch, number } = purpose
            && epoch == context.epoch
            && let Some(index) = self.index_of(number)
        {
            // The next turn's budget counts what this sends.
            let budget = &mut Budget {
                work_bytes: 0,
                network_bytes: 0,
                packing: Packing::Quick,
                has_slow_links: false,
                naps_long: false,
                has_fast_links: false,
                misses_link: false,
            };
            self.runs[index].1.note_not_finite(task, &not_finite, context.members);
            self.finish(index, task, outcome.map(Some), budget, context);
            self.runnable.kind(number, &self.runs[index].1);
        }
    }

    pub fn poll_progress(&mut self) -> Option<ShareProgress> {
        self.progress.pop_front()
    }

    /// Runs tasks until none is ready or the budget is spent.
    pub fn work(&mut self, budget: &mut Budget, context: &mut Context<'_>) {
        // Reducing what has arrived frees memory and feeding keeps the link busy; staging can wait.
        const PRIORITY: [FlowClass; 3] = [FlowClass::Free, FlowClass::Feed, FlowClass::Stage];
        self.compresses = budget.has_slow_links;
        self.take_early(budget, context);
        while budget.work_bytes > 0 {
            self.deferred.send_excess(&mut budget.network_bytes, context);
            let ready = |pace| Some((self.find_ready(pace, budget)?, pace));
            // To stage a lent input costs nothing, and lets the peers go on while this rank is not running.
            let is_lent = |&(index, _): &(usize, _)| self.runs[index].1.terms.lent.is_some();
            let first = ready(FlowClass::Stage).filter(|it| budget.has_fast_links || is_lent(it));
            let Some((index, pace)) = first.or_else(|| PRIORITY.into_iter().find_map(ready)) else {
                self.deferred.send_any(&mut budget.network_bytes, context);
                break;
            };
            self.execute(index, pace, budget, context);
            let (number, run) = &self.runs[index];
            self.runnable.kind(*number, run);
        }
        for (peer, bytes) in std::mem::take(&mut self.owed) {
            context.say(peer, DataKind::Credit(bytes as u64));
        }
    }

    /// Takes the pieces that came early, of calls that now have plans. All of a broadcast may have.
    fn take_early(&mut self, budget: &mut Budget, context: &mut Context<'_>) {
        while budget.work_bytes > 0
            && let Some(mut early) = self.early.first_entry().filter(|it| *it.key() < self.planned)
        {
            let number = *early.key();
            let Some((from, kind, body)) = early.get_mut().pop_front() else {
                early.remove();
                continue;
            };
            let is_read = matches!(
                kind,
                DataKind::Offer { .. } | DataKind::Piece(Label { compressed: true, .. })
            ) || self.get(number).is_some_and(|it| it.results.is_copied());
            let touched_bytes = if is_read { body.len() } else { HANDLING_BYTES };
            budget.work_bytes = budget.work_bytes.saturating_sub(touched_bytes);
            self.handle(from, kind, body, context);
        }
    }

    /// The place in `runs` of a call that can run a task of this pace now.
    fn find_ready(&self, pace: FlowClass, budget: &Budget) -> Option<usize> {
        let index = self.index_of(self.runnable.first(pace)?)?;
        let run = &self.runs[index].1;
        let (task, has_inputs) = run.peek(pace)?;
        let is_deep = budget.has_fast_links || budget.naps_long;
        let depth = if is_deep { DEEP_STAGING_FACTOR } else { 1 };
        let has_credit =
            |peer| self.staged.get(peer).is_none_or(|&bytes| bytes < depth * self.staging_bytes);
        let allowed = match pace {
            FlowClass::Stage => task.to.iter().all(has_credit),
            FlowClass::Feed => budget.network_bytes > run.begun_bytes(),
            FlowClass::Free => true,
        };
        (has_inputs && allowed).then_some(index)
    }

    fn execute(
        &mut self,
        index: usize,
        pace: FlowClass,
        budget: &mut Budget,
        context: &mut Context<'_>,
    ) {
        let (number, run) = &mut self.runs[index];
        let Some(task) = run.begin(pace) else { return };
        let bytes = run.bytes_of(task);
        if run.is_staged(task) {
            let peers = run.task(task).to.iter().filter(|&&to| to != context.members.me);
            peers.for_each(|&to| *self.staged.entry(to).or_default() += bytes);
        }
        let purpose = Purpose::Collective { epoch: context.epoch, number: *number };
        let id = JobId { group: context.group, purpose, index: task };
        let packing = match budget.packing {
            // A small call's time goes on its frames, and not on its arithmetic.
            Packing::Plain | Packing::Quick if run.terms.is_small => Packing::Quick,
            // Such calls never prove links fast, and to pack them takes longer than 10 Gbit/s would save.
            Packing::Quick if self.processor_bound && !run.terms.is_long => Packing::Plain,
            _ if budget.has_fast_links && run.task(task).to[..] == [context.members.me] => {
                Packing::Plain
            }
            packing => packing,
        };
        let outcome = match run.job(id, context.members, packing) {
            None => Ok(None),
            Some(job) => match context.output.compute.start(context.now, job) {
                Some(finished) => {
                    run.note_not_finite(task, &finished.not_finite, context.members);
                    finished.outcome.map(Some)
                }
                None => return budget.work_bytes = budget.work_bytes.saturating_sub(bytes),
            },
        };
        self.finish(index, task, outcome, budget, context);
    }

    /// Sends and keeps a task's piece. A task that needed no job has `Ok(None)` for its outcome.
    fn finish(
        &mut self,
        index: usize,
        task: usize,
        outcome: Result<Option<Product>, Halt>,
        budget: &mut Budget,
        context: &mut Context<'_>,
    ) {
        let (&mut (number, ref mut run), me) = (&mut self.runs[index], context.members.me);
        // A peer's input may be held here as a copy, before it is summed.
        let mut origin = me;
        let repay = |piece: &Piece| {
            origin = piece.origin;
            if let Some(peer) = piece.staged_by {
                *self.owed.entry(peer).or_default() += piece.product.bytes.len();
            }
        };
        let product = match run.finish(task, outcome, repay) {
            Ok(product) => product,
            Err(Setback::Recalled) => return,
            Err(Setback::Malformed) => {
                return self.progress.push_back(ShareProgress::SizeMismatch(number, me));
            }
            // An owner that has died or given up will not answer, and either will end the epoch.
            Err(Setback::Unreadable(slices)) => {
                for (owner, slice) in slices {
                    context.send(owner, DataKind::Unreadable { number }, encode(&slice).into());
                }
                return;
            }
        };
        let (is_copied, is_lent) = (run.results.is_copied(), run.terms.lent.is_some());
        let (staged, task, length) = (run.is_staged(task), run.task(task), product.bytes.len());
        let is_own = matches!(task.inputs[0], Input::Own(_));
        let is_new = task.action != Action::Copy || is_own && !is_lent;
        // A lent piece is still read soon, for its checksums, unless it stays in the server.
        let is_only_lent = task.pace == FlowClass::Stage && !staged;
        let touched_bytes = if is_new || is_copied && !is_only_lent {
            length * task.inputs.len()
        } else {
            HANDLING_BYTES
        };
        budget.work_bytes = budget.work_bytes.saturating_sub(touched_bytes);
        let (tag, signature, is_small) = (task.tag, run.terms.signature, run.terms.is_small);
        let label =
            Label { number, signature, tag, partial: product.partial, staged, compressed: false };
        let class = if is_small { Class::Small } else { self.deferred.class() };
        let dtype = run.terms.reduction.dtype;
        let compressed = (self.compresses
            && length == task.elements * dtype.bytes()
            && task.to.iter().any(|&to| !context.members.is_local(to)))
        .then(|| context.output.compressor.compress(dtype, &product.bytes))
        .flatten();
        for &to in task.to.iter().filter(|&&to| to != me) {
            if staged || context.members.is_local(to) {
                context.send_piece(to, label, product.bytes.clone(), class);
                continue;
            }
            let label = Label { compressed: compressed.is_some(), ..label };
            let body = compressed.as_ref().unwrap_or(&product.bytes).clone();
            context.output.has_fed_long_call |= run.terms.is_long;
            context.output.fed_bytes += if run.terms.is_long { body.len() } else { 0 };
            if task.pace == FlowClass::Free && !product.partial && !is_small {
                self.deferred.push(to, label, body, context.members);
            } else {
                budget.network_bytes = budget.network_bytes.saturating_sub(body.len());
                context.send_piece(to, label, body, class);
            }
        }
        if task.to.contains(&me) {
            run.accept(me, tag, Piece { product, staged_by: None, origin });
        }
        run.shed();
        if run.is_finished() {
            self.progress.push_back(ShareProgress::Whole(number));
        }
    }
}
