//! Callers that train in the views' epochs, and the commit protocol as they see it.
//!
//! That protocol has a model of its own, so only its promise is used here: within one epoch a call
//! commits only if every member has voted for it, and never once any has been told that it failed.
//! It may commit at any later moment, and a caller may give up without learning which.
//!
//! A caller's state is a step of some *history*. A new history begins only where a caller has been
//! told that steps may be repeated, so no history may commit a step twice.

use std::collections::BTreeMap;

use crate::protocol::view::{Group, Place, Process, ViewId, WORLD};
use crate::world::{Bug, World};

/// One epoch of one communicator.
pub type EpochId = (Group, ViewId);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct State {
    /// The next to be made.
    step: u32,
    /// The epoch in which it began.
    history: ViewId,
}

/// One process's, for one communicator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Caller {
    state: Option<State>,
    /// The last epoch in which all members have given the same step.
    agreed_in: Option<ViewId>,
    /// How many of that epoch's calls it knows to have committed.
    calls: u32,
    pub is_in_call: bool,
    /// Whether it makes no more calls in that epoch.
    is_fenced: bool,
    /// Whether it has been told that its next step may have committed.
    is_warned: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Epoch {
    members: Vec<Process>,
    pub committed: u32,
    /// For the next call.
    votes: BTreeMap<Process, State>,
    is_closed: bool,
    /// Whether any caller has been told that the next call has failed.
    has_failed: bool,
}

impl Caller {
    /// As a caller is told before its process takes part in a new start.
    pub fn warn(&mut self) {
        self.is_warned = true;
    }
}

impl World {
    /// The place in which this process may make calls, once the members have agreed.
    fn open_place(&self, process: Process, group: Group) -> Option<Place> {
        let node = &self.running.get(&process)?.node;
        let is_held = node.is_asking(group) && !self.has(Bug::AskerGoesOnCalling);
        node.place(group, self.origin(group)).filter(|_| !is_held)
    }

    pub fn caller(&self, process: Process, group: Group) -> Caller {
        self.running[&process].callers[group as usize]
    }

    fn caller_mut(&mut self, process: Process, group: Group) -> &mut Caller {
        &mut self.running.get_mut(&process).unwrap().callers[group as usize]
    }

    /// Makes the epoch that this process is in usable, if all its members are there and have ended
    /// their calls. Those that are behind take the leader's state, and then all give its step.
    pub fn agree(&mut self, process: Process, group: Group) -> Option<()> {
        let epoch = self.open_place(process, group)?.epoch;
        let members = self.running[&process].node.view()?.members(group, self.origin(group));
        (!self.epochs.contains_key(&(group, epoch))).then_some(())?;
        let mut holders = Vec::new();
        for &member in &members {
            let place = self.open_place(member, group).filter(|it| it.epoch == epoch)?;
            let caller = Some(self.caller(member, group)).filter(|it| !it.is_in_call)?;
            // One that has been out since is told so, and takes its state from a peer.
            let has_stayed = caller.agreed_in >= Some(place.since)
                || place.since.number == 0
                || self.has(Bug::ReturningRankKeepsItsState);
            holders.extend(caller.state.filter(|_| has_stayed).map(|it| (it, caller.is_warned)));
        }
        let state = match holders.into_iter().max() {
            Some((state, false)) => state,
            Some((state, true)) => State { history: epoch, ..state },
            None => State { step: 0, history: epoch },
        };
        if self.histories.get(&(group, state.history)).is_some_and(|&next| state.step < next) {
            self.violate("a committed step is lost unsaid");
        }
        for &member in &members {
            let own = self.caller(member, group).state.unwrap_or(State { step: 0, ..state });
            let state = Some(if self.has(Bug::StepsAreNotCompared) { own } else { state });
            *self.caller_mut(member, group) =
                Caller { state, agreed_in: Some(epoch), ..Caller::default() };
        }
        let (committed, votes, is_closed, has_failed) = Default::default();
        self.epochs
            .insert((group, epoch), Epoch { members, committed, votes, is_closed, has_failed });
        Some(())
    }

    pub fn vote(&mut self, process: Process, group: Group) -> Option<()> {
        let (place, caller) = (self.open_place(process, group)?, self.caller(process, group));
        let is_ready =
            caller.agreed_in == Some(place.epoch) && !caller.is_in_call && !caller.is_fenced;
        let epoch =
            self.epochs.get_mut(&(group, place.epoch)).filter(|it| is_ready && !it.is_closed)?;
        epoch.votes.insert(process, caller.state?);
        self.caller_mut(process, group).is_in_call = true;
        Some(())
    }

    pub fn commit(&mut self, id: EpochId) -> Option<()> {
        let epoch = self.epochs.get_mut(&id)?;
        (!epoch.is_closed && epoch.votes.len() == epoch.members.len()).then_some(())?;
        let votes = Vec::from_iter(std::mem::take(&mut epoch.votes).into_values());
        epoch.committed += 1;
        if epoch.has_failed {
            self.violate("a step is OK on one rank and failed on another");
        }
        if votes.iter().any(|it| it.step != votes[0].step) {
            self.violate("different steps are added up");
        }
        if self.histories.insert((id.0, votes[0].history), votes[0].step + 1) > Some(votes[0].step)
        {
            self.violate("a step commits twice");
        }
        Some(())
    }

    /// The caller learns that its call has committed, or else has it fail.
    pub fn settle(&mut self, process: Process, group: Group) -> Option<()> {
        let mut caller = Some(self.caller(process, group)).filter(|it| it.is_in_call)?;
        let has_moved_on = self.open_place(process, group).map(|it| it.epoch) != caller.agreed_in;
        let guesses = has_moved_on && self.has(Bug::NewViewFailsOpenCalls);
        let epoch = self.epochs.get_mut(&(group, caller.agreed_in?))?;
        if caller.calls < epoch.committed {
            caller.calls += 1;
            caller.state.as_mut()?.step += 1;
        } else {
            epoch.has_failed = true;
            epoch.is_closed |= !guesses;
            caller.is_fenced = true;
        }
        *self.caller_mut(process, group) = Caller { is_in_call: false, ..caller };
        Some(())
    }

    /// The caller is fenced, and never learns how its call ended.
    pub fn give_up(&mut self, process: Process, group: Group) -> Option<()> {
        let is_warned = !self.has(Bug::UnknownOutcomeIsNotTold);
        let caller = Some(self.caller_mut(process, group)).filter(|it| it.is_in_call)?;
        (caller.is_in_call, caller.is_fenced, caller.is_warned) = (false, true, is_warned);
        Some(())
    }

    /// Whether all members of some epoch could make a call, though a later one is in use. That is
    /// excused in a subgroup if any of them has been replaced, which no decider need be there to tell.
    pub fn has_two_jobs(&self) -> bool {
        let later = self.epochs.keys().skip(1);
        self.epochs.iter().zip(later).any(|((&(group, id), epoch), &(next_group, next))| {
            let is_live = |&it: &Process| {
                self.open_place(it, group).is_some_and(|it| it.epoch == id)
                    && (group == WORLD
                        || self.views[&next].seated_in(it).is_some_and(|it| it <= id))
            };
            group == next_group && epoch.members.iter().all(is_live)
        })
    }
}
