//! Finds out what is wrong with this rank's own server.
//!
//! When two servers lose touch, each sees only that the other is silent, and the letters between them may
//! have gone by any of their NICs. So each examines itself, by tests that involve no courier:
//!
//! - A rank that wakes long after its timer was not running.
//! - Nor is a *mate*, a rank of the same server, that does not answer: no network lies between the two.
//! - A NIC is *dark* for as long as it waits for nearly all of a few *witnesses* in other servers, as a
//!   dead, slow or lossy one does. Each rank tests its own, and tells the mates that ask.
//!
//! Nothing is sent unless some call is overdue. This takes no link out of service: it only decides
//! whom an error names.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use graywire_plan::Layout;
use graywire_wire::{Rank, Time};

use crate::effects::Effects;
use crate::entry::{Finding, Lapse};
use crate::health::Health;
use crate::mail::Note;
use crate::spells::{GRAVE_FRACTION, Spells, allowance, length, overlap};

/// Enough that they are seldom all in trouble themselves.
const WITNESSES: usize = 4;

pub(crate) struct Checkup {
    rank: Rank,
    layout: Arc<Layout>,
    cross_rail: bool,
    /// That of the last call that this rank made or heard of, and when that was.
    deadline: Duration,
    called_at: Time,
    /// The timer by which it notices its own pauses.
    next_tick: Time,
    absence: Spells,
    /// Until when it pings the witnesses at every tick.
    sounds_until: Time,
    /// One seat for each of a few other servers.
    witnesses: [Option<Peer>; WITNESSES],
    mates: BTreeMap<Rank, Peer>,
    /// This server's lossy links that are still in use, as of the last tick.
    tolerated: Vec<Rank>,
}

struct Peer {
    rank: Rank,
    pinged_at: Time,
    silence: Spells,
    /// What it last said of its NIC, as one spell that ended then.
    darkness: Range<Time>,
}

impl Checkup {
    pub fn new(rank: Rank, layout: Arc<Layout>, cross_rail: bool) -> Self {
        Self {
            rank,
            layout,
            cross_rail,
            deadline: Duration::ZERO,
            called_at: Time::ZERO,
            next_tick: Time::NEVER,
            absence: Spells::default(),
            sounds_until: Time::ZERO,
            witnesses: Default::default(),
            mates: BTreeMap::new(),
            tolerated: Vec::new(),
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
        (self.deadline, self.called_at) = (deadline, now);
        self.next_tick = self.next_tick.min(now + allowance(deadline));
    }

    pub fn tick(&mut self, health: &Health, effects: &mut Effects) {
        let now = effects.now;
        if now < self.next_tick {
            return;
        }
        if now - self.next_tick > allowance(self.deadline) {
            self.absence.begin(self.next_tick);
            self.absence.end(now);
        }
        // An earlier call may outlast the last one, but had it been overdue it would have said so by now.
        let idle = now - self.called_at;
        let least_deadline =
            if idle < self.deadline { self.deadline } else { idle * GRAVE_FRACTION };
        self.next_tick = now + allowance(least_deadline);
        let mates = self.layout.members_of(self.layout.server_of(self.rank));
        self.tolerated = mates.iter().copied().filter(|&it| health.is_tolerated(it)).collect();
        if now < self.sounds_until && health.is_in_service(self.rank) {
            self.choose_witnesses(&(now - self.deadline..now), health);
            for witness in self.witnesses.iter_mut().flatten() {
                if health.is_in_service(witness.rank) {
                    witness.ping(self.rank, self.deadline, effects);
                }
            }
        }
    }

    /// Tests this rank's NIC and its mates, which then test theirs.
    pub fn examine(&mut self, deadline: Duration, health: &Health, effects: &mut Effects) {
        self.sound(effects.now, deadline);
        for &rank in self.layout.members_of(self.layout.server_of(self.rank)) {
            if rank != self.rank && !health.exited().contains(&rank) {
                let mate = self.mates.entry(rank).or_insert_with(|| Peer::new(rank));
                mate.ping(self.rank, deadline, effects);
            }
        }
    }

    pub fn handle_ping(&mut self, from: Rank, deadline: Duration, effects: &mut Effects) {
        if self.layout.server_of(from) == self.layout.server_of(self.rank) {
            self.sound(effects.now, deadline);
        }
        let dark = self.darkness(&(effects.now - deadline..effects.now));
        effects.send_upkeep(self.rank, from, Note::Pong(dark), Bytes::new());
    }

    pub fn handle_pong(&mut self, now: Time, from: Rank, dark: Duration) {
        let witness = self.witnesses.iter_mut().flatten().find(|it| it.rank == from);
        if let Some(peer) = witness.or(self.mates.get_mut(&from)) {
            peer.silence.end(now);
            peer.darkness = now - dark..now;
        }
    }

    /// Stops waiting for a process that has ended.
    pub fn forget(&mut self, now: Time, rank: Rank) {
        self.handle_pong(now, rank, Duration::ZERO);
    }

    /// All that was wrong with this server's ranks during `window`, however briefly.
    pub fn ailments(&self, window: &Range<Time>) -> impl Iterator<Item = Finding> {
        let both = |rank, stopped, dark| {
            [(Lapse::Stopped, stopped), (Lapse::Dark, dark)].map(|(lapse, lasted)| Finding {
                rank,
                lapse,
                lasted,
            })
        };
        let mates = self.mates.values().flat_map(move |mate| {
            let dark = length(&overlap(&mate.darkness, window));
            both(mate.rank, self.while_running(&mate.silence, window), dark)
        });
        let own = both(self.rank, self.absence.within(window), self.darkness(window));
        let lossy = |&rank| Finding { rank, lapse: Lapse::Lossy, lasted: length(window) };
        mates.chain(own).chain(self.tolerated.iter().map(lossy)).filter(|it| !it.lasted.is_zero())
    }

    /// How much of `window` another's `silence` covers, leaving out what this rank could not have heard.
    /// Darkness is left out only once it is over, as until then the witnesses may be the ones at fault.
    pub fn unexcused(&self, silence: &Spells, window: &Range<Time>) -> Duration {
        let dark = self.of_most_witnesses(|theirs| silence.shared(theirs, window));
        self.while_running(silence, window).saturating_sub(dark)
    }

    /// For how much of `window` this NIC has now reached nobody.
    pub fn isolation(&self, window: &Range<Time>) -> Duration {
        self.of_most_witnesses(|silence| {
            let spell = silence.open_within(window);
            length(&spell).saturating_sub(self.absence.within(&spell))
        })
    }

    fn darkness(&self, window: &Range<Time>) -> Duration {
        self.of_most_witnesses(|silence| self.while_running(silence, window))
    }

    fn while_running(&self, spells: &Spells, window: &Range<Time>) -> Duration {
        spells.within(window).saturating_sub(spells.shared(&self.absence, window))
    }

    /// The time that three witnesses' silences come to, or both if there are two. A lone one proves nothing.
    fn of_most_witnesses(&self, time: impl Fn(&Spells) -> Duration) -> Duration {
        let mut times: Vec<_> =
            self.witnesses.iter().flatten().map(|it| time(&it.silence)).collect();
        times.sort_unstable_by_key(|&time| Reverse(time));
        times.get(2).or(times.get(1)).copied().unwrap_or_default()
    }

    /// Has the NIC tested until a roll call that goes on would have asked again.
    fn sound(&mut self, now: Time, deadline: Duration) {
        self.keep_time(now, deadline);
        self.sounds_until = now + deadline / GRAVE_FRACTION + allowance(deadline);
    }

    /// Picks NICs in use that this one reaches with no courier, in servers spread over the job.
    fn choose_witnesses(&mut self, window: &Range<Time>, health: &Health) {
        let (servers, own) = (self.layout.servers(), self.layout.server_of(self.rank));
        let count = (WITNESSES as u32).min(servers - 1);
        for (turn, seat) in (1..=count).zip(&mut self.witnesses) {
            let nics = self.layout.members_of((own + turn * servers / (count + 1)) % servers);
            let reachable = if self.cross_rail { nics.len() } else { 1 };
            let mut nics =
                nics.iter().cycle().skip(self.layout.place_of(self.rank)).take(reachable);
            *seat = match (nics.find(|&&nic| health.is_in_service(nic)), seat.take()) {
                (Some(&rank), Some(old)) if old.rank == rank => Some(old),
                (Some(&rank), old) => {
                    let silence = old.map(|it| it.silence).unwrap_or_default();
                    Some(Peer { silence, ..Peer::new(rank) })
                }
                // A server that is cut off may be wrong about links, and must not forget its silences.
                (None, old) => old.filter(|it| !it.silence.within(window).is_zero()),
            };
        }
    }
}

impl Peer {
    fn new(rank: Rank) -> Self {
        let (silence, darkness) = Default::default();
        Self { rank, pinged_at: Time::NEVER, silence, darkness }
    }

