//! The entries of the job's log.

use std::sync::Arc;
use std::time::Duration;

use graywire_wire::{Key, Rank, Time};
use serde::{Deserialize, Serialize};

use crate::outcome::{Evidence, Motion, Round, Ruling, Start};
use crate::views::View;
use crate::{Cause, GroupId, Votes};

const PURPOSE: &str = "log entry";
/// More collectives than any epoch has, and too few for their total to overflow.
const MAX_VOTE: u64 = 1 << 48;

/// An entry for the job's log, which the store puts in one order for all ranks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Append {
    /// Entries with the same key say the same, so the store keeps the first only.
    pub key: String,
    /// The entry, already authenticated.
    pub value: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "most entries are of the largest kind")]
pub(crate) enum LogEntry {
    Exited { rank: Rank, incarnation: u32, orderly: bool, votes: Option<Votes> },
    Replaced { rank: Rank, incarnation: u32, started: Time, predecessors: Predecessors },
    LogRecord { group: GroupId, epoch: u32, by: Rank, incarnation: u32, log_record: LogRecord },
    View(Arc<View>),
}

/// What a replacement knows of the processes that had its rank before it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Predecessors {
    /// It has seen that one process of this incarnation, and of each later one, has ended. Of those that are listed it
    /// had read no announcement.
    EndedFrom(u32, Vec<u32>),
    /// Its launcher says that all have.
    Stopped,
}

/// A step toward ending one communicator's epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum LogRecord {
    /// What this rank knows of the outcomes, where that is more than the log shows.
    Known {
        evidence: Evidence,
        /// The epoch's join, if this rank knows it to have committed.
        start: Option<Start>,
        /// The first reason for ending the epoch that it knows of, and the rank that gave it or is gone.
        report: Option<(Rank, FaultReport)>,
    },
    /// The call that this rank made, where ranks disagree.
    ReportCall {
        signature: u64,
        call: String,
    },
    /// Evidence of who is stalling a call. It ends nothing.
    Report(Report),
    Close(Close),
    /// It means something only by its place in the log.
    Motion(Motion),
}

/// How an epoch ended. It says all that a member needs, whatever else that one has read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Close {
    pub evidence: Evidence,
    /// The epoch's join, if anyone is known to have seen it commit.
    pub start: Option<Start>,
    pub cause: Cause,
    /// Whether its writer knew of nothing wrong but members that had closed in good order.
    pub is_orderly: bool,
}

impl Close {
    /// Whether it is a step of a recovery, and so reports no failure that callers are waiting for.
    pub fn is_of_recovery(&self) -> bool {
        match self.cause {
            Cause::Resync(_) | Cause::Withdrew(_) => true,
            Cause::Restarted(_) => self.start.is_none(),
            _ => false,
        }
    }
}

/// What a rank knows of why the epoch has to end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum FaultReport {
    Disagrees { number: u64, with: Rank },
    Abandoned,
    OutOfStep,
    Unacknowledged,
    Resync,
    Withdrew,
    Invalid(String),
    Exited,
    Restarted,
    Adrift,
}

/// The worst stalls that a member has seen in the last deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub round: u32,
    /// Whether it has read that it is at one end of a silence. It then tells of the slightest local stall.
    pub is_reply: bool,
    /// In its own server.
    pub local: Option<Stall>,
    /// Among its neighbours in the tree.
    pub peer: Option<Stall>,
}

/// What one rank was seen to do, and for how much of the last deadline.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stall {
    pub rank: Rank,
    pub kind: StallKind,
    pub lasted: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum StallKind {
    /// It was not running, by its own clock or as seen by a rank of its server.
    Stopped,
    /// Its NIC was in use, and waited for several servers at once.
    Unreachable,
    /// Its link was judged faulty, and was used for want of a better.
    Lossy,
    /// It did not answer. The fault may be at either end.
    Silent,
    /// It answered that it was doing something else.
    Late,
    /// So it did, but only because its last call had ended later than the asker's.
    Behind,
    /// It has brought its deadline forward by so long, and its alarm is about to come.
    Shortened,
    /// It was ready to run and had no core, by its scheduler's count.
    Crowded,
    /// It answered, but was the only one whose data from the reporter had not arrived.
    Slow,
    /// One of its threads had work nearly all the time.
    Busy,
}

impl StallKind {
    /// Whether it matters only if no other stall explains the failure.
    pub fn is_hint(self) -> bool {
        matches!(self, Self::Shortened | Self::Crowded | Self::Slow | Self::Busy)
    }

    /// Whether it is seen from within the rank's own server.
    pub fn is_local(self) -> bool {
        matches!(self, Self::Stopped | Self::Unreachable | Self::Lossy)
    }
}

impl LogEntry {
    pub fn seal(&self, key: &Key) -> Append {
        let mut value = encode(self);
        value.extend(key.tag(PURPOSE, &[&value]).to_le_bytes());
        Append { key: self.name(), value }
    }

    /// `None` if it is forged, or makes no sense in a job of `ranks`.
    pub fn open(value: &[u8], key: &Key, ranks: u32) -> Option<Self> {
        let (entry, tag) = value.split_last_chunk()?;
        let authentic = key.tag(PURPOSE, &[entry]) == u64::from_le_bytes(*tag);
        let entry: Self = authentic.then(|| postcard::from_bytes(entry).ok())??;
        entry.fits(ranks).then_some(entry)
    }

