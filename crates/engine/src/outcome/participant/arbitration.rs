//! A third party for a communicator that has only two sides: two ranks, or two servers.
//!
//! Neither side can tell what the other did before it fell silent. If the root's side could commit alone, the far
//! side could never prove a failure. So the far witness's vote may name an *arbiter*, and the near witness then
//! accepts nothing by itself. A healthy call commits when the far witness accepts it, and the store has no part in that.
//!
//! A witness that hears nothing from the other side writes a [`Motion`] to the log: the near one to commit what has been
//! proposed, and the far one to fail what it has refused. **A motion carries unless an opposite one comes before it.**
//!
//! That needs a log which forgets nothing, so the arbiter is not the store but one [`Instance`] of it: a process, whose log
//! is in its memory and only grows. A motion that is read from any other does not carry. An arbiter that is restarted is
//! thus lost, like a witness, and the next vote names another.

use graywire_plan::Member;

use super::Participant;
use crate::outcome::{Evidence, Instance, Motion, Ruling};

/// The places of the two witnesses.
pub(super) const FAR: usize = 0;
pub(super) const NEAR: usize = 1;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Arbitration {
    /// The instance of the store that is at hand.
    offered: Option<Instance>,
    /// The arbiter of the far witness's open votes, as that witness and the root know it.
    named: Option<Instance>,
    /// This member has made a motion about each open number below this.
    moved: u64,
    /// The highest number of each ruling in the log, whether or not its motion carried.
    commit: u64,
    fail: u64,
}

impl Arbitration {
    pub fn begin_epoch(&mut self) {
        *self = Self { offered: self.offered, ..Self::default() };
    }
}

impl Participant {
    /// Says which instance of the store is at hand, if any. It is safe to be wrong.
    pub fn offer_arbiter(&mut self, instance: Option<Instance>) {
        self.arbitration.iter_mut().for_each(|it| it.offered = instance);
    }

    /// The motion that would settle what is due, if it is this member's to make.
    pub fn motion(&self) -> Option<Motion> {
        let (known, open) = (self.evidence, self.evidence.first_open());
        let own = self.arbitration.as_ref().filter(|_| !known.is_settled() && !self.has_moved())?;
        let (arbiter, ruling) = match (self.witness()?, known.refused.map(|it| it == open)) {
            (FAR, [true, _]) => (own.named, Ruling::Fail(open)),
            (NEAR, [false, false]) => (known.arbiter, Ruling::Commit(known.proposed)),
            _ => return None,
        };
        let motion = Motion { roster: known.roster, arbiter, ruling };
        (arbiter.is_some() && arbiter == own.offered).then_some(motion)
    }

    /// Makes that [`motion`](Self::motion), which must then be written to the log.
    pub fn make_motion(&mut self) -> Option<Motion> {
        let motion = self.motion()?;
        self.arbitration.as_mut()?.moved = match motion.ruling {
            Ruling::Commit(count) => count,
            Ruling::Fail(number) => number + 1,
        };
        Some(motion)
    }

    /// Whether it has made a motion about the first open number, which may yet carry.
    pub(super) fn has_moved(&self) -> bool {
        self.arbitration.as_ref().is_some_and(|it| it.moved > self.evidence.first_open())
    }

    /// Takes the log's next motion about this epoch.
    pub(super) fn handle_motion(&mut self, Motion { roster, arbiter, ruling }: Motion) {
        let known = self.evidence;
        let Some(seen) = self.arbitration.as_mut().filter(|_| roster == known.roster) else {
            return;
        };
        let carried = match ruling {
            Ruling::Commit(committed) => {
                seen.commit = seen.commit.max(committed);
                // A motion to fail what has committed cannot have carried.
                let is_opposed = (known.first_open()..committed).contains(&seen.fail);
                (!is_opposed).then_some(Evidence { committed, ..known })
            }
            Ruling::Fail(limit) => {
                seen.fail = seen.fail.max(limit);
                (seen.commit <= limit).then_some(Evidence { limit, ..known })
            }
        };
        if let Some(news) = carried.filter(|_| arbiter.is_some()) {
            self.learn(news);
        }
    }

    pub(super) fn named_arbiter(&self) -> Option<Instance> {
        self.arbitration.as_ref()?.named
    }

    /// The arbiter that its vote for this number names. All the votes that may be open name the same.
    pub(super) fn name_arbiter(&mut self, number: u64) -> Option<Instance> {
        let may_change = self.witness() == Some(FAR) && self.evidence.first_open() >= number;
        if let Some(it) = self.arbitration.as_mut().filter(|_| may_change) {
            it.named = it.offered;
        }
        self.named_arbiter()
    }

    /// Takes the arbiter that a child's vote for this number names.
    pub(super) fn note_arbiter(&mut self, child: Member, number: u64, arbiter: Option<Instance>) {
        let is_far = self.tree.pair().is_some_and(|it| it[FAR] == child);
        if let Some(it) = self.arbitration.as_mut().filter(|_| is_far && number >= self.voter.voted)
        {
            it.named = arbiter;
        }
    }
}
