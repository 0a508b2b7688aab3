//! The calls that failed on a process which may die before it votes for a join. They must fail on the others too.

use super::Group;
use crate::{Error, GroupId};

impl Group {
    /// The others may not have made this call yet, and it must fail there too, even if this process dies first.
    pub(super) fn publish_failure(&self, place: u64, error: &Error) {
        if let Error::Failed { .. } = error {
            self.resources.neighbours.publish_failure(self.membership.id, place.saturating_add(1));
        }
    }

    /// Has this member's vote for a join allow for all such calls that it knows of.
    pub(super) fn recall_failures(&mut self) {
        let parent = self.parent.filter(|_| self.is_joining_for_shrink());
        let inherited = parent.map_or(0, |it| self.failed_calls(it));
        self.participant.note_failed_calls(self.failed_calls(self.membership.id), inherited);
    }

    /// The most in that communicator, among this one's members. The calls of ranks that are shrunk away bind nobody.
    fn failed_calls(&self, group: GroupId) -> u64 {
        let all = self.resources.neighbours.failed_calls(group).into_iter();
        let members = all.filter(|&(rank, _)| self.membership.member_of(rank).is_some());
        members.map(|(_, calls)| calls).max().unwrap_or(0)
    }
}
