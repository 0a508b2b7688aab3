//! Two-way loss measurement with one reflector, as in TWAMP (RFC 5357).
//!
//! Probes leave in *trains*, back to back. The reflector echoes each with a count of those that it has had, which
//! tells which way a missing one was lost. Only probes between two echoed ones of the same train are counted, since a
//! full queue drops a train's tail. One that counts bytes may still admit the small probe that ends a train of large
//! ones, so there the last large probe serves as the tail.

mod outcome;

use std::collections::VecDeque;
use std::time::Duration;

use graywire_wire::{Direction, Rank, Time};

use self::outcome::RUN;
pub(crate) use self::outcome::{Counts, Outcome};
use crate::base::BaseRoundTrip;
use crate::gauge::Timing;
use crate::signal::{BALLAST_PARTS, Echo, Size, WAYS, covers};
use crate::stalls::Stalls;
use crate::width::PathWidth;

const MS: Duration = Duration::from_millis(1);
/// The length of a train of small probes, and of one on a congested path.
pub(crate) const LONG_TRAIN: usize = 64;
pub(crate) const SHORT_TRAIN: usize = 8;
/// The length of a train that is all ballast but for one large probe in its middle.
pub(crate) const BALLASTED_TRAIN: usize = 3 * BALLAST_PARTS + 1;
/// A delay of this much is no sign of a queue.
const EMPTY_QUEUE: Duration = Duration::from_micros(100);
/// A reflector that has owed an echo for so long is taken to be absent.
const MUTE_AFTER: Duration = Duration::from_millis(100);
/// An echo is sparse if fewer of the last 32 probes have had one.
const DENSE: u32 = 20;
/// Bounds the memory for a reflector that never answers.
const MOST_TRAINS: usize = 1024;

/// Where a reflector is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Location {
    Loopback,
    /// In this leaf group.
    Near,
    Beyond,
}

#[derive(Clone, Copy)]
struct Reply {
    heard: u16,
    round_trip: Duration,
    /// Whether it was the first echo in its message.
    is_first: bool,
}

struct Train {
    first: u32,
    sent_at: Time,
    size: Size,
    focus: Direction,
    replies: Vec<Option<Reply>>,
    /// Whether a queue or a socket on its way was known to be long or full.
    is_marked: bool,
    /// Whether it lost a run on the way that it does not try. There its frames share datagrams, so that is no sign of a queue.
    is_void: bool,
    timing: Option<Timing>,
    /// When its last probe, or a later one, was echoed.
    overtaken_at: Option<Time>,
}

/// As many full frames as weigh what a train does, leaving out its small probes.
pub(crate) fn full_frames(size: Size, length: usize) -> usize {
    match (size, length) {
        (Size::Small, _) => 0,
        (Size::Full, BALLASTED_TRAIN) => 1 + length / BALLAST_PARTS,
        (Size::Full, _) => length.saturating_sub(2),
    }
}

/// Which of [`WAYS`] lost most of the probes that are `missed` between two echoes, by what the reflector had heard at each.
fn way_of_loss(missed: usize, [earlier, later]: [u16; 2]) -> usize {
    usize::from(2 * usize::from(later.wrapping_sub(earlier).wrapping_sub(1)) > missed)
}

/// The probes to one reflector.
pub(crate) struct Session {
    pub nic: Rank,
    pub server: u32,
    pub location: Location,
    /// Whether its link is known to be faulty, or its process gone.
    pub is_excluded: bool,
    /// Whether there may be no route to it, so that it is asked only now and then, in a silence, or in a silent one's place.
    pub is_last_resort: bool,
    /// Whether it is a last resort of a rail that has reflectors enough, and so may only end a silence.
    pub is_bystander: bool,
    /// When it last said that its own link had been cleared on the way up.
    pub cleared_at: Time,
    /// How long the NIC's probes may stand in queues.
    pub queueing: Duration,
    /// Whether the path is scarce, so that trains which stand in those queues must fill the window.
    pub is_scarce: bool,
    pub width: PathWidth,
    /// Whether its large probes are cut to what a narrow path carries.
    is_cut: bool,
    pub queues_mark: bool,
    next_number: u32,
    trains: VecDeque<Train>,
    owed_since: Option<Time>,
    /// The newest probe that was echoed, and a bit for it and each of those before that was not.
    unechoed: (u32, u32),
    /// How many probes the reflector had had by then.
    heard: u16,
    pub base: BaseRoundTrip,
    congested_until: Time,
    /// If no small probe has been lost in that spell, how many large ones have been amid ballast.
    lone_losses: Option<u32>,
    /// Whether only trains of large probes have been crowded in that spell.
    is_spell_of_large: bool,
    /// The last probe that was missing from the train which began that.
    crowded_out: Option<u32>,
    /// A moving average of the delay at which short trains have lost several probes, in this spell of congestion.
    overflow_delay: Option<Duration>,
    /// The least delay at which a long queue has lately overflowed, and until when that is believed.
    depth: (Duration, Time),
    /// The least time by which one large probe has held up the small one behind it.
    large_time: Duration,
    /// The last probes that were taken for lost, with when they were overtaken, and how late such ones have come.
    missing: VecDeque<(u32, Time)>,
    reordering: Stalls,
}

