//! Finds out what is wrong with this rank's own server, by pings that cross no relay.
//!
//! - A rank that wakes long after its timer was *stopped*. So was a local peer that does not answer, since
//!   no network lies between the two, and a rank whose own worker does not.
//! - A NIC is *unreachable* while it waits for nearly all of a few targets in other servers, as a dead, slow
//!   or lossy one does. Each rank tests its own, and tells the local peers that ping it.
//!
//! Nothing is sent unless some call is overdue, and no link is taken out of service. In a large job a
//! rank pings one target at a time, for as long as each answers.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use graywire_plan::Layout;
use graywire_wire::{Rank, Time};

use super::threads::Threads;
use crate::effects::Effects;
use crate::entry::{Stall, StallKind};
use crate::intervals::{Intervals, OVERDUE_FRACTION, length, overlap, tick};
use crate::message::MessageKind;
use crate::relays::Relays;

/// Enough that they are seldom all in trouble themselves.
const TARGETS: u32 = 4;

pub(crate) struct SelfTest {
    rank: Rank,
    layout: Arc<Layout>,
    cross_rail: bool,
    /// That of the last call that this rank made or heard of, and when that was.
    deadline: Duration,
    called_at: Time,
    /// The timer by which it notices its own pauses.
    next_tick: Time,
    stopped: Intervals,
    threads: Threads,
    /// Until when it pings the targets at every tick.
    pings_until: Time,
    /// By server.
    targets: BTreeMap<u32, Pinged>,
    /// By rank.
    local_peers: BTreeMap<Rank, Pinged>,
    /// This server's lossy links that are still in use, as of the last tick, each with since when.
    lossy: BTreeMap<Rank, Time>,
}

#[derive(Default)]
struct Pinged {
    /// Whom the last ping went to, and when.
    last: Option<(Rank, Time)>,
    silence: Intervals,
    /// What it last said of its NIC, as one interval that ended then.
    unreachable: Range<Time>,
}

impl SelfTest {
    pub fn new(rank: Rank, layout: Arc<Layout>, cross_rail: bool) -> Self {
        let (deadline, called_at, stopped, pings_until, targets, local_peers, lossy) =
            Default::default();
        let next_tick = Time::NEVER;
        Self {
            rank,
            layout,
            cross_rail,
            deadline,
            called_at,
            next_tick,
            stopped,
            threads: Threads::default(),
            pings_until,
            targets,
            local_peers,
            lossy,
        }
    }

    pub fn deadline(&self) -> Duration {
        self.deadline
    }

    pub fn next_wake(&self) -> Time {
        self.next_tick
    }

    /// Watches this rank's clock closely enough for a request with this deadline.
    pub fn keep_time(&mut self, now: Time, deadline: Duration) {
        // A request with no deadline says nothing of the job's pace.
        let deadline = if now + deadline < Time::NEVER { deadline } else { self.deadline };
        (self.deadline, self.called_at) = (deadline, now);
        self.next_tick = self.next_tick.min(now + tick(deadline));
    }

    pub fn advance(
        &mut self,
        has_link: impl Fn(Rank) -> bool,
        is_lossy: impl Fn(Rank) -> bool,
        effects: &mut Effects,
    ) {
        let now = effects.now;
        if now < self.next_tick {
            return;
        }
        if now - self.next_tick > tick(self.deadline) {
            self.stopped.begin(self.next_tick);
            self.stopped.end(now);
            effects.woke_at = Some(now);
        }
        // An earlier call may outlast the last one, but had it been overdue it would have said so by now.
        let idle = now - self.called_at;
        self.next_tick =
            now + tick(if idle < self.deadline { self.deadline } else { idle * OVERDUE_FRACTION });
        let (servers, own) = (self.layout.servers(), self.layout.server_of(self.rank));
        let lossy = self.layout.members_of(own).iter().filter(|&&it| is_lossy(it));
        self.lossy = lossy.map(|it| (*it, *self.lossy.get(it).unwrap_or(&now))).collect();
        if now >= self.pings_until || !has_link(self.rank) {
            return;
        }
        let count = TARGETS.min(servers - 1);
        let target = |turn| (own + turn * servers / (count + 1)) % servers;
        for server in self.due_targets((1..=count).map(target).collect(), now) {
            let nics = self.layout.members_of(server);
            let reachable = if self.cross_rail { nics.len() } else { 1 };
            let mut nics =
                nics.iter().cycle().skip(self.layout.place_of(self.rank)).take(reachable);
            if let Some(&nic) = nics.find(|&&nic| has_link(nic)) {
                self.targets.entry(server).or_default().ping(nic, self.deadline, effects);
            }
        }
    }