    fn fits(&self, ranks: u32) -> bool {
        match *self {
            Self::Exited { rank, .. } | Self::Replaced { rank, .. } => rank < ranks,
            Self::LogRecord { by, ref log_record, .. } => by < ranks && log_record.fits(ranks),
            Self::View(ref view) => view.fits(ranks),
        }
    }

    /// The store keeps only the first entry of each name.
    pub fn name(&self) -> String {
        match self {
            Self::Exited { rank, incarnation, votes: None, .. } => {
                format!("reset/{rank}/{incarnation}")
            }
            Self::Exited { rank, incarnation, .. } => format!("exited/{rank}/{incarnation}"),
            Self::Replaced { rank, incarnation, .. } => format!("replaced/{rank}/{incarnation}"),
            Self::View(it) => format!("view/{}/{}", it.follows.start, it.follows.number),
            Self::LogRecord { group: GroupId(group), epoch, by, incarnation, log_record } => {
                format!("{group:x}/{epoch}/{}", log_record.name(*by, *incarnation))
            }
        }
    }
}

impl LogRecord {
    /// The join that it shows to have committed.
    pub fn start(&self) -> Option<Start> {
        match *self {
            Self::Known { start, .. } | Self::Close(Close { start, .. }) => start,
            Self::ReportCall { .. } | Self::Report(_) | Self::Motion(_) => None,
        }
    }

    /// A restarted job may use an epoch's number again, and must find the names that matter to it free.
    fn name(&self, by: Rank, incarnation: u32) -> String {
        match self {
            // The log needs each piece of evidence once, whoever has it. So however many ranks freeze
            // at the same moment, the store has only a few entries to tell everyone of.
            LogRecord::Known { evidence, report, .. } => {
                let Evidence { roster, committed, proposed, limit, refused: [a, b], due, .. } =
                    evidence;
                let about = report.as_ref().map_or(String::new(), |(rank, _)| format!("/{rank}"));
                let Round { index, promised, accepted, .. } = evidence.round;
                let answers = format!("{:x}/{index}/{promised:x}/{accepted:x}", evidence.accepted);
                format!(
                    "known/{roster:x}/{committed}/{proposed}/{limit:x}/{a}/{b}/{answers}/{due:x}{about}"
                )
            }
            // Likewise if they have seen nothing, or the whole job was paused: one name is enough.
            LogRecord::Report(Report { round, is_reply: false, local, peer: None })
                if local.is_none_or(|it| it.kind == StallKind::Stopped) =>
            {
                format!(
                    "stopped/{round}/{:?}",
                    local.map(|it| it.lasted.as_millis().max(1).ilog2())
                )
            }
            LogRecord::Report(Report { round, local: Some(it), peer: None, .. })
                if it.kind == StallKind::Shortened =>
            {
                format!("shortened/{round}")
            }
            LogRecord::Report(Report { round, local: Some(it), peer: None, .. })
                if it.kind == StallKind::Busy =>
            {
                format!("busy/{round}")
            }
            LogRecord::Report(it) => {
                format!("report/{incarnation}/{}/{}/{by}", it.round, it.is_reply)
            }
            LogRecord::ReportCall { .. } => format!("testify/{incarnation}/{by}"),
            LogRecord::Close(it) => format!("{:x}/close", it.evidence.roster),
            LogRecord::Motion(it) => format!("motion/{:x}/{:?}", it.roster, it.ruling),
        }
    }

    fn fits(&self, ranks: u32) -> bool {
        let is_known = |stall: Option<Stall>| stall.is_none_or(|it| it.rank < ranks);
        match *self {
            Self::Known { evidence, .. } | Self::Close(Close { evidence, .. })
                if evidence.committed.max(evidence.proposed).max(evidence.round.number)
                    >= MAX_VOTE =>
            {
                false
            }
            Self::Motion(Motion { ruling: Ruling::Commit(count), .. }) => count < MAX_VOTE,
            Self::Close(ref it) => it.cause.culprit().is_none_or(|it| it.rank < ranks),
            Self::Known { report: Some((by, FaultReport::Disagrees { with, .. })), .. } => {
                by.max(with) < ranks
            }
            Self::Known { report: Some((rank, _)), .. } => rank < ranks,
            Self::Report(it) => it.round < u32::MAX && is_known(it.local) && is_known(it.peer),
            _ => true,
        }
    }
}

/// Serialises one of this crate's own plain types, which cannot fail.
pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_allocvec(value).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn ranks_that_freeze_together_make_one_entry_for_each_vote() {
        let name = |by: Rank| {
            let (committed, limit) = (6 + u64::from(by.is_multiple_of(3)), 7 + u64::from(by % 2));
            let evidence = Evidence { committed, limit, ..Evidence::trouble(0) };
            let log_record = LogRecord::Known { evidence, start: None, report: None };
            LogEntry::LogRecord { group: GroupId::WORLD, epoch: 0, by, incarnation: 0, log_record }
                .name()
        };
        assert_eq!((0..4096).map(name).collect::<BTreeSet<_>>().len(), 4);
    }
}
