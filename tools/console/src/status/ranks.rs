//! Who holds the job up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use graywire::control::{Reply, Vitals};
use graywire::{GroupId, GroupSnapshot};
use graywire_wire::Rank;
use serde::Serialize;

use crate::Survey;

/// Ranks never call at quite the same time, and less than this is not worth a word.
const LATE_AFTER: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, Serialize)]
pub struct Who {
    pub rank: Rank,
    pub server: Option<u32>,
    /// The machine, if any rank of its server answered.
    pub host: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub late_ms: Option<u64>,
}

#[derive(Default)]
pub struct Roll {
    pub step: Option<u64>,
    pub longest_wait: Option<Duration>,
    pub is_joined: bool,
    pub exited: Vec<Who>,
    pub silent: Vec<Who>,
    pub unreachable: Vec<Who>,
    pub missing: Vec<Who>,
    pub late: Vec<Who>,
    pub left_out: Vec<Who>,
}

fn groups(reply: &Reply<Vitals>) -> impl Iterator<Item = &GroupSnapshot> {
    reply.answer.snapshot.iter().flat_map(|snapshot| &snapshot.groups)
}

impl Roll {
    pub fn of(survey: &Survey) -> Self {
        let left_out = BTreeSet::from_iter(&survey.overview.left_out);
        let replies = || survey.ranks.values().filter(|it| !left_out.contains(&it.answer.rank));
        let busiest = |reply| groups(reply).max_by_key(|group| (group.joined, group.called));
        let mut roll = Self {
            step: replies().filter_map(|reply| busiest(reply)?.step).max(),
            is_joined: replies().all(|reply| groups(reply).any(|group| group.joined))
                && !survey.ranks.is_empty(),
            ..Self::default()
        };
        // For each communicator, since when somebody has waited for each call.
        let mut waits = BTreeMap::<(GroupId, u32), BTreeMap<u64, Instant>>::new();
        for (reply, group) in
            replies().flat_map(|reply| groups(reply).map(move |group| (reply, group)))
        {
            let Some(wait) = group.waiting_since.map(|since| reply.answer.now - since) else {
                continue;
            };
            roll.longest_wait = roll.longest_wait.max(Some(wait));
            let since = reply.heard.checked_sub(wait).unwrap_or(reply.heard);
            let calls = waits.entry((group.group, group.epoch)).or_default();
            let earliest = calls.entry(group.committed).or_insert(since);
            *earliest = since.min(*earliest);
        }
        // The answers are not of one instant, so this is the least that a rank can be late by.
        let lateness = |reply: &Reply<Vitals>| {
            let each = groups(reply).filter_map(|group| {
                let unmade = waits.get(&(group.group, group.epoch))?.range(group.called..);
                unmade.map(|(_, &since)| reply.asked.saturating_duration_since(since)).max()
            });
            each.max().filter(|&by| by >= LATE_AFTER)
        };
        let hosts = hosts(survey);
        let exited = BTreeSet::from_iter(&survey.overview.exited);
        let last_located = survey.located.last().map_or(0, |rank| rank + 1);
        for rank in 0..survey.size.max(last_located) {
            let (reply, server) = (survey.ranks.get(&rank), survey.server_of(rank));
            let late_ms = reply.and_then(lateness).map(super::millis);
            let list = match reply {
                _ if left_out.contains(&rank) => &mut roll.left_out,
                Some(_) if late_ms.is_some() => &mut roll.late,
                Some(_) => continue,
                None if exited.contains(&rank) => &mut roll.exited,
                None if survey.located.contains(&rank) && survey.is_stepping => {
                    &mut roll.unreachable
                }
                None if survey.located.contains(&rank) => &mut roll.silent,
                None => &mut roll.missing,
            };
            let host = server.and_then(|server| hosts.get(&server)).map(|&host| host.into());
            list.push(Who { rank, server, host, late_ms });
        }
        roll
    }
}

/// Each server's machine.
pub fn hosts(survey: &Survey) -> BTreeMap<u32, &str> {
    let each = survey.ranks.iter();
    each.filter_map(|(&rank, reply)| Some((survey.server_of(rank)?, &reply.answer.host[..])))
        .collect()
}