    /// Which of these `servers` to ping now. One prompt answer shows that the NIC works.
    fn due_targets(&self, mut servers: Vec<u32>, now: Time) -> Vec<u32> {
        let pinged_at = |it: &Pinged| it.last.map(|(_, at)| at);
        let latest = self.targets.values().max_by_key(|it| (pinged_at(it), it.silence.is_open()));
        if Relays::are_needed(self.layout.size()) && latest.is_none_or(|it| !it.silence.is_open()) {
            servers.retain(|it| self.targets.get(it).is_none_or(|it| !it.owes(now, self.deadline)));
            servers.sort_by_key(|it| self.targets.get(it).and_then(pinged_at));
            servers.truncate(1);
        }
        servers
    }

    /// Tests this rank's NIC, its workers, and its local peers that are `running`, which then test theirs.
    pub fn start(
        &mut self,
        deadline: Duration,
        running: impl Fn(Rank) -> bool,
        effects: &mut Effects,
    ) {
        self.keep_pinging(effects.now, deadline);
        self.threads.ping(deadline, effects);
        let ranks = self.layout.members_of(self.layout.server_of(self.rank));
        for &rank in ranks.iter().filter(|&&it| it != self.rank && running(it)) {
            self.local_peers.entry(rank).or_default().ping(rank, deadline, effects);
        }
    }

    pub fn handle_ping(&mut self, from: Rank, deadline: Duration, effects: &mut Effects) {
        if self.layout.server_of(from) == self.layout.server_of(self.rank) {
            self.keep_pinging(effects.now, deadline);
        }
        let unreachable = self.unreachable(&(effects.now - deadline..effects.now));
        effects.send_control(from, MessageKind::Pong(unreachable), Bytes::new());
    }

    /// Stops waiting for a process that has ended.
    pub fn forget(&mut self, now: Time, rank: Rank) {
        let was_pinged = |it: &&mut Pinged| it.last.is_some_and(|(to, _)| to == rank);
        let peers = self.targets.values_mut().chain(self.local_peers.values_mut());
        peers.filter(was_pinged).for_each(|peer| peer.silence.end(now));
    }

    pub fn handle_pong(&mut self, now: Time, from: Rank, unreachable: Duration) {
        let target = self.targets.get_mut(&self.layout.server_of(from));
        if let Some(peer) = target.or(self.local_peers.get_mut(&from)) {
            peer.silence.end(now);
            peer.unreachable = now - unreachable..now;
        }
    }

    /// Takes the answer of one of this rank's workers, which has worked for so long.
    pub fn handle_workers_pong(&mut self, now: Time, worker: usize, work_time: Duration) {
        self.threads.handle_pong(now, worker, work_time);
    }

    /// See [`Threads::busy_time`].
    pub(super) fn busy_time(&self, called_at: Time, now: Time) -> Option<Duration> {
        self.threads.busy_time(called_at, now)
    }

