//! How each server's traffic is shared among its links, and why.

use std::collections::BTreeMap;

use graywire_scenario::Link;
use serde::Serialize;

use super::{FaultyLink, Place};
use crate::Survey;

#[derive(Clone, Debug, Serialize)]
pub struct LinkLoad {
    pub link: String,
    #[serde(flatten)]
    pub place: Place,
    /// Its part of what its server has sent lately.
    pub share: f64,
    /// How long its messages take, from being queued to being acknowledged.
    pub delivery_ms: f64,
    /// What its verdict says that it loses, if it has one.
    pub loss_rate: Option<f64>,
    pub reason: ShareReason,
}

/// Why a link has the share that it has, the gravest last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ShareReason {
    #[default]
    KeepsUp,
    /// It takes longer than the other rails, so the scheduler gives it less.
    Slow,
    /// It has stopped answering, and has no verdict yet.
    Stalled,
    OutOfService,
}

pub fn of(survey: &Survey, faulty: &[FaultyLink]) -> Vec<LinkLoad> {
    let snapshots = survey.ranks.values().filter_map(|it| it.answer.snapshot.as_ref());
    let loads = Vec::from_iter(snapshots.flat_map(|it| &it.nics));
    let paths = || {
        let each =
            loads.iter().flat_map(|load| load.troubled_paths.iter().map(|it| (load.nic, it)));
        each.map(|(near, &(far, is_stalled))| ([near, far], is_stalled))
    };
    let mut troubles = BTreeMap::<_, usize>::new();
    paths().flat_map(|(ends, _)| ends).for_each(|nic| *troubles.entry(nic).or_default() += 1);

    let mut links = BTreeMap::<_, (u64, f64, ShareReason)>::new();
    for load in &loads {
        let (bytes, delivery_ms, _) = links.entry(load.nic).or_default();
        *bytes += load.recent_bytes;
        *delivery_ms = delivery_ms.max(load.delivery_time.as_secs_f64() * 1e3);
    }
    // A path's trouble is put down to the end that more troubled paths have in common.
    for (ends, is_stalled) in paths() {
        let most = troubles[&ends[0]].max(troubles[&ends[1]]);
        for nic in ends.into_iter().filter(|nic| troubles[nic] == most) {
            let (.., reason) = links.entry(nic).or_default();
            *reason =
                (*reason).max(if is_stalled { ShareReason::Stalled } else { ShareReason::Slow });
        }
    }

    let faulty: BTreeMap<_, _> = faulty.iter().map(|it| (&it.link, it)).collect();
    let mut all = Vec::new();
    for nics in survey.servers().into_values() {
        let of = |nic| links.get(nic).copied().unwrap_or_default();
        let total: u64 = nics.iter().map(|nic| of(nic).0).sum();
        for nic in &nics {
            let ((bytes, delivery_ms, reason), link) = (of(nic), survey.link_name(*nic));
            let verdict = faulty.get(&link);
            all.push(LinkLoad {
                share: bytes as f64 / total.max(1) as f64,
                delivery_ms,
                loss_rate: verdict.map(|it| it.link_problem.loss_rate),
                reason: if verdict.is_some_and(|it| !it.in_use) {
                    ShareReason::OutOfService
                } else if nics.len() == 1 {
                    // With no other rail the scheduler has no choice, and so no reason.
                    ShareReason::KeepsUp
                } else {
                    reason
                },
                link,
                place: Place::of(survey, Link::Access(*nic)),
            });
        }
    }
    all
}
