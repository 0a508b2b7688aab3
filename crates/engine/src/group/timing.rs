//! When to freeze, close and fence. None of this bears on safety; it decides who is fenced, how soon a
//! failure is known, and how many ranks write to the store.
//!
//! ```text
//! call                       alarm       evidence in the log       close        fence   deadline
//!  |---------------------------|---stagger---|--------grace----------|            |--------|
//!                              |<------------------------ margin ----------------------->|
//! ```
//!
//! The deciders may have a later deadline than the member that asks them, or no call at all. So each
//! question says how long its asker has, and whoever hears it keeps that [`Timetable`] too.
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
use crate::message::Hurry;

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
/// That of the default deadline.
const LONGEST_MARGIN: Duration = Duration::from_secs(12);

/// The end of a deadline that is kept for settling the outcome: a straggler must come before it.
pub fn settling_margin(deadline: Duration) -> Duration {
    let usual = part(deadline, 4).min(50 * SLOT);
    usual.max(part(deadline, 25).min(LONGEST_MARGIN))
}

/// When the margin begins, for a collective that must end `shortening` before its deadline, and
/// whose settling may meet this `delay`. Half of the usual margin is there for delays. The call
/// itself always has half of the time.
pub fn alarm_after(deadline: Duration, shortening: Duration, delay: Duration) -> Duration {
    let span = deadline.saturating_sub(shortening);
    let usual = settling_margin(pace(deadline, span));
    span - usual.saturating_add(delay.saturating_sub(part(usual, 2))).min(part(span, 2))
}

/// The deadline from which the margin and all timers follow, for a call that must end within
/// `span`. That is its caller's, as far as it fits: a rank that has to end a call sooner needs no
/// less time to settle it.
fn pace(deadline: Duration, span: Duration) -> Duration {
    deadline.min(span.saturating_add(span))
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
        self.called_at + self.span()
    }

    /// A time that is quick to find, and before which nothing is done about its being late. The
    /// alarm comes after half of its span at the soonest, and reports begin a quarter before that.
    pub fn calm_until(&self) -> Time {
        self.called_at + part(self.span(), 8)
    }

    pub fn alarm_at(&self) -> Time {
        let delay = self.settling_delay.saturating_add(self.relaying_time);
        self.called_at + alarm_after(self.deadline, self.shortening, delay)
    }

    pub fn fence_at(&self) -> Time {
        self.called_at + (self.span() - part(settling_margin(self.pace()), 10))
    }

    pub fn pace(&self) -> Duration {
        pace(self.deadline, self.span())
    }

    /// How much sooner than usual its alarm comes.
    pub fn earliness(&self) -> Duration {
        self.called_at + (self.deadline - settling_margin(self.deadline)) - self.alarm_at()
    }

    /// How much of that is margin.
    pub fn extra_margin(&self) -> Duration {
        self.expires_at() - settling_margin(self.pace()) - self.alarm_at()
    }

    pub fn timetable(&self) -> Timetable {
        Timetable { pace: self.pace(), alarm_at: self.alarm_at(), fence_at: self.fence_at() }
    }

    fn span(&self) -> Duration {
        self.deadline.saturating_sub(self.shortening)
    }
}

/// By when a call must be settled, be it this member's or another's.
#[derive(Clone, Copy)]
pub(super) struct Timetable {
    /// See [`pace`].
    pub pace: Duration,
    pub alarm_at: Time,
    pub fence_at: Time,
}

impl Timetable {
    pub fn heard(Hurry { pace, left }: Hurry, now: Time) -> Self {
        let (margin, fence_at) = (settling_margin(pace), now + left);
        Self { pace, alarm_at: fence_at - (margin - part(margin, 10)), fence_at }
    }

    /// `None` once it is too late to help.
    pub fn tell(self, now: Time) -> Option<Hurry> {
        (now < self.fence_at).then(|| Hurry { pace: self.pace, left: self.fence_at - now })
    }

    /// One that keeps both.
    pub fn and(self, other: Self) -> Self {
        let first = if other.fence_at < self.fence_at { other } else { self };
        Self { pace: self.pace.min(other.pace), ..first }
    }

    /// When a write must be made if all are to read it before the fence, to judge by how long the first
    /// vote took to be read after the alarm.
    pub fn last_write_at(self, first_vote_at: Time) -> Time {
        self.fence_at - (first_vote_at - self.alarm_at) * 7 / 4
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