    /// All that was wrong with this server's ranks during `window`, however briefly.
    pub(super) fn stalls(
        &self,
        window: &Range<Time>,
        deadline: Duration,
    ) -> impl Iterator<Item = Stall> {
        let peers = self.local_peers.iter().map(move |(&rank, peer)| {
            (
                rank,
                self.while_running(&peer.silence, window),
                length(&overlap(&peer.unreachable, window)),
            )
        });
        let stuck = self.threads.silences().map(|it| self.while_running(it, window)).max();
        let stopped = self.stopped.within(window) + stuck.unwrap_or_default();
        let own = (self.rank, stopped, self.unreachable(window));
        let measured = peers.chain([own]).flat_map(|(rank, stopped, unreachable)| {
            [(StallKind::Stopped, stopped), (StallKind::Unreachable, unreachable)]
                .map(|(kind, lasted)| Stall { rank, kind, lasted })
        });
        // A verdict comes some time after its fault, so it counts for the whole deadline. One that is older than the
        // window counts for less, since it outlasts its fault and earlier calls have got past it.
        let lossy = move |(&rank, &since)| {
            let discount =
                if since < window.start { deadline / OVERDUE_FRACTION } else { Duration::ZERO };
            Stall { rank, kind: StallKind::Lossy, lasted: deadline - discount }
        };
        measured.chain(self.lossy.iter().filter(|it| *it.1 <= window.end).map(lossy))
    }

    /// Whether no NIC of this server has reached another server of late, so that nothing which is
    /// sent to this rank can be counted on to have come.
    pub(super) fn is_cut_off(&self, now: Time) -> bool {
        if now >= self.pings_until + self.deadline {
            return false;
        }
        let (window, least) = (now - self.deadline / 2..now, self.deadline / OVERDUE_FRACTION);
        let mut peers = self.local_peers.values();
        !self.unreachable(&(now - tick(self.deadline)..now)).is_zero()
            && self.unreachable(&window) > least
            && peers.all(|it| length(&overlap(&it.unreachable, &window)) > least)
    }

    /// How much of `window` a `silence` covers, leaving out the time that this rank was stopped.
    pub(super) fn while_running(&self, silence: &Intervals, window: &Range<Time>) -> Duration {
        silence.within(window).saturating_sub(silence.shared(&self.stopped, window))
    }

    /// The time that three targets' silences come to, or both if there are two. A lone one proves nothing.
    fn unreachable(&self, window: &Range<Time>) -> Duration {
        let silences = self.targets.values().map(|it| self.while_running(&it.silence, window));
        let mut times: Vec<_> = silences.collect();
        times.sort_unstable_by_key(|&time| Reverse(time));
        times.get(2).or(times.get(1)).copied().unwrap_or_default()
    }

    /// Has the NIC tested until a call that is still overdue would have said so again.
    fn keep_pinging(&mut self, now: Time, deadline: Duration) {
        self.keep_time(now, deadline);
        self.pings_until = now + deadline / OVERDUE_FRACTION + tick(deadline);
    }
}

impl Pinged {
    /// Whether the last ping is unanswered, and may yet be answered.
    fn owes(&self, now: Time, deadline: Duration) -> bool {
        self.silence.is_open() && self.last.is_some_and(|(_, at)| now < at + deadline)
    }

    /// Pings `to`, unless the last ping may yet be answered.
    fn ping(&mut self, to: Rank, deadline: Duration, effects: &mut Effects) {
        let now = effects.now;
        if !self.owes(now, deadline) || self.last.is_some_and(|(rank, _)| rank != to) {
            self.silence.begin(now + tick(deadline));
            self.last = Some((to, now));
            effects.send_control(to, MessageKind::Ping(deadline), Bytes::new());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// So that its reply tells of it, whatever else it has to report.
    #[test]
    fn a_lossy_link_that_is_in_use_is_a_stall_of_its_own_server() {
        let (layout, deadline) = (Arc::new(Layout::uniform(2, 1, 1)), Duration::from_secs(1));
        let stalls = [0, 1].map(|rank| {
            let mut test = SelfTest::new(rank, Arc::clone(&layout), true);
            test.keep_time(Time::ZERO, deadline);
            let effects = &mut Effects { now: test.next_wake(), ..Effects::default() };
            test.advance(|_| true, |nic| nic == 0, effects);
            let window = Time::ZERO..Time::ZERO + deadline;
            test.stalls(&window, deadline).filter(|it| !it.lasted.is_zero()).collect::<Vec<_>>()
        });
        assert_eq!(
            stalls,
            [vec![Stall { rank: 0, kind: StallKind::Lossy, lasted: deadline }], vec![]]
        );
    }
}