impl Session {
    pub fn new(nic: Rank, server: u32, location: Location, queues_mark: bool) -> Self {
        Self {
            nic,
            server,
            location,
            is_excluded: false,
            is_last_resort: false,
            is_bystander: false,
            cleared_at: Time::ZERO,
            queueing: Duration::ZERO,
            is_scarce: false,
            width: PathWidth::default(),
            is_cut: false,
            queues_mark,
            next_number: 0,
            trains: VecDeque::new(),
            owed_since: None,
            unechoed: (0, 0),
            heard: 0,
            base: BaseRoundTrip::default(),
            congested_until: Time::ZERO,
            lone_losses: None,
            is_spell_of_large: false,
            crowded_out: None,
            overflow_delay: None,
            depth: Default::default(),
            large_time: Duration::MAX,
            missing: VecDeque::new(),
            reordering: Stalls::default(),
        }
    }

    /// The least recent round trip; zero before the first.
    pub fn base_round_trip(&self) -> Duration {
        self.base.get()
    }

    pub fn is_cut(&self) -> bool {
        self.is_cut
    }

    /// Changes the size of large probes, and forgets those of the other size.
    pub fn set_cut(&mut self, is_cut: bool) {
        self.is_cut = is_cut;
        self.trains.retain(|it| it.size == Size::Small);
        if self.lone_losses.take().is_some() | std::mem::take(&mut self.is_spell_of_large) {
            self.congested_until = Time::ZERO;
        }
    }

    /// Whether its large probes are too large for it, or seem to be.
    pub fn loses_all_large(&self) -> bool {
        !self.is_cut && self.width.is_black_hole()
    }

    pub fn is_mute(&self, now: Time) -> bool {
        let round_trip = self.base_round_trip() + self.queueing;
        self.owed_since.is_some_and(|since| now - since > MUTE_AFTER + round_trip)
    }

    /// Whether a queue that does not mark may lately have been full.
    pub fn has_overflowed(&self, now: Time) -> bool {
        now < self.congested_until.max(self.depth.1) && !self.queues_mark
    }

    /// Whether a queue may explain the loss of probes of this `size`.
    pub fn is_congested(&self, now: Time, size: Size) -> bool {
        now < self.congested_until
            && self.lone_losses.is_none()
            && !(size == Size::Small
                && self.is_spell_of_large
                && (self.loses_all_large() || self.depth(now).is_some()))
    }

    fn depth(&self, now: Time) -> Option<Duration> {
        (now < self.depth.1).then_some(self.depth.0)
    }

    /// Whether the only sign of congestion is that many large probes are lost.
    pub fn needs_ballast(&self, now: Time) -> bool {
        now < self.congested_until && self.lone_losses.is_some()
    }

    /// How many trains are on their way. Those that are long overdue are taken to have left the network.
    pub fn in_flight(&self, now: Time) -> usize {
        let queueing = if self.is_scarce { self.queueing } else { Duration::ZERO };
        let since = now - (20 * MS + 2 * self.base_round_trip() + queueing);
        let unanswered = |it: &&Train| it.overtaken_at.is_none() && it.sent_at >= since;
        self.trains.iter().rev().take_while(unanswered).count()
    }

    /// How many full frames are on their way, however late.
    pub fn frames_in_flight(&self) -> usize {
        let unanswered = self.trains.iter().rev().take_while(|it| it.overtaken_at.is_none());
        unanswered.map(|it| full_frames(it.size, it.replies.len())).sum()
    }

    /// How many probes have yet to be weighed, in trains of `size`.
    pub fn awaited(&self, size: Size) -> usize {
        self.trains.iter().filter(|it| it.size == size).map(|it| it.replies.len() - 1).sum()
    }

    /// Notes a train of `length` probes, and returns the number of the first.
    pub fn send(&mut self, now: Time, size: Size, focus: Direction, length: usize) -> u32 {
        let (first, replies) = (self.next_number, vec![None; length]);
        self.next_number = first.wrapping_add(length as u32);
        self.owed_since.get_or_insert(now);
        if self.trains.len() == MOST_TRAINS {
            self.trains.pop_front();
        }
        self.trains.push_back(Train {
            first,
            sent_at: now,
            size,
            focus,
            replies,
            is_marked: false,
            is_void: false,
            timing: None,
            overtaken_at: None,
        });
        first
    }

