//! When to freeze, close and fence. None of this bears on safety; it decides who is fenced, how soon a
//! failure is known, and how many ranks write to the store.
//!
//! ```text
//! call                       alarm       evidence in the log       close        fence   deadline
//!  |---------------------------|---stagger---|--------grace----------|            |--------|
//!                              |<------------------------ margin ----------------------->|
//! ```
//!
//! The grace is waited only for a call that is in doubt, or for members to describe calls that differ.
//!
//! Members take turns in *slots*, twice as many in each as in the last. Each writes only if the log
//! still needs it when its slot comes, so thousands of ranks make a handful of writes. If the store is too
//! slow for that, the writes that are alike still make only one entry.

use std::time::Duration;

use graywire_plan::Member;
use graywire_wire::Time;

use super::executor::PendingCall;

/// About one write to the store, seen by all.
const SLOT: Duration = Duration::from_millis(5);
/// The longest slot in which an exit can still be reported within 500 ms.
const FAST_SLOT: Duration = Duration::from_millis(16);
/// Beyond this many members a write takes longer to be seen, since the store tells each of them.
pub(super) const CROWD: u32 = 256;
/// What the grace allows beyond the last slot, for a store or a rank that is slow.
const SPARE_SLOTS: u32 = 12;
/// A close that would leave a call in doubt waits this long for a member that has not voted for it.
/// TCP takes 200 ms to repair one lost segment, and an exit has to be reported within 500.
pub(super) const LATE_VOTES: Duration = Duration::from_millis(250);
/// A dispute waits this many times the grace for members that have not made the call yet.
const DISPUTE_GRACES: u32 = 10;

/// The end of a deadline that is kept for settling the outcome: a straggler must come before it.
pub fn settling_margin(deadline: Duration) -> Duration {
    let usual = part(deadline, 4).min(50 * SLOT);
    usual.max(part(deadline, 25).min(Duration::from_secs(2)))
}

/// How long the store is given before members go round it. There is time for that four times in the
/// margin, and after an exit.
pub(crate) fn store_patience(deadline: Option<Duration>) -> Duration {
    let longest = 20 * SLOT;
    deadline.map_or(longest, |deadline| part(settling_margin(deadline), 5).min(longest))
}

/// Every turn divides deadlines, and `Duration`'s own division is too slow for that.
fn part(span: Duration, parts: u64) -> Duration {
    Duration::from_nanos((Time::ZERO + span).0 / parts)
}

impl PendingCall {
    pub fn expires_at(&self) -> Time {
        self.called_at + self.deadline
    }

    pub fn alarm_at(&self) -> Time {
        self.called_at + (self.deadline - self.margin())
    }

    /// Half of the usual margin is there for delays. The call itself always has half of its deadline.
    fn margin(&self) -> Duration {
        let usual = settling_margin(self.deadline);
        let more = self.settling_delay.saturating_sub(part(usual, 2));
        usual.saturating_add(more).min(part(self.deadline, 2))
    }

    /// How much sooner than usual its alarm comes.
    pub fn extra_margin(&self) -> Duration {
        self.margin().saturating_sub(settling_margin(self.deadline))
    }

    /// When a write must be made if all are to read it before the fence, to judge by how long the first
    /// vote took to be read after the alarm.
    pub fn last_write_at(&self, first_vote_at: Time) -> Time {
        self.fence_at() - (first_vote_at - self.alarm_at()) * 7 / 4
    }

    pub fn fence_at(&self) -> Time {
        self.called_at + (self.deadline - part(settling_margin(self.deadline), 10))
    }

    /// When to give up if the store has not answered `since`, and a decider was last `heard`. A rank that
    /// has heard from neither for so long will hardly learn the outcome in this margin, and the time is better
    /// spent on getting the error to the caller: on a crowded machine a thread may wait 100 ms and more for a core.
    pub fn cut_off_fence_at(&self, since: Time, heard: Option<Time>) -> Time {
        let margin = self.margin();
        let since = since.max(heard.unwrap_or(since));
        (since + 2 * margin).max(self.alarm_at() + margin / 5).min(self.fence_at())
    }
}

/// The length of a slot, for a member whose most pressing call, or last, has this deadline.
#[derive(Clone, Copy)]
pub(super) struct Slots(Duration);

impl Slots {
    pub fn new(deadline: Option<Duration>, size: u32) -> Self {
        let wanted = SLOT * size.div_ceil(CROWD);
        Self(deadline.map_or(wanted, |deadline| wanted.min(part(settling_margin(deadline), 50))))
    }

    /// The same, for an epoch whose end need not wait for any deadline.
    pub fn fast(self) -> Self {
        Self(self.0.min(FAST_SLOT))
    }

    /// How long a member lets others go first, if `member` of them come before it.
    pub fn stagger(self, member: Member) -> Duration {
        self.0 * (Member::BITS - member.leading_zeros())
    }

    /// As [`stagger`](Self::stagger), for a write that any one member could make. Beyond the first
    /// [`CROWD`] the turns are longer, or a store that is slow would be asked by thousands.
    pub fn reserve(self, member: Member) -> Duration {
        self.stagger(member) + self.stagger(member / CROWD) * 3
    }

    /// For an answer from a member that is running, or the writes that were held up together with the first.
    pub fn least_grace(self) -> Duration {
        self.0 * (SPARE_SLOTS / 4)
    }

    /// How long it takes until all of `size` members have had their say.
    pub fn grace(self, size: u32, disputed: bool) -> Duration {
        (self.stagger(size) + self.0 * SPARE_SLOTS) * if disputed { DISPUTE_GRACES } else { 1 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_of_a_crowd_write_before_a_slow_store_has_answered_and_all_before_the_fence() {
        let (deadline, size) = (Duration::from_secs(20), 4096);
        let slots = Slots::new(Some(deadline), size);
        let writers = |ms| (0..size).filter(|&it| slots.reserve(it).as_millis() < ms).count();
        assert_eq!([writers(100), writers(200)], [64, 512]);
        assert!(slots.reserve(size - 1) <= settling_margin(deadline) / 2);
    }
}
