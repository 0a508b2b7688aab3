//! Follows the ranks' waits to the ranks that are late: from one communicator to the next, through
//! sends and receives, and from one job to another that has a rank in the same process.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use graywire::control::{Reply, Vitals};
use graywire::{GroupId, GroupSnapshot};
use graywire_wire::Rank;

use crate::Survey;

/// Ranks never call at quite the same time, and less than this is not worth a word.
const LATE_AFTER: Duration = Duration::from_millis(250);

/// A job's place among the surveys, and a rank of that job.
pub type Member = (usize, Rank);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Wait {
    /// A job, its communicator, that one's epoch, and a collective's number.
    Call(usize, GroupId, u32, u64),
    /// A send or a receive, with this peer.
    Message(Member),
}

#[derive(Default)]
struct Waits {
    /// Since when somebody has been in each wait.
    since: BTreeMap<Wait, Instant>,
    /// The waits in which each member's process has long been.
    of_member: BTreeMap<Member, Vec<Wait>>,
    /// Those who keep each wait from ending, and by how long each is late.
    awaited: BTreeMap<Wait, Vec<Member>>,
    late: BTreeMap<Member, Duration>,
}

pub fn groups(reply: &Reply<Vitals>) -> impl Iterator<Item = &GroupSnapshot> {
    reply.answer.snapshot.iter().flat_map(|snapshot| &snapshot.groups)
}

/// The ranks that hold up a collective, each with by how long. One that is itself waiting is left
/// out, unless its waits lead only into a circle.
pub fn late_ranks(surveys: &[Survey]) -> BTreeMap<Member, Duration> {
    let each = surveys.iter().enumerate();
    let replies =
        each.flat_map(|(job, it)| it.members().map(move |it| ((job, it.answer.rank), it)));
    let (replies, mut waits) = (BTreeMap::from_iter(replies), Waits::default());
    waits.gather(&replies);
    for (&member @ (job, _), reply) in &replies {
        for group in groups(reply) {
            let call = |number| Wait::Call(job, group.group, group.epoch, number);
            let unmade = waits.since.range(call(group.called)..=call(u64::MAX));
            for call in Vec::from_iter(unmade.map(|(&call, _)| call)) {
                waits.blame(call, member, &replies);
            }
        }
    }
    waits.excuse()
}

impl Waits {
    fn gather(&mut self, replies: &BTreeMap<Member, &Reply<Vitals>>) {
        let mut processes = BTreeMap::<_, Vec<Member>>::new();
        for (&member, Reply { answer, .. }) in replies {
            processes.entry((&answer.host, answer.pid)).or_default().push(member);
        }
        for (&member @ (job, _), reply @ Reply { answer, heard, .. }) in replies {
            let own = groups(reply).flat_map(|it| {
                let call = Wait::Call(job, it.group, it.epoch, it.committed);
                let message = it.awaited_peer.map(|(peer, at)| (Wait::Message((job, peer)), at));
                [it.waiting_since.map(|at| (call, at)), message]
            });
            for (wait, age) in own.flatten().map(|(wait, at)| (wait, answer.now - at)) {
                let since = heard.checked_sub(age).unwrap_or(*heard);
                let earliest = self.since.entry(wait).or_insert(since);
                *earliest = since.min(*earliest);
                // Two ranks of one job in a process each have a thread.
                let is_held = |it: &&Member| age >= LATE_AFTER && (**it == member || it.0 != job);
                for &held in processes[&(&answer.host, answer.pid)].iter().filter(is_held) {
                    self.of_member.entry(held).or_default().push(wait);
                }
            }
        }
    }

    /// A pipeline's stages wait for messages at every step, so such a wait is followed only from a
    /// rank that holds up a collective.
    fn blame(&mut self, call: Wait, member: Member, replies: &BTreeMap<Member, &Reply<Vitals>>) {
        let mut due = vec![(call, member)];
        while let Some((wait, member)) = due.pop() {
            // The answers are not of one instant, so this is the least that it can be late by.
            let by = replies.get(&member).map(|it| it.asked.duration_since(self.since[&wait]));
            let Some(by) = by.filter(|&it| it >= LATE_AFTER) else { continue };
            self.awaited.entry(wait).or_default().push(member);
            let most = self.late.entry(member).or_insert_with(|| {
                let own = self.of_member.get(&member).into_iter().flatten();
                due.extend(own.filter_map(|&it| match it {
                    Wait::Message(peer) => Some((it, peer)),
                    Wait::Call(..) => None,
                }));
                by
            });
            *most = by.max(*most);
        }
    }

    /// A wait is explained if it leads to a rank that waits for nothing, or to no late rank at all.
    fn excuse(self) -> BTreeMap<Member, Duration> {
        let Self { of_member, awaited, mut late, .. } = self;
        loop {
            let is_end = |it| !late.contains_key(it) || !of_member.contains_key(it);
            let in_circles = awaited.iter().filter(|(_, members)| !members.iter().any(is_end));
            let unexplained = BTreeSet::from_iter(in_circles.map(|(wait, _)| wait));
            let count = late.len();
            late.retain(|member, _| {
                of_member.get(member).into_iter().flatten().all(|it| unexplained.contains(it))
            });
            if late.len() == count {
                return late;
            }
        }
    }
}
