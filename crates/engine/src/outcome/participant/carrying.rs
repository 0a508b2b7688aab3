//! A participant's part in [carried](crate::outcome::results) calls.

use std::ops::Range;

use bytes::Bytes;
use graywire_plan::Member;

use super::{Output, Participant};
use crate::outcome::{CallDigest, Carried, CommitMessage};

impl Participant {
    /// Notes that this member has its input for the carried call `number`, whose result has so many `bytes`. That is
    /// all that its vote waits for, unless it `awaits_root` as in [`hold_once_made`](Self::hold_once_made).
    pub fn contribute(&mut self, number: u64, digest: CallDigest, bytes: usize, awaits_root: bool) {
        self.get_ready(number, digest, Some(bytes), awaits_root);
    }

    /// Takes a result of this `epoch` and `roster`. It must come before the message or the fact that has brought it.
    pub fn handle_result(&mut self, epoch: u32, roster: u64, result: &Carried) {
        if (epoch, roster) != (self.ledger.epoch(), self.evidence.roster) {
            return;
        }
        let results = self.results.get_or_insert_default();
        if results.add(result) {
            self.outputs.push_back(Output::Result(result.number, result.bytes.clone()));
            for (from, message) in std::mem::take(&mut results.early) {
                self.handle_commit_message(from, epoch, message);
            }
            self.vote();
        }
    }

    /// The results that must go with its evidence, or with a motion. They hold no other rank's memory.
    pub fn results(&self) -> Vec<Carried> {
        let kept = self.results.iter().flat_map(|it| it.kept());
        kept.map(|it| Carried { bytes: Bytes::copy_from_slice(&it.bytes), ..*it }).collect()
    }

    /// It has voted for the numbers below this, and has their results.
    pub(super) fn held(&self) -> u64 {
        self.results.as_ref().map_or(u64::MAX, |it| it.first_lacking()).min(self.voter.voted)
    }

    /// Keeps a `message` about the numbers below `count` until their results have come, and says whether it must.
    pub(super) fn postpone(&mut self, from: Member, message: CommitMessage, count: u64) -> bool {
        let results = self.results.as_mut().filter(|it| it.first_lacking() < count);
        results.map(|it| it.early.push((from, message))).is_some()
    }

    /// Tells a member of these `numbers`: by one `message` for each result, which it brings, and one for the rest.
    pub(super) fn tell(
        &mut self,
        to: Member,
        numbers: Range<u64>,
        message: impl Fn(u64) -> CommitMessage,
    ) {
        let (epoch, mut told) = (self.ledger.epoch(), numbers.start);
        let kept = self.results.iter().flat_map(|it| it.kept());
        for result in kept.filter(|it| numbers.contains(&it.number)) {
            told = result.number + 1;
            self.outputs.push_back(Output::Carry(to, epoch, message(told), result.clone()));
        }
        let rest = (told < numbers.end).then(|| Output::Send(to, epoch, message(numbers.end)));
        self.outputs.extend(rest);
    }
}
