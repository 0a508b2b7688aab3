//! When a replacement may enter a shrunk job, or shrink it further.
//!
//! A replacement has forgotten what its predecessor had retired, and the ranks that were left out may not know of it:
//! once they have seen all the processes exit that they do know, they may shrink in their turn. Those processes are
//! the lineage's *founders*: each is its rank's first, or has been through a join of the whole.
//!
//! So a replacement opens the last winner only once a running member has *vouched* that it is still the job. The log
//! will not do, since it may have gone back. Unless that member is a founder, all the ranks outside that have not
//! exited must vouch too. And only a founder claims before those ranks have replied.
//!
//! The job may also have gone back to an earlier winner. A replacement enters that only if a founder waits for it there.

use std::collections::BTreeSet;

use graywire_wire::Rank;

use super::election::{Step, TURN};
use super::{Shrink, shrunk_name};
use crate::entry::{Ancestor, Claim, Runs};
use crate::relays::Relays;
use crate::{Engine, GroupId};

/// Of many ranks, an enquiry goes to so many at a time. One reply is mostly enough.
const SAMPLE: usize = 16;

impl Engine {
    /// Whether a request for the last winner's ranks may open it.
    pub(super) fn may_reopen(&mut self, shrink: &mut Shrink) -> bool {
        let lineage = self.shrinks.lineages.entry(shrink.origin).or_default();
        let (winner, replies) = (lineage.winner(shrink.origin), lineage.replies.clone());
        let has_member = lineage.has_member;
        let has_vouched = |rank: &Rank| replies.get(rank) == Some(&true);
        let mut awaited = self.outsiders(shrink.origin);
        awaited.retain(|it| !has_vouched(it));
        let may_reopen = has_member && awaited.is_empty()
            || shrink.ranks.iter().any(has_vouched)
            || self.has_entered(winner);
        shrink.lacks_member = !may_reopen && !has_member;
        if may_reopen {
            self.shrinks.unvouched.remove(&winner);
        }
        awaited.extend(&shrink.ranks);
        self.enquire(shrink, if may_reopen { &[] } else { &awaited });
        may_reopen
    }

    /// Comes before this process joins a communicator that has yet to win this `generation`, as far as it has read.
    pub(super) fn note_candidate(&mut self, shrink: &mut Shrink, generation: u32, is_known: bool) {
        let child = self.child_of(shrink, generation);
        match is_known {
            true => self.shrinks.unvouched.remove(&child),
            false => self.shrinks.unvouched.insert(child),
        };
    }

    /// Whether this process has joined the communicator, and had the right to.
    pub(super) fn has_entered(&mut self, id: GroupId) -> bool {
        !self.shrinks.unvouched.contains(&id)
            && self.groups.fetch(id, &mut self.effects).is_some_and(|it| it.has_joined())
    }

    /// Whether this process may claim the next generation, given whether it [`is_known`](Self::is_known).
    pub(super) fn may_claim(&mut self, shrink: &mut Shrink, is_known: bool) -> bool {
        let must_ask = is_known && !self.is_founder(shrink.origin);
        let mut awaited = if must_ask { self.outsiders(shrink.origin) } else { Vec::new() };
        let lineage = self.shrinks.lineages.entry(shrink.origin).or_default();
        // After a step back, this rank may itself be outside the last winner.
        awaited.retain(|it| *it != self.config.rank && !lineage.replies.contains_key(it));
        if !is_known && self.earlier_winner(shrink).is_some() {
            awaited.clone_from(&shrink.ranks);
        }
        awaited.extend(self.unwarned(shrink.origin));
        self.enquire(shrink, &awaited);
        if is_known {
            self.canvass(shrink, &awaited);
        }
        is_known && awaited.is_empty()
    }

    /// Replies once it has read of that process, which ends any join that its predecessor may have voted for.
    pub(super) fn answer_enquiry(
        &mut self,
        origin: GroupId,
        from: Rank,
        incarnation: u32,
    ) -> Option<Step> {
        let winner = self.shrinks.lineages.get(&origin).and_then(|it| it.latest.clone());
        let has_read = self.processes.stage_of(from).incarnation >= incarnation;
        let Some(winner) = winner else {
            return Some(Step::Reply { vouches: false, is_in: false, awaited_in: None });
        };
        has_read.then(|| {
            let is_job = self.is_still_the_job(&winner);
            let is_heeded = !winner.runs.contains(self.config.rank) || self.is_founder(origin);
            let (vouches, is_in) = (is_job && is_heeded, is_job && self.has_entered(winner.child));
            let awaited_in = self.awaited_in(&winner);
            Step::Reply { vouches, is_in, awaited_in }
        })
    }

    /// The generation of the earlier winner that this request is to open, if a founder waits there. It goes on asking,
    /// since the others may yet shrink to the same ranks anew.
    pub(super) fn follow_back(&mut self, shrink: &mut Shrink) -> Option<u32> {
        let awaited_in = self.shrinks.lineages.get(&shrink.origin)?.awaited_in?;
        let (id, generation) = self.earlier_winner(shrink).filter(|it| it.0 == awaited_in)?;
        self.shrinks.unvouched.remove(&id);
        self.enquire(shrink, &shrink.ranks.clone());
        Some(generation)
    }

