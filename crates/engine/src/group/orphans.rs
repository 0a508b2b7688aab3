//! The calls that failed on a process which may die before it votes for a join. They must fail on the others too.
//!
//! Its count is left where its neighbours can read it, which never fails while one of them lives. It is also sent to two
//! members on other servers, its *keepers*. Each of these votes with the most that it knows of.

use graywire_plan::Member;
use graywire_wire::Rank;

use super::Group;
use crate::effects::Effects;
use crate::message::MessageKind;
use crate::{Error, GroupId};

impl Group {
    /// The others may not have made this call yet, and it must fail there too, even if this process dies first.
    pub(super) fn publish_failure(&self, place: u64, error: &Error, effects: &mut Effects) {
        if let Error::Failed { .. } = error {
            let (id, calls) = (self.membership.id, place.saturating_add(1));
            self.resources.neighbours.publish_failure(id, calls);
            effects.failures.insert(id, calls);
        }
    }

    /// The nearest member that runs on either side of this one, on another server if there is any.
    pub fn keepers(&self, is_running: impl Fn(Rank) -> bool) -> Vec<Member> {
        let (layout, me) = (&self.membership.layout, self.membership.me);
        let (servers, home) = (layout.servers(), layout.server_of(me));
        let seat = layout.members_of(home).iter().position(|&it| it == me).unwrap_or(0);
        let may_keep = |&it: &Member| it != me && is_running(self.membership.rank_of(it));
        // Each server's members choose different ones, so that nobody hears from many.
        let keeper_at = |distance| {
            let members = layout.members_of((home + distance) % servers);
            members.iter().copied().cycle().skip(seat).take(members.len()).find(may_keep)
        };
        let next = (1..=servers).find_map(keeper_at);
        let previous = (1..servers).rev().find_map(keeper_at).filter(|&it| Some(it) != next);
        next.into_iter().chain(previous).collect()
    }

    pub fn tell_of_failure(&self, keepers: &[Member], calls: u64, effects: &mut Effects) {
        let mut context = self.context(effects);
        keepers.iter().for_each(|&to| context.say(to, MessageKind::FailedCalls(calls)));
    }

    /// Takes a member's notice, unless a join has gone on without it since that `epoch`.
    pub(super) fn hear_of_failure(
        &mut self,
        from: Rank,
        epoch: u32,
        calls: u64,
        effects: &mut Effects,
    ) {
        if self.latest_start().is_none_or(|it| it.epoch <= epoch) {
            let most = effects.failures_heard.entry((self.membership.id, from)).or_default();
            *most = calls.max(*most);
            self.recall_failures(effects);
        }
    }

    /// Has this member's vote for a join allow for all such calls that it knows of.
    pub(super) fn recall_failures(&mut self, effects: &Effects) {
        if self.is_joining() {
            // A replacement has no count, and may be entering a communicator that left its parent long ago.
            let has_count = self.participant.count().is_some();
            let parent = self.parent.filter(|_| has_count && self.is_joining_for_shrink());
            let inherited = parent.map_or(0, |it| self.failed_calls(it, effects));
            // Whoever brought these to the last join may have died since.
            let agreed = self.latest_start().map_or(0, |it| it.calls);
            let own = self.failed_calls(self.membership.id, effects).max(agreed);
            self.participant.note_failed_calls(own, inherited);
        }
    }

    /// The most in that communicator, among this one's members. The calls of ranks that are shrunk away bind nobody.
    fn failed_calls(&self, group: GroupId, effects: &Effects) -> u64 {
        let heard = effects.failures_heard.range((group, 0)..=(group, Rank::MAX));
        let heard = heard.map(|(&(_, rank), &calls)| (rank, calls));
        let all = heard.chain(self.resources.neighbours.failed_calls(group));
        let members = all.filter(|&(rank, _)| self.membership.member_of(rank).is_some());
        members.map(|(_, calls)| calls).max().unwrap_or(0)
    }
}
