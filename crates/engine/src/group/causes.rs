//! Which epoch's end failed which calls.
//!
//! Members make the same call at different times: one before an epoch ends, and another several epochs later.
//! So the cause that a call is given depends only on its place in the count of calls, on the closes, and on the joins.

use graywire_wire::Rank;

use crate::entry::Close;
use crate::outcome::Start;
use crate::{Cause, FailedRank};

/// The close of each epoch that has ended.
#[derive(Default)]
pub(super) struct Causes(Vec<Close>);

impl Causes {
    pub fn add(&mut self, close: Close) {
        self.0.push(close);
    }

    pub fn close_of(&self, epoch: u32) -> Option<&Close> {
        self.0.get(epoch as usize)
    }

    /// Learns that an epoch's join had committed, though its close may not say so.
    pub fn note_start(&mut self, start: Start, root: FailedRank) {
        let close = self.0.get_mut(start.epoch as usize);
        if let Some(close) = close.filter(|it| it.start.is_none()) {
            close.start = Some(start);
            // It stopped waiting only because the root's word did not reach it, nor whoever closed the epoch.
            if let Cause::Withdrew(who) = close.cause {
                close.cause = Cause::Partitioned(root, who);
            }
        }
    }

    /// Whether a join may have committed unheard, by this `epoch`. Those who had heard would give the next call
    /// another cause. None has with a process that had exited.
    pub fn is_in_doubt(&self, epoch: u32, is_member: impl Fn(Rank) -> bool) -> bool {
        let last = self.0.iter().rposition(|it| it.start.is_some()).unwrap_or(0);
        let mut broken = None;
        self.0.iter().take(epoch as usize + 1).skip(last).any(|it| {
            let roster = Some(it.evidence.roster);
            let is_in_doubt = it.start.is_none() && it.evidence.limit > 0 && roster != broken;
            if matches!(it.cause, Cause::Exited(who) if is_member(who.rank)) {
                broken = roster;
            }
            is_in_doubt
        })
    }

    /// Why the call that came after this many others failed. An epoch whose join did not commit was a recovery that
    /// did not finish, and changes no cause.
    pub fn of(&self, calls: u64) -> Cause {
        self.close_for(calls).map_or(Cause::Deadline, |it| it.cause.clone())
    }

    /// The close that gives [that cause](Self::of).
    pub fn close_for(&self, calls: u64) -> Option<&Close> {
        let close = self.0.iter().rfind(|it| it.start.is_some_and(|it| it.calls <= calls));
        close.or(self.0.first())
    }
}
