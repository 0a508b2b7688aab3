//! Two-way loss measurement with one reflector, as in TWAMP (RFC 5357).
//!
//! Probes leave in *trains*, back to back. The reflector echoes each with a count of those that it has had, which
//! tells which way a missing one was lost. Only probes between two echoed ones of the same train are counted, since a
//! full queue drops a train's tail. One that counts bytes may still admit the small probe that ends a train of large
//! ones, so there the last large probe serves as the tail.
//!
//! Where queues do not mark, a long train also shows whether they had room: one that meets a full queue loses its
//! tail or a crowd. For a while the trains are then short, and a probe counts only if it met empty queues, since a
//! wire's losses are independent of delay and a queue's are not (Cen, Cosman and Voelker, 2003).
//! A queue may be shorter than a long path's jitter, so *empty* also means far below the delay at which trains overflow,
//! as in their Spike scheme.
//!
//! A busy link's queues are never empty, and a wire that loses many large frames looks like a full
//! queue that counts bytes. So while only large probes are lost, each goes amid *ballast*: small
//! ones of three times its bytes. A queue that refuses the large one would soon refuse some of those.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use graywire_wire::{Direction, Rank, Time};

use crate::signal::{BALLAST_PARTS, Echo, Size, WAYS, covers};
use crate::stalls::Stalls;

const MS: Duration = Duration::from_millis(1);
/// The length of a train of small probes, and of one on a congested path.
pub(crate) const LONG_TRAIN: usize = 64;
pub(crate) const SHORT_TRAIN: usize = 8;
/// The length of a train that is all ballast but for one large probe in its middle.
pub(crate) const BALLASTED_TRAIN: usize = 3 * BALLAST_PARTS + 1;
/// A full queue spares the ballast up to half of the time, so this many losses amid it do not count.
const SPARED: u32 = 4;
/// A long train has met a full queue, or a fault that short trains will soon show, if it loses over one probe in
/// `CROWD` (and over `RUN`, if they are small), or a run of `RUN` at its end or after a delay.
const CROWD: usize = 6;
const RUN: usize = 3;
const CONGESTED_FOR: Duration = Duration::from_millis(500);
/// A delay of this much is no sign of a queue.
const EMPTY_QUEUE: Duration = Duration::from_micros(100);
/// A reflector that has owed an echo for so long is taken to be absent.
const MUTE_AFTER: Duration = Duration::from_millis(100);
/// The least round trip is that of the last one or two such periods, as in LEDBAT (RFC 6817).
const BASE_PERIOD: Duration = Duration::from_secs(30);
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
    /// When its last probe, or a later one, was echoed.
    overtaken_at: Option<Time>,
}

impl Train {
    fn is_ballasted(&self) -> bool {
        (self.size, self.replies.len()) == (Size::Full, BALLASTED_TRAIN)
    }

    /// The numbers of the probes at `places`, each with when it was overtaken.
    fn missing(&self, now: Time, places: Range<usize>) -> impl Iterator<Item = (u32, Time)> {
        let overtaken_at = self.overtaken_at.unwrap_or(now);
        places.map(move |place| (self.first.wrapping_add(place as u32), overtaken_at))
    }

    /// Whether it has lost none but probes of full size.
    fn spares_small(&self) -> bool {
        let length = self.replies.len();
        let large = match self.size {
            Size::Small => 0..0,
            Size::Full if self.is_ballasted() => length / 2..length / 2 + 1,
            Size::Full => 1..length - 1,
        };
        self.replies.iter().enumerate().all(|(place, it)| it.is_some() || large.contains(&place))
    }

    /// Whether its losses are many, short and spread from its first half on, as a wire's are and a full queue's are not.
    fn has_scattered_losses(&self) -> bool {
        let (length, lost) =
            (self.replies.len(), self.replies.iter().filter(|it| it.is_none()).count());
        let runs = self.replies.windows(2).filter(|it| it[0].is_none() && it[1].is_some()).count();
        runs > RUN
            && 5 * lost < 8 * runs
            && 3 * lost <= length
            && self.replies[..length / 2].iter().any(Option::is_none)
    }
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

/// Probes that tried one direction, how many were lost, and in how many runs.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Counts {
    pub probes: f32,
    pub lost: f32,
    pub runs: f32,
}

impl std::ops::AddAssign for Counts {
    fn add_assign(&mut self, other: Self) {
        self.probes += other.probes;
        self.lost += other.lost;
        self.runs += other.runs;
    }
}