    /// Has the train that was just sent measure the path.
    pub fn time_last(&mut self, timing: Timing) {
        self.trains.back_mut().into_iter().for_each(|it| it.timing = Some(timing));
    }

    /// Learns that this host's own socket has overflowed.
    pub fn excuse(&mut self) {
        self.trains.iter_mut().for_each(|train| train.is_marked = true);
    }

    /// Takes an echo that reached this host at `arrived`, and returns its round trip if it was awaited.
    pub fn handle_echo(
        &mut self,
        [now, arrived]: [Time; 2],
        echo: &Echo,
        is_first: bool,
    ) -> Option<Duration> {
        let is_newest = echo.probe.number.wrapping_sub(self.unechoed.0) as i32 > 0;
        self.note_run(echo);
        self.note_echoed(echo.probe.number);
        let place = |train: &Train| echo.probe.number.wrapping_sub(train.first) as usize;
        let Some(index) = self.trains.iter().rposition(|train| place(train) < train.replies.len())
        else {
            // A silence's single probes can displace a train before its echo is out of a queue. It took at least this long.
            let oldest =
                self.trains.front().filter(|_| is_newest && self.trains.len() == MOST_TRAINS)?;
            self.owed_since = None;
            return Some((arrived - oldest.sent_at).max(self.base_round_trip()));
        };
        let train = &mut self.trains[index];
        let (place, round_trip) =
            (place(train), (arrived - train.sent_at).saturating_sub(echo.held));
        if train.replies[place].is_some() {
            return None;
        }
        train.replies[place] = Some(Reply { heard: echo.heard, round_trip, is_first });
        train.is_marked |= echo.marked;
        if echo.cleared {
            self.cleared_at = train.sent_at;
        }
        let passed = index + usize::from(place + 1 == train.replies.len());
        for train in
            self.trains.range_mut(..passed).rev().take_while(|it| it.overtaken_at.is_none())
        {
            train.overtaken_at = Some(now);
        }
        self.base.sample(now, round_trip);
        self.owed_since = None;
        Some(round_trip)
    }

    /// Voids the trains that have lost a run of probes just before this one, on a way that they do not try.
    fn note_run(&mut self, echo: &Echo) {
        let first = self.unechoed.0.wrapping_add(1);
        let Ok(missed) = usize::try_from(echo.probe.number.wrapping_sub(first) as i32) else {
            return;
        };
        let earlier = std::mem::replace(&mut self.heard, echo.heard);
        if missed >= RUN && !self.queues_mark {
            let way = WAYS[way_of_loss(missed, [earlier, echo.heard])];
            for train in self.trains.iter_mut().filter(|it| !covers(it.focus, way)) {
                let start = i64::from(train.first.wrapping_sub(first) as i32);
                train.is_void |= start < missed as i64 && start + train.replies.len() as i64 > 0;
            }
        }
    }

    /// An echo that was overtaken, however far, makes up for one that is missing. So reordering leaves them dense.
    fn note_echoed(&mut self, number: u32) {
        let (last, bits) = self.unechoed;
        self.unechoed = match number.wrapping_sub(last) as i32 {
            ..0 => (last, bits & bits.wrapping_sub(1)),
            step => (number, !(u64::from(!bits) << step.min(32) | 1) as u32),
        };
    }

    /// If most probes before the last echo had none, says whether that one, which took `round_trip`, met empty queues.
    pub fn sparse_echo(&self, round_trip: Duration) -> Option<bool> {
        let base = self.base_round_trip();
        (self.unechoed.1.count_zeros() < DENSE)
            .then(|| !self.base.is_doubtful() && round_trip - base <= EMPTY_QUEUE + base / 8)
    }

    /// Says whether this echo's probe was taken for lost. If so, the next ones are waited for longer, as in RACK
    /// (RFC 8985).
    pub fn handle_late_echo(&mut self, now: Time, echo: &Echo) -> bool {
        // On a busy host, half of a train may wait for one core while later trains pass on another.
        if self.crowded_out.take_if(|it| *it == echo.probe.number).is_some() {
            self.congested_until = now;
        }
        let index = self.missing.iter().position(|&(number, _)| number == echo.probe.number);
        let late = index.and_then(|index| self.missing.remove(index));
        late.inspect(|&(_, since)| self.reordering.note(now, now - since)).is_some()
    }

    /// When the oldest train's missing probes will have been waited for long enough.
    pub fn next_outcome(&self) -> Time {
        let Some(Train { overtaken_at: Some(at), replies, .. }) = self.trains.front() else {
            return Time::NEVER;
        };
        let window = 2 * MS + self.base_round_trip() + 2 * self.reordering.worst(*at);
        if replies.iter().all(Option::is_some) { *at } else { *at + window }
    }
}

#[cfg(test)]
mod tests;
