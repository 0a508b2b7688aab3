//! One epoch's calls, from when they are made until they have outcomes: their order and deadlines,
//! and whether every share of each is whole. The data path plans and runs them.

mod splits;

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use graywire_datapath::{
    Budget, Carriage, Context, DataKind, Dealer, Garbage, Label, Loan, Members, OpenCall, Pieces,
    Resources, Share, ShareProgress,
};
use graywire_plan::{Member, Planner};
use graywire_transport::Block;
use graywire_wire::Time;
use smallvec::SmallVec;

use self::splits::Splits;
use crate::outcome::CallDigest;
use crate::{Call, Ticket};

/// A call whose outcome is not known yet.
pub(super) struct PendingCall {
    pub ticket: Ticket,
    pub call: Call,
    pub digest: CallDigest,
    /// How many calls came before it.
    pub place: u64,
    pub called_at: Time,
    /// As its caller gave it.
    pub deadline: Duration,
    /// How much sooner the driver needs its outcome.
    pub shortening: Duration,
    /// How much longer than usual its outcome may take to settle, for want of cores.
    pub settling_delay: Duration,
    /// Likewise, for the relays of a large communicator.
    pub relaying_time: Duration,
    /// How long the driver had waited for a core before it.
    pub core_waits: Duration,
    /// How long the engine's turns had taken before it.
    pub work_time: Duration,
    pub buffers: Loan,
    /// Those that have shares of it.
    pub workers: SmallVec<[usize; 2]>,
    /// How many shares are not whole, the engine's own included, once it has been planned.
    pub unfinished_shares: usize,
    /// What the workers have handed in. The engine's own share is added as the call is removed.
    pub result: Pieces,
    /// Likewise the result for a shared buffer, if it was gathered in one block.
    pub whole: Option<Box<dyn Block>>,
    /// If it is carried, and so has no plan.
    pub carried: Option<CarriedCall>,
}

/// What an open call has, if it is carried.
pub(super) struct CarriedCall {
    pub carriage: Carriage,
    pub stage: CarriedStage,
}

pub(super) enum CarriedStage {
    /// It waits for its turn, or for the copy of its input.
    Called,
    /// With that copy, it waits for the children's parts.
    Gathering(Bytes),
    /// It waits for the parent's result.
    Awaiting,
    Held,
}

impl PendingCall {
    /// The ranks in whose inputs this rank's sums have met a NaN or an infinity, if any.
    pub fn not_finite(&self) -> Option<crate::RankRuns> {
        let ranks = self.carried.is_none().then(|| self.buffers.take_not_finite())?;
        (!ranks.is_empty()).then(|| ranks.into_iter().collect())
    }

    /// What the data path needs of it, as the call of this `number` among these `members`.
    fn open(&self, number: u64, members: &Members) -> OpenCall<'_> {
        OpenCall {
            shape: self.call.shape(members, number),
            reduction: self.call.reduction(members),
            signature: self.digest.signature,
            buffers: &self.buffers,
        }
    }
}

/// What the outcome protocol must hear of.
pub(super) enum CallProgress {
    Held(u64, CallDigest),
    /// A piece for this number from this member does not fit this member's call.
    SizeMismatch(u64, Member),
}

pub(super) struct Executor {
    pub dealer: Dealer,
    /// The number of the first of `pending`.
    first: u64,
    pending: VecDeque<PendingCall>,
    /// The numbers of the calls that expire no later than any after them: a monotonic queue, as for a sliding minimum.
    pressing: VecDeque<u64>,
    splits: Splits,
    progress: VecDeque<CallProgress>,
}

impl Executor {
    pub fn new(resources: Resources) -> Self {
        Self {
            dealer: Dealer::new(resources),
            first: 1,
            pending: VecDeque::new(),
            pressing: VecDeque::new(),
            splits: Splits::default(),
            progress: VecDeque::new(),
        }
    }

    pub fn shed(&mut self) {
        self.dealer.shed();
        self.pending.shrink_to_fit();
        self.pressing.shrink_to_fit();
    }

    /// Whether it has no call and no piece.
    pub fn is_empty(&self) -> bool {
        self.pending.is_empty() && self.splits.is_empty() && self.dealer.is_empty()
    }

    /// Has a new executor number its calls from `first`.
    pub fn skip_to(&mut self, first: u64) {
        self.first = first;
        self.dealer.skip_to(first);
    }

    /// Frees what is left at the end of an epoch.
    pub fn discard(self, garbage: &mut Garbage) {
        self.dealer.discard(garbage);
    }