/// What one train showed.
pub(crate) struct Outcome {
    pub size: Size,
    pub focus: Direction,
    pub length: usize,
    /// For each of [`WAYS`]. A loopback's losses all count as the first's.
    pub counts: [Counts; 2],
    /// The least time that any of its probes spent in queues that do not mark, if any was echoed.
    pub delay: Option<Duration>,
    /// Whether it lost probes that could not be counted, and that no mark explains.
    pub is_unexplained: bool,
    /// Whether it is the first to show that the path is congested.
    pub shows_congestion: bool,
    /// Whether echoes that left as datagrams of their own came in one message. The path may then have carried them as one.
    pub came_whole: bool,
    /// The time between its echoes, which is what a probe costs the slowest wire or processor on its way.
    pub spacing: Option<Duration>,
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
    queues_mark: bool,
    next_number: u32,
    trains: VecDeque<Train>,
    owed_since: Option<Time>,
    /// The newest probe that was echoed, and a bit for it and each of those before that was not.
    unechoed: (u32, u32),
    /// How many probes the reflector had had by then.
    heard: u16,
    /// The least round trip in this period and the last, and when this one began.
    base: ([Duration; 2], Time),
    congested_until: Time,
    /// If no small probe has been lost in that spell, how many large ones have been amid ballast.
    lone_losses: Option<u32>,
    /// The last probe that was missing from the train which began that.
    crowded_out: Option<u32>,
    /// A moving average of the delay at which short trains have lost several probes, in this spell of congestion.
    overflow_delay: Option<Duration>,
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
            queues_mark,
            next_number: 0,
            trains: VecDeque::new(),
            owed_since: None,
            unechoed: (0, 0),
            heard: 0,
            base: ([Duration::MAX; 2], Time::ZERO),
            congested_until: Time::ZERO,
            lone_losses: None,
            crowded_out: None,
            overflow_delay: None,
            large_time: Duration::MAX,
            missing: VecDeque::new(),
            reordering: Stalls::default(),
        }
    }

    /// The least recent round trip; zero before the first.
    pub fn base_round_trip(&self) -> Duration {
        Some(self.base.0[0].min(self.base.0[1]))
            .filter(|&it| it < Duration::MAX)
            .unwrap_or_default()
    }

    pub fn is_mute(&self, now: Time) -> bool {
        let round_trip = self.base_round_trip() + self.queueing;
        self.owed_since.is_some_and(|since| now - since > MUTE_AFTER + round_trip)
    }

    pub fn is_congested(&self, now: Time) -> bool {
        now < self.congested_until && self.lone_losses.is_none()
    }

    /// Whether the only sign of congestion is that many large probes are lost.
    pub fn needs_ballast(&self, now: Time) -> bool {
        now < self.congested_until && self.lone_losses.is_some()
    }

    /// How many trains are on their way. Those that are long overdue are taken to have left the network.
    pub fn in_flight(&self, now: Time) -> usize {
        let since = now - (20 * MS + 2 * self.base_round_trip());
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
            overtaken_at: None,
        });
        first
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
        let (least, since) = &mut self.base;
        if now - *since > BASE_PERIOD {
            (*least, *since) = ([Duration::MAX, least[0]], now);
        }
        least[0] = least[0].min(round_trip);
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
        if missed > RUN && !self.queues_mark {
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
        (self.unechoed.1.count_zeros() < DENSE).then(|| round_trip - base <= EMPTY_QUEUE + base / 8)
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

    /// What the oldest train showed, once that is known. `costs` are the times that a probe of each size takes.
    pub fn poll_outcome(&mut self, now: Time, costs: [Duration; 2]) -> Option<Outcome> {
        let train = (self.next_outcome() <= now).then(|| self.trains.pop_front())??;
        self.missing.drain(..self.missing.len().saturating_sub(MOST_TRAINS));
        let (Train { size, focus, is_marked, is_void, .. }, length) = (&train, train.replies.len());
        let echoed: Vec<_> =
            train.replies.iter().enumerate().filter_map(|(at, it)| Some((at, (*it)?))).collect();
        let (base, lost) = (self.base_round_trip(), length - echoed.len());
        let delay = |reply: &Reply| reply.round_trip.saturating_sub(base);

        let least_delay = echoed.iter().map(|it| delay(&it.1)).min();
        let pairs = || echoed.iter().zip(echoed.iter().skip(1));
        let is_overflow = |(from, to): (&(usize, Reply), &(usize, Reply))| {
            to.0 - from.0 > RUN && delay(&to.1) > 2 * EMPTY_QUEUE
        };
        let (spares_small, had_ballast) = (train.spares_small(), self.needs_ballast(now));
        self.lone_losses.take_if(|_| !spares_small || *is_marked);
        if train.is_ballasted() {
            return Some(self.weigh_ballasted(now, &train, had_ballast));
        }
        let was_congested = self.is_congested(now);
        let is_crowd = CROWD * lost > length && (lost > RUN || *size == Size::Full);
        let is_crowded = !self.queues_mark
            && !is_void
            && !train.has_scattered_losses()
            && (length > SHORT_TRAIN || *size == Size::Full && !was_congested)
            && (pairs().any(is_overflow)
                || echoed.last().is_some_and(|it| is_crowd || it.0 + RUN < length));
        if !was_congested {
            self.overflow_delay = None;
        } else if let Some(met) = least_delay.filter(|_| lost > 1) {
            self.overflow_delay = Some(self.overflow_delay.map_or(met, |it| (3 * it + met) / 4));
        }
        let jitter = self.overflow_delay.map_or(base / 8, |it| (it / 3).min(base / 8));
        let is_empty = |place: usize, reply: &Reply| {
            delay(reply) <= EMPTY_QUEUE + jitter + costs[*size as usize] * place as u32
        };
        // On a slow link a large probe is itself a queue, and cannot be timed by its echo if it is always lost.
        let is_alone = match (size, &train.replies[..]) {
            (Size::Full, [Some(head), _, Some(last)]) if is_empty(0, head) => {
                let time = last.round_trip.saturating_sub(head.round_trip);
                self.large_time = self.large_time.min(time);
                time.saturating_sub(EMPTY_QUEUE / 2) <= self.large_time
            }
            _ => false,
        };
        let tail = length - 1 - usize::from(*size == Size::Full && !self.queues_mark && length > 2);
        // No empty queue is too short for the first large probe.
        let is_cut_short = tail + 1 < length
            && train.replies[tail].is_none()
            && !matches!(echoed[..], [(0, head), _] if is_empty(0, &head));
        let is_believed = |place: usize, reply: &Reply| match size {
            _ if *is_marked || *is_void || is_crowded || is_cut_short => false,
            Size::Full if had_ballast => false,
            Size::Small if self.queues_mark => true,
            // A host's own sending queue does not mark, and may admit a small frame after refusing a large one.
            Size::Full if self.queues_mark => {
                delay(reply) <= 2 * MS + base + costs[1] * place as u32
            }
            // A long train that was on its way by then can overflow a queue that is shorter than the allowance for it.
            _ if was_congested && length > SHORT_TRAIN => false,
            _ if was_congested => is_alone || is_empty(place.min(tail), reply),
            _ => true,
        };

        let mut counts = [Counts::default(); 2];
        for (&(from, earlier), &(to, later)) in pairs() {
            let missed = to - from - 1;
            let way = match self.location {
                Location::Loopback => 0,
                _ => way_of_loss(missed, [earlier.heard, later.heard]),
            };
            let tried = (0..2).filter(|&it| covers(*focus, WAYS[it]) && is_believed(to, &later));
            for tried in tried {
                let lost = if tried == way { missed } else { 0 };
                let probes = missed + usize::from(to < tail);
                counts[tried] +=
                    Counts { probes: probes as f32, lost: lost as f32, runs: lost.min(1) as f32 };
            }
            self.missing.extend(train.missing(now, from + 1..to));
        }

        let is_unexplained =
            lost > 0 && !is_marked && !is_void && counts.iter().all(|it| it.lost == 0.0);
        if is_crowded
            || *is_marked && self.queues_mark
            || was_congested && is_unexplained && (lost > 1 || is_cut_short)
        {
            self.congested_until = now + CONGESTED_FOR;
        }
        let begins_spell = is_crowded && !was_congested && !had_ballast;
        if begins_spell {
            self.lone_losses = (spares_small && !is_marked).then_some(0);
            let place = train.replies.iter().rposition(Option::is_none);
            self.crowded_out = place.map(|it| train.first.wrapping_add(it as u32));
        }
        let spread = echoed.first().zip(echoed.last()).filter(|_| spares_small && length >= 6);
        let spread =
            spread.map(|(first, last)| last.1.round_trip.saturating_sub(first.1.round_trip));
        Some(Outcome {
            size: *size,
            focus: *focus,
            length,
            counts,
            delay: least_delay.map(|it| if self.queues_mark { Duration::ZERO } else { it }),
            is_unexplained,
            shows_congestion: begins_spell || had_ballast && was_congested,
            came_whole: *focus == Direction::Both
                && echoed.len() >= 2 * SHORT_TRAIN
                && echoed.iter().filter(|it| it.1.is_first).count() == 1,
            spacing: spread.map(|spread| spread / (length as u32 - 1)),
        })
    }

    /// The ballast shows that the queues had room, so the outcome has no delay to explain a loss.
    fn weigh_ballasted(&mut self, now: Time, train: &Train, had_ballast: bool) -> Outcome {
        let (place, mut counts) = (BALLASTED_TRAIN / 2, [Counts::default(); 2]);
        if let Some(losses) = &mut self.lone_losses
            && let [Some(earlier), large, Some(later)] = train.replies[place - 1..=place + 1]
        {
            let way = large.is_none().then(|| way_of_loss(1, [earlier.heard, later.heard]));
            *losses = losses.saturating_add(way.is_some().into());
            for tried in (0..2).filter(|&it| covers(train.focus, WAYS[it])) {
                let lost = f32::from(way == Some(tried) && *losses > SPARED);
                counts[tried] = Counts { probes: 1.0, lost, runs: lost };
            }
            self.missing.extend(train.missing(now, place..place + usize::from(way.is_some())));
        }
        let has_lost = train.replies.iter().any(Option::is_none);
        if has_lost {
            self.congested_until = now + CONGESTED_FOR;
        }
        Outcome {
            size: Size::Full,
            focus: train.focus,
            length: BALLASTED_TRAIN,
            counts,
            delay: None,
            is_unexplained: has_lost && counts.iter().all(|it| it.lost == 0.0),
            shows_congestion: had_ballast && self.lone_losses.is_none(),
            came_whole: false,
            spacing: None,
        }
    }
}

#[cfg(test)]
mod tests;
