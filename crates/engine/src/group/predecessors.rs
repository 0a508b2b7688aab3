//! Keeps out what processes that have been replaced say of epochs in which they have no part.
//!
//! An epoch's number does not do that alone. Members may close epochs without the store, and if they are then all
//! replaced, their successors use those numbers again. The old processes may linger, and be heard at any time.

use graywire_plan::Member;

use super::Group;
use crate::entry::LogEntry;
use crate::message::Message;
use crate::outcome::Ledger;

impl Group {
    /// Whether its sender had been replaced before the present epoch began.
    pub(super) fn is_from_predecessor(&self, message: &Message) -> bool {
        let (member, ledger) = (self.membership.member_of(message.from), self.participant.ledger());
        member.is_some_and(|it| message.incarnation.precedes(ledger.began_with(it)))
    }

    /// Whether it is of the present epoch or a later one, and its writer was of the job as it was before every member
    /// was replaced at once. While one of its fellows is left, a replaced process's closes are needed to catch up.
    pub(super) fn is_by_former_job(&self, entry: &LogEntry) -> bool {
        self.is_written_before(entry, Ledger::restarted_with)
    }

    /// Whether it is of the present epoch or a later one, and its writer had been replaced before this one began.
    pub(super) fn is_by_predecessor(&self, entry: &LogEntry) -> bool {
        self.is_written_before(entry, Ledger::began_with)
    }

    /// Whether such an entry has to wait for this epoch's end. Once the join has committed, no member has been further,
    /// and none needs it. But a replacement will read it in the log and go ahead by it, so it is not thrown away.
    pub(super) fn must_postpone(&self, entry: &LogEntry) -> bool {
        self.participant.present_start().is_some() && self.is_by_predecessor(entry)
    }

    fn is_written_before(&self, entry: &LogEntry, first: fn(&Ledger, Member) -> u32) -> bool {
        let &LogEntry::LogRecord { group, epoch, by, incarnation, .. } = entry else {
            return false;
        };
        let is_ahead = group == self.membership.id && epoch >= self.epoch.number;
        let member = self.membership.member_of(by).filter(|_| is_ahead);
        member.is_some_and(|it| incarnation < first(self.participant.ledger(), it))
    }
}
