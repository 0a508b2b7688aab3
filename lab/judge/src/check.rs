//! Judges a history against P1 and P2.

use std::time::Duration;

use crate::findings::{Findings, Violation};
use crate::ledger::{Ledger, last_call};
use crate::{History, agreement, exactness};

/// Judges `history`. A call may return up to `slack` after its deadline, which is for the time that
/// an operating system takes to wake the caller.
pub fn check(history: &History, slack: Duration) -> Findings {
    let ledger = Ledger::new(&history.entries);
    let mut findings = Findings::default();
    for parts in ledger.collectives.values() {
        findings.calls += parts.len() as u64;
        findings.failed += parts.iter().filter(|part| part.is_failed()).count() as u64;
        findings.fenced += parts.iter().filter(|part| part.is_fenced()).count() as u64;
        exactness::check(parts, &mut findings);
    }
    findings.disagreed = agreement::check(history, &ledger, slack);
    findings
}

/// The collectives that were OK on some rank before every rank had made the call.
pub fn overtakings(history: &History) -> Vec<Violation> {
    let ledger = Ledger::new(&history.entries);
    let overtaken = ledger.collectives.iter().filter_map(|(&id, parts)| {
        let first =
            parts.iter().filter(|part| part.is_ok()).min_by_key(|part| part.returned_at())?;
        let is_early = last_call(parts).is_none_or(|at| Some(at) > first.returned_at());
        let what = format!("OK on rank {} before every rank had made the call", first.rank);
        is_early.then_some(Violation { id, what })
    });
    overtaken.collect()
}
