//! Follows a wait for a message to the rank at the end of it, as [`holdup`](super::holdup) does for
//! a collective. A pipeline's stages wait in this way.
//!
//! A rank whose send or receive has waited long asks the peer what that one is waiting for. The
//! answer, or the silence, is the asker's excuse in its communicators, and its failure if the
//! transfer times out. A rank is named only on evidence. Otherwise the cause is [`Cause::Waiting`].
//!
//! A transfer with no deadline has only been posted ahead, and is no wait.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use graywire_plan::Layout;
use graywire_wire::{Rank, Time};

use super::self_test::SelfTest;
use crate::effects::Effects;
use crate::entry::{Stall, StallKind, encode};
use crate::first_cause::{Holdup, Told};
use crate::group::Membership;
use crate::intervals::{Intervals, LATE_FRACTION, length, question_interval, tick};
use crate::message::MessageKind;
use crate::{Cause, Event};

/// A send or a receive that the caller is waiting for.
#[derive(Clone, Copy)]
pub(crate) struct Wait {
    /// `None` for a receive from anyone.
    pub peer: Option<Rank>,
    pub since: Time,
    pub deadline: Duration,
}

pub(crate) struct MessageProbe {
    rank: Rank,
    layout: Arc<Layout>,
    /// The peers that have been waited for long enough to be asked.
    peers: BTreeMap<Rank, Awaited>,
    /// The questions that have yet to be answered, each with since when its asker has waited.
    askers: Vec<(Rank, Time)>,
    /// When an answer last came from another server.
    heard_at: Time,
    has_news: bool,
    next_wake: Time,
}

struct Awaited {
    /// The oldest wait for this peer.
    wait: Wait,
    asked_at: Time,
    /// Since when the peer has owed an answer.
    owes_since: Option<Time>,
    /// Whether that has lasted until the next question, so that [`witnesses`] have been asked.
    is_silent: bool,
    silence: Intervals,
    /// What the last answer showed.
    holdup: Option<Holdup>,
}

impl MessageProbe {
    pub fn new(rank: Rank, layout: Arc<Layout>) -> Self {
        let (peers, askers, heard_at, has_news) = Default::default();
        Self { rank, layout, peers, askers, heard_at, has_news, next_wake: Time::NEVER }
    }

    pub fn next_wake(&self) -> Time {
        self.next_wake
    }

    pub fn handle_question(&mut self, now: Time, from: Rank, waited: Duration) {
        self.askers.push((from, now - waited));
    }

    /// An answer with no `body` says that its sender has been free to do its part. That proves
    /// nothing while a message between the two `is_in_transit`.
    pub fn handle_answer(
        &mut self,
        now: Time,
        from: Rank,
        body: &[u8],
        is_in_transit: bool,
        job: &Membership,
    ) {
        if self.layout.server_of(from) != self.layout.server_of(self.rank) {
            self.heard_at = now;
        }
        self.has_news = true;
        let Some(peer) = self.peers.get_mut(&from) else { return };
        peer.silence.end(now);
        (peer.owes_since, peer.is_silent) = (None, false);
        let during = peer.wait.since..now;
        let is_long = length(&during) >= peer.wait.deadline / LATE_FRACTION;
        let told = postcard::from_bytes::<Told>(body).ok().filter(|it| job.is_of_job(&it.cause));
        let is_circle = |it: &Holdup| {
            it.via.contains(&self.rank) || it.cause == Cause::Late(job.culprit(self.rank))
        };
        peer.holdup = match told.map(|it| Holdup::heard(it, now)) {
            Some(told) if is_circle(&told) => Some(Holdup::new(Cause::Waiting, during)),
            Some(told) => Some(Holdup { during, ..told }),
            None if is_in_transit => Some(Holdup::new(Cause::Deadline, during)),
            None => is_long.then(|| Holdup::new(Cause::Late(job.culprit(from)), during)),
        };
    }

    /// Takes the `waits` that are open at the end of a turn, and asks the questions that are due.
    pub fn advance(
        &mut self,
        waits: impl Iterator<Item = Wait>,
        running: impl Fn(Rank) -> bool,
        own: &SelfTest,
        job: &Membership,
        effects: &mut Effects,
    ) {
        let now = effects.now;
        // The peers are still those of the last turn, so a transfer that has just ended counts.
        let has_timed_out = effects.first_cause.take_timeout();
        if std::mem::take(&mut self.has_news) || self.next_wake <= now || has_timed_out {
            let holdup = self.holdup(now, own, job);
            if has_timed_out {
                let cause = holdup.as_ref().map_or(Cause::Waiting, |it| it.cause.clone());
                let cause = effects.first_cause.failure().cloned().unwrap_or(cause);
                effects.first_cause.note_failure(now, cause.clone());
                effects.report(Event::TimedOut { cause });
            }
            holdup.into_iter().for_each(|it| effects.first_cause.note_message_wait(it));
        }
        let is_waiting = self.follow(now, waits);
        effects.first_cause.note_waiting(now, is_waiting, own.deadline());

        for (&rank, peer) in &mut self.peers {
            let Wait { since, deadline, .. } = peer.wait;
            if peer.asked_at + question_interval(deadline) <= now {
                peer.asked_at = now;
                let mut asked = Vec::new();
                if peer.silence.begin(now + tick(deadline)) {
                    peer.owes_since = Some(now);
                    asked.push(rank);
                } else {
                    effects.overdue = Some(deadline);
                    if !std::mem::replace(&mut peer.is_silent, true) {
                        asked.extend(witnesses(self.rank, rank, &self.layout, &running));
                    }
                }
                for to in asked {
                    let question = MessageKind::AskWait(now - since);
                    effects.send_control(to, question, Bytes::new());
                }
            }
            self.next_wake = self.next_wake.min(peer.asked_at + question_interval(deadline));
        }
    }

