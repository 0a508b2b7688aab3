//! Who holds the job up.

use std::collections::BTreeSet;
use std::time::Duration;

use graywire_wire::Rank;
use serde::Serialize;

use super::waits::{groups, longest_wait};
use crate::Survey;

#[derive(Clone, Debug, Serialize)]
pub struct Who {
    pub rank: Rank,
    pub server: Option<u32>,
    /// The machine.
    pub host: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub late_ms: Option<u64>,
    /// Whether it is a replacement that has yet to resync.
    #[serde(skip)]
    pub is_starting: bool,
}

#[derive(Default)]
pub struct Roll {
    pub step: Option<u64>,
    pub longest_wait: Option<Duration>,
    pub is_joined: bool,
    pub exited: Vec<Who>,
    pub closed: Vec<Who>,
    pub silent: Vec<Who>,
    pub unreachable: Vec<Who>,
    pub missing: Vec<Who>,
    pub late: Vec<Who>,
    pub left_out: Vec<Who>,
}

impl Roll {
    /// `late` says by how long a rank is late, if it is to blame.
    pub fn of(survey: &Survey, late: impl Fn(Rank) -> Option<Duration>) -> Self {
        let left_out = BTreeSet::from_iter(&survey.overview.left_out);
        let replies = || survey.members();
        let busiest = |reply| groups(reply).max_by_key(|group| (group.joined, group.called));
        let is_ending = replies().next().is_some()
            && replies().all(|it| it.answer.snapshot.as_ref().is_some_and(|it| it.is_ending));
        let mut roll = Self {
            step: replies().filter_map(|reply| busiest(reply)?.step).max(),
            is_joined: is_ending
                || replies().all(|reply| groups(reply).any(|group| group.joined))
                    && !survey.ranks.is_empty(),
            ..Self::default()
        };
        roll.longest_wait = longest_wait(survey);
        let exited = BTreeSet::from_iter(&survey.overview.exited);
        let last_located = survey.located.last().map_or(0, |rank| rank + 1);
        for rank in 0..survey.size.max(last_located) {
            let (reply, server) = (survey.ranks.get(&rank), survey.server_of(rank));
            let late_ms = late(rank).map(super::millis);
            let list = match reply {
                _ if left_out.contains(&rank) => &mut roll.left_out,
                Some(_) if late_ms.is_some() => &mut roll.late,
                Some(_) => continue,
                None if exited.contains(&rank) && is_ending => &mut roll.closed,
                None if exited.contains(&rank) => &mut roll.exited,
                None if survey.located.contains(&rank) && survey.is_stepping => {
                    &mut roll.unreachable
                }
                None if survey.located.contains(&rank) => &mut roll.silent,
                None => &mut roll.missing,
            };
            let host = server.and_then(|server| survey.hosts.get(&server)).cloned();
            let is_starting = reply.is_some_and(|it| it.answer.tally.is_starting);
            list.push(Who { rank, server, host, late_ms, is_starting });
        }
        roll
    }
}
