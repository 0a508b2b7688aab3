//! Keeps out what processes that have been replaced say of epochs in which they have no part.
//!
//! An epoch's number does not do that alone. Members may close epochs without the store, and if they are then all
//! replaced, their successors use those numbers again. The old processes may linger, and be heard at any time.

use super::Group;
use crate::entry::LogEntry;
use crate::message::Message;

impl Group {
    /// Whether its sender had been replaced before the present epoch began.
    pub(super) fn is_from_predecessor(&self, message: &Message) -> bool {
        let sender = self.membership.member_of(message.from).zip(message.incarnation);
        sender.is_some_and(|(member, it)| it.precedes(self.participant.ledger().began_with(member)))
    }

    /// Whether it is of the present epoch or a later one, and its writer was of the job as it was before every member
    /// was replaced at once. While one of its fellows is left, a replaced process's closes are needed to catch up.
    pub(super) fn is_by_former_job(&self, entry: &LogEntry) -> bool {
        let &LogEntry::LogRecord { group, epoch, by, incarnation, .. } = entry else {
            return false;
        };
        let is_ahead = group == self.membership.id && epoch >= self.epoch.number;
        let member = self.membership.member_of(by).filter(|_| is_ahead);
        member.is_some_and(|it| incarnation < self.participant.ledger().restarted_with(it))
    }
}
