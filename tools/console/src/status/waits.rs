//! Follows the ranks' waits, from one communicator to the next, to the ranks that are late.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use graywire::control::{Reply, Vitals};
use graywire::{GroupId, GroupSnapshot};
use graywire_wire::Rank;

/// Ranks never call at quite the same time, and less than this is not worth a word.
const LATE_AFTER: Duration = Duration::from_millis(250);

/// A communicator, its epoch, and a collective's number.
type Call = (GroupId, u32, u64);

#[derive(Default)]
pub struct Waits {
    pub longest: Option<Duration>,
    /// Since when somebody has waited for each call.
    since: BTreeMap<Call, Instant>,
    /// The calls in which each rank has waited long.
    of_rank: BTreeMap<Rank, Vec<Call>>,
}

pub fn groups(reply: &Reply<Vitals>) -> impl Iterator<Item = &GroupSnapshot> {
    reply.answer.snapshot.iter().flat_map(|snapshot| &snapshot.groups)
}

impl Waits {
    pub fn of<'a>(replies: impl Iterator<Item = &'a Reply<Vitals>>) -> Self {
        let mut waits = Self::default();
        for (reply, group) in replies.flat_map(|reply| groups(reply).map(move |it| (reply, it))) {
            let Some(wait) = group.waiting_since.map(|since| reply.answer.now - since) else {
                continue;
            };
            waits.longest = waits.longest.max(Some(wait));
            let call = (group.group, group.epoch, group.committed);
            let since = reply.heard.checked_sub(wait).unwrap_or(reply.heard);
            let earliest = waits.since.entry(call).or_insert(since);
            *earliest = since.min(*earliest);
            if wait >= LATE_AFTER {
                waits.of_rank.entry(reply.answer.rank).or_default().push(call);
            }
        }
        waits
    }

    /// The ranks that have not made a call which others wait in, each with by how long. One that is
    /// itself waiting is left out, unless its waits lead only into a circle.
    pub fn late_ranks<'a>(
        &self,
        replies: impl Iterator<Item = &'a Reply<Vitals>>,
    ) -> BTreeMap<Rank, Duration> {
        let (mut late, mut missing) = (BTreeMap::new(), BTreeMap::<Call, Vec<Rank>>::new());
        for (reply, group) in replies.flat_map(|reply| groups(reply).map(move |it| (reply, it))) {
            let call = |number| (group.group, group.epoch, number);
            for (&call, &since) in self.since.range(call(group.called)..=call(u64::MAX)) {
                // The answers are not of one instant, so this is the least that it can be late by.
                let by = reply.asked.saturating_duration_since(since);
                if by >= LATE_AFTER {
                    let most = late.entry(reply.answer.rank).or_insert(by);
                    *most = by.max(*most);
                    missing.entry(call).or_default().push(reply.answer.rank);
                }
            }
        }
        // A wait is explained if it leads to a rank that waits for nothing, or to no late rank at all.
        loop {
            let is_end = |rank| !late.contains_key(rank) || !self.of_rank.contains_key(rank);
            let in_circles = missing.iter().filter(|(_, ranks)| !ranks.iter().any(is_end));
            let unexplained = BTreeSet::from_iter(in_circles.map(|(call, _)| call));
            let count = late.len();
            late.retain(|rank, _| {
                self.of_rank.get(rank).into_iter().flatten().all(|it| unexplained.contains(it))
            });
            if late.len() == count {
                return late;
            }
        }
    }
}
