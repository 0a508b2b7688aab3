//! Finds the two members that disagree on what passes between them in an all-to-all.
//!
//! A piece that does not fit shows most such errors at once, but not one that is awaited and never sent. The votes
//! show that some pair disagrees, but not which. So once a call is overdue, each member tells its partners their splits.

use std::collections::BTreeMap;

use graywire_plan::{Collective, Member};

use super::{CallProgress, Executor};
use crate::entry::encode;
use crate::group::context::SendContext;
use crate::intervals::OVERDUE_FRACTION;
use crate::message::MessageKind;

#[derive(Default)]
pub(super) struct Splits {
    /// The latest call whose splits this member has told.
    told: u64,
    /// How many elements each member gives this one in a call, and takes from it, until that call is made here.
    heard: BTreeMap<(u64, Member), (usize, usize)>,
}

impl Splits {
    pub fn is_empty(&self) -> bool {
        self.heard.is_empty()
    }
}

impl Executor {
    pub fn handle_splits(&mut self, from: Member, number: u64, body: &[u8]) {
        self.splits.heard.extend(postcard::from_bytes(body).ok().map(|it| ((number, from), it)));
    }

    /// It needs no timer, since the progress probe wakes a member whose call is waiting.
    pub fn compare_splits(&mut self, context: &mut SendContext<'_>) {
        let made = self.next_number();
        while let Some(heard) = self.splits.heard.first_entry().filter(|it| it.key().0 < made) {
            let ((number, from), (gives, takes)) = heard.remove_entry();
            let at = from as usize;
            if let Some(Collective::AllToAll { send, receive }) =
                self.get(number).map(|it| &it.call.collective)
                && (receive.get(at), send.get(at)) != (Some(&gives), Some(&takes))
            {
                self.progress.push_back(CallProgress::SizeMismatch(number, from));
            }
        }
        if let Some(oldest) = self.pending.front().filter(|_| self.splits.told < self.first)
            && let Collective::AllToAll { send, receive } = &oldest.call.collective
            && context.effects.now - oldest.called_at >= oldest.deadline / OVERDUE_FRACTION
        {
            self.splits.told = self.first;
            for (to, splits) in (0..).zip(send.iter().zip(receive)) {
                if to != context.membership.me && splits != (&0, &0) {
                    let kind = MessageKind::Splits { number: self.first };
                    context.send(to, kind, encode(&splits).into());
                }
            }
        }
    }
}