    /// Answers the questions that have come. A message may be `in_transit` to an asker.
    pub fn answer(&mut self, in_transit: impl Fn(Rank) -> bool, effects: &mut Effects) {
        for (to, since) in self.askers.drain(..) {
            let window = since..effects.now;
            let holdup = effects.first_cause.tell(self.rank, None, &window);
            let holdup =
                holdup.or_else(|| in_transit(to).then(|| Holdup::new(Cause::Deadline, window)));
            let body = holdup.map(|it| encode(&it.tell(effects.now))).unwrap_or_default();
            effects.send_control(to, MessageKind::AnswerWait, body.into());
        }
    }

    /// Keeps the peers of those `waits` that have been long, and says whether there is any wait.
    fn follow(&mut self, now: Time, waits: impl Iterator<Item = Wait>) -> bool {
        let mut waits = waits.peekable();
        let is_waiting = waits.peek().is_some();
        self.next_wake = Time::NEVER;
        if !is_waiting && self.peers.is_empty() {
            return false;
        }
        let mut oldest = BTreeMap::<Rank, Wait>::new();
        for wait in waits {
            let Some(peer) = wait.peer.filter(|&it| it != self.rank) else { continue };
            let due = wait.since + question_interval(wait.deadline);
            if due > now {
                self.next_wake = self.next_wake.min(due);
            } else if oldest.get(&peer).is_none_or(|it| wait.since < it.since) {
                oldest.insert(peer, wait);
            }
        }
        self.peers
            .retain(|rank, peer| oldest.get(rank).is_some_and(|it| it.since == peer.wait.since));
        for (rank, wait) in oldest {
            let (owes_since, is_silent, silence, holdup) = Default::default();
            let asked_at = wait.since;
            let new = Awaited { wait, asked_at, owes_since, is_silent, silence, holdup };
            self.peers.entry(rank).or_insert(new).wait = wait;
        }
        is_waiting
    }

    /// Who has held up the open transfers most.
    fn holdup(&self, now: Time, own: &SelfTest, job: &Membership) -> Option<Holdup> {
        let Wait { since, deadline, .. } =
            self.peers.values().map(|it| it.wait).min_by_key(|it| it.since)?;
        let window = since..now;
        let home = self.layout.server_of(self.rank);
        // Every other server is silent to a rank that is cut off, so some witness must have answered.
        let is_telling = |&(&rank, peer): &(&Rank, &Awaited)| {
            self.layout.server_of(rank) == home || peer.owes_since < Some(self.heard_at)
        };
        let silences = self.peers.iter().filter(is_telling).map(|(&rank, peer)| Stall {
            rank,
            kind: StallKind::Silent,
            lasted: own.while_running(&peer.silence, &window),
        });
        let stalls = Vec::from_iter(silences.chain(own.stalls(&window, deadline)));
        // A peer that has fallen silent may have done its part since it last answered.
        let answers = self.peers.values().filter_map(|it| match it.is_silent {
            true => Some(Holdup::new(Cause::Waiting, window.clone())),
            false => it.holdup.clone(),
        });
        let holdup = Holdup::worst(&stalls, answers, &window, tick(deadline), job)?;
        Some(Holdup { during: window, ..holdup })
    }
}

/// The ranks whose answers show that the fault is not at this end, while `peer` is silent: another
/// in the peer's server, and one in a third server.
fn witnesses(
    me: Rank,
    peer: Rank,
    layout: &Layout,
    running: impl Fn(Rank) -> bool,
) -> impl Iterator<Item = Rank> {
    let [home, far] = [me, peer].map(|it| layout.server_of(it));
    let member_of =
        |server| layout.members_of(server).iter().copied().find(|&it| it != peer && running(it));
    let servers = (1..layout.servers()).map(|turn| (home + turn) % layout.servers());
    let third = servers.filter(|&it| it != far).find_map(member_of);
    member_of(far).into_iter().chain(third).filter(move |_| home != far)
}