    /// The latest with this request's ranks among those that the last winner comes from, and its generation.
    fn earlier_winner(&self, shrink: &Shrink) -> Option<(GroupId, u32)> {
        let winner = self.shrinks.lineages.get(&shrink.origin)?.latest.as_ref()?;
        let runs = Runs::of(shrink.ranks.iter().copied());
        let id = winner.ancestors.iter().skip(1).rfind(|it| it.runs == runs)?.id;
        let is_named = |&it: &u32| self.id_of(&shrunk_name(shrink.origin, it), &shrink.ranks) == id;
        Some((id, (1..winner.generation).rfind(is_named)?))
    }

    /// The communicator that this process is joining for a new shrink. Or, if it is a founder, one that the last `winner`
    /// comes from, to which the job has gone back or is going with its state, and which nobody may have left since.
    fn awaited_in(&mut self, winner: &Claim) -> Option<GroupId> {
        let origin = winner.origin;
        if let Some(shrink) = self.shrinks.requests.iter().find(|it| it.origin == origin) {
            return shrink.child.filter(|&id| winner.ancestors.iter().all(|it| it.id != id));
        }
        let is_joining = |it: &Ancestor| self.groups.get(it.id).is_some_and(|it| it.is_joining());
        let (larger, [ancestor, ..]) =
            winner.ancestors.split_at(winner.ancestors.iter().rposition(is_joining)?)
        else {
            return None;
        };
        let contest = self.contest(origin);
        let may_be_left = self.shrinks.is_retired(ancestor.id)
            || self.may_have_regrown(larger)
            || self.shrinks.lineages[&origin].acceptor.accepted().is_some()
            || ancestor.runs.ranks().any(|it| self.processes.has_voted(it, 0, contest));
        let has_state = self.depth_of_stay(origin) == winner.ancestors.len()
            || self.groups.get(ancestor.id)?.was_used_since(ancestor.since);
        (self.is_founder(origin) && has_state && !may_be_left).then_some(ancestor.id)
    }

    pub(super) fn stop_enquiring(&mut self, shrink: &mut Shrink) {
        if shrink.enquires_at.take().is_some() {
            self.drop_questions(shrink.origin);
        }
    }

    /// Asks these ranks now and then.
    fn enquire(&mut self, shrink: &mut Shrink, ranks: &[Rank]) {
        let now = self.effects.now;
        if ranks.is_empty() {
            self.stop_enquiring(shrink);
        } else if shrink.enquires_at.is_none_or(|it| it <= now) {
            let (mut pause, mut stride) = (TURN.min(shrink.deadline / 16), 1);
            if Relays::are_needed(ranks.len() as u32) {
                pause = pause.max((now - shrink.called_at) / 4).min(shrink.deadline / 16);
                stride = ranks.len() / SAMPLE;
            }
            shrink.enquires_at = Some(now + pause);
            shrink.enquiries += 1;
            self.drop_questions(shrink.origin);
            let first = (self.config.rank as usize + shrink.enquiries) % stride;
            let sample = ranks.iter().copied().skip(first).step_by(stride).collect();
            self.ask_all(shrink.origin, &[], sample, Step::Enquire(self.config.incarnation));
        }
    }

    /// Asks all of many `ranks` once, in this member's turn, since a claim needs most of their replies.
    fn canvass(&mut self, shrink: &mut Shrink, ranks: &[Rank]) {
        if shrink.has_canvassed || !Relays::are_needed(ranks.len() as u32) {
            return;
        }
        let place = shrink.ranks.iter().position(|&it| it == self.config.rank).unwrap_or(0);
        let turn = self.turn_among(ranks.len(), shrink.deadline);
        shrink.has_canvassed = shrink.called_at + turn * place as u32 <= self.effects.now;
        if shrink.has_canvassed {
            let ranks = Vec::from_iter(BTreeSet::from_iter(ranks.iter().copied()));
            self.ask_all(
                shrink.origin,
                &ranks,
                ranks.clone(),
                Step::Enquire(self.config.incarnation),
            );
        }
    }

    /// The job cannot have grown whole without this rank's vote.
    fn is_still_the_job(&mut self, winner: &Claim) -> bool {
        !self.may_have_regrown(&winner.ancestors) && !self.shrinks.is_retired(winner.child)
    }

    fn may_have_regrown(&mut self, ancestors: &[Ancestor]) -> bool {
        ancestors.iter().any(|it| {
            let group = self.groups.fetch(it.id, &mut self.effects);
            group.is_some_and(|group| group.may_have_been_whole_since(it.since))
        })
    }

    fn is_founder(&mut self, origin: GroupId) -> bool {
        self.config.incarnation == 0
            || self.groups.fetch(origin, &mut self.effects).is_some_and(|it| it.has_joined())
    }

    /// The ranks outside the last winner that have not exited.
    fn outsiders(&self, origin: GroupId) -> Vec<Rank> {
        let winner = self.shrinks.lineages.get(&origin).and_then(|it| it.latest.as_ref());
        winner.map_or(Vec::new(), |winner| {
            let all = winner.ancestors.iter().take(1).flat_map(|it| it.runs.ranks());
            all.filter(|&it| !winner.runs.contains(it) && !self.has_exited(it)).collect()
        })
    }
}