    /// The calls below this have ended.
    pub fn first(&self) -> u64 {
        self.first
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

    pub fn get_mut(&mut self, number: u64) -> Option<&mut PendingCall> {
        self.pending.get_mut(number.checked_sub(self.first)? as usize)
    }

    pub fn carried(&self, number: u64) -> Option<&CarriedCall> {
        self.get(number)?.carried.as_ref()
    }

    pub fn carried_mut(&mut self, number: u64) -> Option<&mut CarriedCall> {
        self.get_mut(number)?.carried.as_mut()
    }

    /// How many pieces of the oldest call's result are still to come from other members.
    pub fn awaited_pieces(&self) -> usize {
        self.dealer.awaited_pieces(self.first)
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
        self.pass_carried();
        self.let_oldest_overwrite();
    }

    /// Has the dealer go past the carried calls that are next to be planned.
    fn pass_carried(&mut self) {
        while let number = self.dealer.planned()
            && self.carried(number).is_some()
        {
            let sender = self.dealer.pass();
            self.progress.extend(sender.map(|it| CallProgress::SizeMismatch(number, it)));
        }
    }

    /// Only the oldest call may. Its deadline leaves time to copy its own buffer, and those of the
    /// later calls leave time for that too. No caller sees an error while a later call is rolled back.
    fn let_oldest_overwrite(&self) {
        self.pending.front().inspect(|it| it.buffers.allow_overwriting());
    }

    pub fn bring_forward(
        &mut self,
        deadline_of: impl Fn(Ticket) -> Option<Duration>,
        delay: Duration,
    ) {
        self.pressing.clear();
        for mut call in std::mem::take(&mut self.pending) {
            let deadline = deadline_of(call.ticket).unwrap_or(call.deadline);
            call.shortening = call.shortening.max(call.deadline.saturating_sub(deadline));
            call.settling_delay = call.settling_delay.max(delay);
            self.push(call);
        }
    }

    /// Removes the oldest call, if its number is below `limit`, with as much of its result as there is.
    pub fn pop_below(&mut self, limit: u64, garbage: &mut Garbage) -> Option<(u64, PendingCall)> {
        let (number, mut pending) =
            (self.first, self.pending.pop_front_if(|_| self.first < limit)?);
        let (own, whole) = self.dealer.end(number, garbage);
        if !own.is_empty() {
            let others = std::mem::replace(&mut pending.result, own);
            pending.result.extend(others);
        }
        pending.whole = whole;
        self.first += 1;
        if self.first == limit {
            self.let_oldest_overwrite();
        }
        self.pressing.pop_front_if(|number| *number < self.first);
        Some((number, pending))
    }

    /// The first number whose planning has not begun.
    pub fn next_unplanned(&self) -> u64 {
        self.dealer.planned() + u64::from(self.dealer.is_planning())
    }

    /// Whether a call's planning can begin, and either this member or a local peer will soon need it.
    pub fn wants_plan(&self) -> bool {
        self.get(self.dealer.planned()).is_some() && self.dealer.wants_plan()
    }

    /// Has the next part of the oldest plan written, and returns any shares that are for workers.
    pub fn plan(
        &mut self,
        planner: (&mut Planner, usize),
        budget: &mut Budget,
        context: &mut Context<'_>,
    ) -> Vec<(usize, Share)> {
        let number = self.dealer.planned();
        let index = number.checked_sub(self.first);
        let Some(pending) = index.and_then(|it| self.pending.get_mut(it as usize)) else {
            return Vec::new();
        };
        let call = pending.open(number, context.members);
        let Some(shares) = self.dealer.plan(call, planner, budget, context) else {
            return Vec::new();
        };
        pending.workers = shares.iter().map(|&(worker, _)| worker).collect();
        pending.unfinished_shares = 1 + shares.len();
        self.pass_carried();
        shares
    }

    /// Takes a member's message for the data path.
    pub fn handle_data(&mut self, message: (Member, DataKind, Bytes), context: &mut Context<'_>) {
        if let (from, DataKind::Piece(Label { number, .. }) | DataKind::Offer { number, .. }, _) =
            message
            && self.carried(number).is_some()
        {
            return self.progress.push_back(CallProgress::SizeMismatch(number, from));
        }
        let members = context.members;
        let find = |number: u64| {
            let pending = self.pending.get(number.checked_sub(self.first)? as usize)?;
            Some(pending.open(number, members))
        };
        self.dealer.handle(message, find, context);
    }

    /// Takes a worker's part of a call's result, or the member whose piece did not fit there.
    pub fn handle_share(
        &mut self,
        number: u64,
        outcome: Result<Pieces, Member>,
        garbage: &mut Garbage,
    ) {
        let index = number.checked_sub(self.first);
        match (index.and_then(|it| self.pending.get_mut(it as usize)), outcome) {
            (Some(pending), Ok(pieces)) => {
                pending.result.extend(pieces);
                self.count_share(number);
            }
            (Some(_), Err(with)) => {
                self.progress.push_back(CallProgress::SizeMismatch(number, with))
            }
            (None, outcome) => garbage.add(outcome.unwrap_or_default()),
        }
    }

    fn count_share(&mut self, number: u64) {
        let index = number.checked_sub(self.first);
        if let Some(pending) = index.and_then(|it| self.pending.get_mut(it as usize)) {
            pending.unfinished_shares -= 1;
            let is_whole = pending.unfinished_shares == 0;
            self.progress.extend(is_whole.then_some(CallProgress::Held(number, pending.digest)));
        }
    }

    pub fn poll_progress(&mut self) -> Option<CallProgress> {
        while let Some(progress) = self.dealer.poll_progress() {
            match progress {
                ShareProgress::Whole(number) => self.count_share(number),
                ShareProgress::SizeMismatch(number, with) => {
                    self.progress.push_back(CallProgress::SizeMismatch(number, with))
                }
            }
        }
        self.progress.pop_front()
    }
}