    /// Pings it, unless the last ping may yet be answered.
    fn ping(&mut self, from: Rank, deadline: Duration, effects: &mut Effects) {
        let now = effects.now;
        let may_answer = (self.pinged_at..self.pinged_at + deadline).contains(&now);
        if self.silence.begin(now + allowance(deadline)) || !may_answer {
            self.pinged_at = now;
            effects.send_upkeep(from, self.rank, Note::Ping(deadline), Bytes::new());
        }
    }
}

#[cfg(test)]
mod tests {
    use graywire_wire::{Direction, Judge, Sickness, Symptom, Verdict};

    use super::*;
    use crate::gossip::Word;

    /// So that its plea tells of it, whatever else it has to complain of.
    #[test]
    fn a_lossy_link_that_is_in_use_ails_its_own_server() {
        let (layout, deadline) = (Arc::new(Layout::uniform(2, 1, 1)), Duration::from_secs(1));
        let mut health = Health::new(Arc::clone(&layout), false, Time::ZERO);
        let (symptom, direction) = (Symptom::Lossy, Direction::Both);
        let sickness = Some(Sickness { symptom, direction, loss_ppm: 300_000, hold_ms: 1000 });
        let verdict = Verdict { link: 0, judge: Judge::Host, version: 1, sickness };
        health.learn(Time::ZERO, Word { verdict, is_fresh: true });
        health.review(Time::ZERO, 0, drop);
        let ailments = [0, 1].map(|rank| {
            let mut checkup = Checkup::new(rank, Arc::clone(&layout), true);
            checkup.keep_time(Time::ZERO, deadline);
            checkup.tick(&health, &mut Effects { now: checkup.next_wake(), ..Effects::default() });
            checkup.ailments(&(Time::ZERO..Time::ZERO + deadline)).collect::<Vec<_>>()
        });
        assert_eq!(
            ailments,
            [vec![Finding { rank: 0, lapse: Lapse::Lossy, lasted: deadline }], vec![]]
        );
    }
}
