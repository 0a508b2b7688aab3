//! Tells the deciders of a large communicator of each long stall while it lasts.
//!
//! A round of reports begins just before the first alarm. That alarm is the most hurried member's of
//! thousands, and the few that can see the stall hear of the round only if the store is prompt. So
//! a member also sends a *warning* up the relays once a stall is long enough to be blamed, and again
//! each time that it has doubled. A warning is a report that belongs to no round.

use std::time::Duration;

use graywire_wire::{Rank, Time};

use super::reports::heaviest_of;
use crate::entry::Report;
use crate::group::membership::Membership;
use crate::intervals::tick;

/// What a warning gives for its round. Rounds are counted from 1.
pub(crate) const NO_ROUND: u32 = 0;

#[derive(Default)]
pub(crate) struct Warnings {
    /// When the heaviest came, who gave it, and what it says.
    heaviest: Option<(Time, Rank, Report)>,
    /// The weight of this member's own latest, and when that was given.
    own: (Duration, Time),
    looked_at: Time,
    /// This member's own, until it has been sent.
    pub unsent: Option<Report>,
}

impl Warnings {
    /// Keeps a warning if it is clearly heavier than all before it, and says whether it is.
    pub fn admit(&mut self, now: Time, by: Rank, warning: Report, membership: &Membership) -> bool {
        let last = self.heaviest().map_or(Duration::ZERO, |(_, it)| heaviest_of(&it, membership));
        let is_admitted = heaviest_of(&warning, membership) > last.saturating_add(last / 8);
        if is_admitted {
            self.heaviest = Some((now, by, warning));
        }
        is_admitted
    }

    /// The heaviest warning, and who gave it.
    pub(super) fn heaviest(&self) -> Option<(Rank, Report)> {
        self.heaviest.map(|(_, by, warning)| (by, warning))
    }

    /// Forgets a warning that is stale, or from before `since`. At each tick it takes what `look`
    /// finds, and gives a warning if that has grown.
    pub(super) fn advance(
        &mut self,
        (since, now): (Time, Time),
        deadline: Duration,
        look: impl FnOnce() -> Report,
        membership: &Membership,
    ) {
        if !membership.has_relays() || now < self.looked_at + tick(deadline) / 2 {
            return;
        }
        self.looked_at = now;
        self.heaviest.take_if(|(at, _, warning)| *at < since || is_over(warning, now - *at));
        let last = if self.own.1 >= since { self.own.0 } else { Duration::ZERO };
        let warning = look();
        let weight = heaviest_of(&warning, membership);
        if weight / 2 > last {
            self.own = (weight, now);
            let me = membership.rank_of(membership.me);
            self.unsent = self.admit(now, me, warning, membership).then_some(warning);
        }
    }
}

/// Whether a stall that went on would have doubled, and been warned of again, well within this `age`.
fn is_over(warning: &Report, age: Duration) -> bool {
    warning.local.iter().chain(&warning.peer).all(|it| age - age / 3 > it.lasted)
}

#[test]
fn a_warning_lapses_soon_after_the_next_was_due() {
    let (kind, lasted) = (crate::entry::StallKind::Silent, Duration::from_secs(1));
    let peer = Some(crate::entry::Stall { rank: 1, kind, lasted });
    let warning = Report { round: NO_ROUND, is_reply: false, local: None, peer };
    assert_eq!([1400, 1600].map(|it| is_over(&warning, Duration::from_millis(it))), [false, true]);
}
