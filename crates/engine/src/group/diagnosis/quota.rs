//! Which reports a relay passes on toward the deciders, when the store is too slow to carry them.
//!
//! If the whole network is slow then every member has a stall to report. The heaviest stall decides,
//! and a few more are enough to check it against. So a relay passes on the first few of a round,
//! each that is clearly heavier than all before it, and the replies of the ranks that those concern.

use std::collections::BTreeSet;
use std::time::Duration;

use graywire_wire::Rank;

use super::mismatch::SAMPLE;
use super::reports::heaviest_of;
use crate::entry::{LogEntry, LogRecord, Report};
use crate::group::membership::Membership;

/// How many reports, and how many descriptions of calls, are passed on whatever they say.
const FIRST_FEW: usize = 2;

#[derive(Default)]
pub(crate) struct Quota {
    round: Passed,
    /// The ranks whose descriptions of a mismatched call have been passed on.
    describers: BTreeSet<Rank>,
}

/// What has been passed on in one round of reports.
#[derive(Default)]
struct Passed {
    number: u32,
    heaviest: Duration,
    reporters: BTreeSet<Rank>,
    /// The neighbours that those have reported.
    reported: BTreeSet<Rank>,
    repliers: BTreeSet<Rank>,
}

impl Quota {
    /// Whether to pass on this entry of another member's. It says so only once.
    pub fn admits(&mut self, entry: &LogEntry, membership: &Membership) -> bool {
        match *entry {
            LogEntry::LogRecord { by, log_record: LogRecord::Report(report), .. } => {
                if report.round > self.round.number {
                    self.round = Passed { number: report.round, ..Passed::default() };
                }
                report.round == self.round.number && self.round.admits(by, report, membership)
            }
            LogEntry::LogRecord { by, log_record: LogRecord::ReportCall { .. }, .. } => {
                let is_sampled = membership.member_of(by).is_some_and(|it| it < SAMPLE);
                (is_sampled || self.describers.len() < FIRST_FEW) && self.describers.insert(by)
            }
            _ => false,
        }
    }
}

impl Passed {
    fn admits(&mut self, by: Rank, report: Report, membership: &Membership) -> bool {
        if report.is_reply {
            let is_concerned = self.reporters.contains(&by) || self.reported.contains(&by);
            return is_concerned && self.repliers.insert(by);
        }
        let weight = heaviest_of(&report, membership);
        let is_wanted = self.reporters.len() < FIRST_FEW || weight - weight / 8 > self.heaviest;
        let is_admitted = is_wanted && self.reporters.insert(by);
        if is_admitted {
            self.heaviest = self.heaviest.max(weight);
            self.reported.extend(report.peer.map(|it| it.rank));
        }
        is_admitted
    }
}
