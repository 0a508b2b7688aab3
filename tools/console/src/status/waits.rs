//! Follows the ranks' waits to the ranks that are late: from one communicator to the next, through
//! sends and receives, and from one job to another that has a rank in the same process.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use graywire::control::{Reply, Vitals};
use graywire::{GroupId, GroupSnapshot, RankRuns};
use graywire_wire::Rank;

use crate::Survey;

/// Ranks never call at quite the same time, and less than this is not worth a word.
const LATE_AFTER: Duration = Duration::from_millis(250);
/// A pipeline's stages wait for messages at every step. So such a wait counts by itself only once
/// no rank has finished anything for this long.
const STANDSTILL: Duration = Duration::from_secs(5);

/// A job's place among the surveys, and a rank of that job.
pub type Member = (usize, Rank);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Wait {
    /// A job, its communicator, that one's epoch, and a collective's number.
    Call(usize, GroupId, u32, u64),
    /// A job, and the communicator that is to be joined or resynced.
    Join(usize, GroupId),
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

/// What this rank of this `job` is waiting in, and for how long.
fn waits_of(job: usize, reply: &Reply<Vitals>) -> impl Iterator<Item = (Wait, Duration)> {
    let each = groups(reply).flat_map(move |it| {
        let call = Wait::Call(job, it.group, it.epoch, it.committed);
        let message = it.awaited_peer.map(|(peer, at)| (Wait::Message((job, peer)), at));
        // A job that is still starting has ranks that are missing, and none that is late.
        let has_begun = it.group != GroupId::WORLD || it.epoch > 0 || it.called > 0;
        let join = reply.answer.tally.joins.iter().find(|join| join.0 == it.group && has_begun);
        [
            it.waiting_since.map(|at| (call, at)),
            message,
            join.map(|join| (Wait::Join(job, it.group), join.1)),
        ]
    });
    each.flatten().map(|(wait, at)| (wait, reply.answer.now - at))
}

/// For how long no rank has finished anything, if that is long.
fn standstill(survey: &Survey) -> Option<Duration> {
    let idle = survey.members().map(|it| it.answer.now - it.answer.tally.progress_at);
    idle.min().filter(|&it| it >= STANDSTILL)
}

/// The age of the oldest wait that holds the job up. A recovery continues the wait of the step that
/// failed, so that an alert does not end at the deadline.
pub fn longest_wait(survey: &Survey) -> Option<Duration> {
    let standstill = standstill(survey);
    let counted = survey.members().flat_map(|reply @ Reply { answer, .. }| {
        waits_of(0, reply).filter_map(move |(wait, age)| match wait {
            Wait::Call(..) => Some(age),
            Wait::Join(..) => {
                Some(answer.tally.trying_since.map_or(age, |it| age.max(answer.now - it)))
            }
            Wait::Message(_) => Some(age.min(standstill?)),
        })
    });
    counted.max()
}

/// The ranks that hold the job up, each with by how long. One that is itself waiting is left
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
            let join = Wait::Join(job, group.group);
            let is_joining = reply.answer.tally.joins.iter().any(|it| it.0 == group.group);
            if waits.since.contains_key(&join) && !is_joining && !group.joined {
                waits.blame(join, member, &replies);
            }
        }
    }
    for (job, group, members) in unjoined(&replies) {
        let join = Wait::Join(job, group);
        let lacks_it = |(member, reply): &(&Member, &&Reply<Vitals>)| {
            member.0 == job
                && members.contains(member.1)
                && groups(reply).all(|it| it.group != group)
        };
        if waits.since.contains_key(&join) {
            for (&member, _) in replies.iter().filter(lacks_it) {
                waits.blame(join, member, &replies);
            }
        }
    }
    let standstills = Vec::from_iter(surveys.iter().map(standstill));
    for wait in Vec::from_iter(waits.since.keys().copied()) {
        if let Wait::Message(peer @ (job, _)) = wait
            && standstills[job].is_some()
        {
            waits.blame(wait, peer, &replies);
        }
    }
    waits.excuse()
}

/// Each job's subgroups that some rank has opened and not joined, with their members.
fn unjoined<'a>(
    replies: &BTreeMap<Member, &'a Reply<Vitals>>,
) -> impl Iterator<Item = (usize, GroupId, &'a RankRuns)> + use<'a> {
    let each = replies.iter().flat_map(|(&(job, _), &reply)| {
        let unjoined = reply.answer.snapshot.iter().flat_map(|it| &it.unjoined);
        unjoined.map(move |(group, members)| ((job, *group), members))
    });
    BTreeMap::from_iter(each).into_iter().map(|((job, group), members)| (job, group, members))
}

impl Waits {
    fn gather(&mut self, replies: &BTreeMap<Member, &Reply<Vitals>>) {
        let mut processes = BTreeMap::<_, Vec<Member>>::new();
        for (&member, Reply { answer, .. }) in replies {
            processes.entry((&answer.host, answer.pid)).or_default().push(member);
        }
        for (&member @ (job, _), reply @ Reply { answer, heard, .. }) in replies {
            for (wait, age) in waits_of(job, reply) {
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

    /// Blames this `member` for that wait, and goes on to the peers of its own messages.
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
                    Wait::Call(..) | Wait::Join(..) => None,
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
