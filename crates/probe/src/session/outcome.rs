//! What a train has shown, and whether a queue could explain that.
//!
//! Where queues do not mark, a long train also shows whether they had room: one that meets a full queue loses its
//! tail or a crowd. For a while the trains are then short, and a probe counts only if it met empty queues, since a
//! wire's losses are independent of delay and a queue's are not (Cen, Cosman and Voelker, 2003).
//! A queue may be shorter than a long path's jitter, so *empty* also means far below the delay at which trains overflow,
//! as in their Spike scheme. A queue of many milliseconds needs no short trains, and explains no loss well below that delay.
//!
//! A busy link's queues are never empty, and a wire that loses many large frames looks like a full
//! queue that counts bytes. So while only large probes are lost, each goes amid *ballast*: small
//! ones of three times its bytes. A queue that refuses the large one would soon refuse some of those.
//!
//! A path with a small MTU looks like such a queue too. So while it carries no large probe at all,
//! small ones are judged by their own trains alone.

use std::ops::Range;
use std::time::Duration;

use graywire_wire::{Direction, Time};

use super::{
    BALLASTED_TRAIN, EMPTY_QUEUE, Location, MOST_TRAINS, MS, Reply, SHORT_TRAIN, Session, Train,
    way_of_loss,
};
use crate::gauge::{Round, Timing};
use crate::signal::{Size, WAYS, covers};
use crate::tolerance::MANAGED_QUEUE;

/// A full queue spares the ballast up to half of the time, so this many losses amid it do not count.
const SPARED: u32 = 4;
/// A long train has met a full queue, or a fault that short trains will soon show, if it loses over one probe in
/// `CROWD` (and over `RUN`, if they are small), or a run of `RUN` at its end or after a delay.
const CROWD: usize = 6;
pub(super) const RUN: usize = 3;
const CONGESTED_FOR: Duration = Duration::from_millis(500);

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
    /// How many of its small probes had no echo.
    pub lost: usize,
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
    pub round: Option<Round>,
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

    /// The places of its probes of full size.
    fn large(&self) -> Range<usize> {
        let length = self.replies.len();
        match self.size {
            Size::Small => 0..0,
            Size::Full if self.is_ballasted() => length / 2..length / 2 + 1,
            Size::Full => 1..length - 1,
        }
    }

    /// Whether it has lost none but those.
    fn spares_small(&self) -> bool {
        let large = self.large();
        self.replies.iter().enumerate().all(|(place, it)| it.is_some() || large.contains(&place))
    }

    /// The time between its echoes, and what else they show if it was timed.
    fn measure(&self, echoed: &[(usize, Reply)]) -> Option<(Duration, Option<Round>)> {
        let ((_, first), (_, last)) = (echoed.first()?, echoed.last()?);
        let probes = match self.size {
            Size::Small => echoed.len(),
            Size::Full => self.spares_small().then_some(self.replies.len())?,
        };
        let gaps = (probes >= 6).then(|| probes as u32 - 1)?;
        let mut spacing = last.round_trip.saturating_sub(first.round_trip) / gaps;
        let mut is_by_bytes = false;
        if self.timing == Some(Timing::Padded) {
            // A frame of payload may come between any two, so the median counts.
            let median = |half: &[(usize, Reply)]| {
                let gaps =
                    half.windows(2).map(|it| it[1].1.round_trip.saturating_sub(it[0].1.round_trip));
                let mut gaps = Vec::from_iter(gaps);
                gaps.sort_unstable();
                gaps.get(gaps.len() / 2).copied()
            };
            let (padded, plain) =
                echoed.split_at(echoed.partition_point(|it| 2 * it.0 < self.replies.len()));
            if let Some((_, plain)) =
                median(padded).zip(median(plain)).filter(|it| it.0 > 2 * it.1 && !it.1.is_zero())
            {
                (spacing, is_by_bytes) = (plain, true);
            }
        }
        let round = |timing| Round { timing, took: last.round_trip, echoes: gaps + 1, is_by_bytes };
        Some((spacing, self.timing.map(round)))
    }

    /// Whether its losses are many and spread from its first half on, as a wire's are. A full
    /// queue drops long runs, or every so many in turn, so a heavy loss must come in about as many
    /// runs as chance would give (Wald and Wolfowitz, 1940).
    fn has_scattered_losses(&self) -> bool {
        let (length, lost) =
            (self.replies.len(), self.replies.iter().filter(|it| it.is_none()).count());
        let runs = self.replies.windows(2).filter(|it| it[0].is_none() && it[1].is_some()).count();
        let by_chance = lost * (length - lost) / length;
        let are_short = 5 * lost < 8 * runs && 3 * lost <= length;
        let are_random = 3 * runs.abs_diff(by_chance) <= by_chance && 3 * lost <= 2 * length;
        runs > RUN
            && (are_short || are_random)
            && self.replies[..length / 2].iter().any(Option::is_none)
    }
}

impl Session {
    /// What the oldest train showed, once that is known. `costs` are the times that a probe of each size takes.
    pub fn poll_outcome(&mut self, now: Time, costs: [Duration; 2]) -> Option<Outcome> {
        let train = (self.next_outcome() <= now).then(|| self.trains.pop_front())??;
        self.missing.drain(..self.missing.len().saturating_sub(MOST_TRAINS));
        let (Train { size, focus, is_marked, is_void, .. }, length) = (&train, train.replies.len());
        let echoed: Vec<_> =
            train.replies.iter().enumerate().filter_map(|(at, it)| Some((at, (*it)?))).collect();
        let (base, lost) = (self.base_round_trip(), length - echoed.len());
        let delay = |reply: &Reply| reply.round_trip.saturating_sub(base);

        self.base.note_train(length, lost);
        self.note_width(now, &train);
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
        let was_congested = self.is_congested(now, *size);
        let is_crowd = CROWD * lost > length && (lost > RUN || *size == Size::Full);
        let is_crowded = !self.queues_mark
            && !is_void
            && !train.has_scattered_losses()
            && (length > SHORT_TRAIN || *size == Size::Full && !was_congested)
            && (pairs().any(is_overflow)
                || echoed.last().is_some_and(|it| is_crowd || it.0 + RUN < length));
        let is_deep = is_crowded && self.note_depth(now, &echoed) && *size == Size::Small;
        if !self.is_congested(now, Size::Full) {
            self.overflow_delay = None;
        } else if let Some(met) = least_delay.filter(|_| lost > 1) {
            self.overflow_delay = Some(self.overflow_delay.map_or(met, |it| (3 * it + met) / 4));
        }
        let jitter = self.overflow_delay.map_or(base / 8, |it| (it / 3).min(base / 8));
        let is_empty = |place: usize, reply: &Reply| {
            !self.base.is_doubtful()
                && delay(reply) <= EMPTY_QUEUE + jitter + costs[*size as usize] * place as u32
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
        let depth = self.depth(now);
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
            _ => depth.is_none_or(|it| 3 * delay(reply) < 2 * it),
        };

        let mut counts = [Counts::default(); 2];
        for (&(from, earlier), &(to, later)) in pairs() {
            let missed = to - from - 1;
            let way = self.way_of_loss(missed, [earlier, later]);
            let tried = (0..2).filter(|&it| covers(*focus, WAYS[it]) && is_believed(to, &later));
            for tried in tried {
                let lost = if tried == way { missed } else { 0 };
                let probes = missed + usize::from(to < tail);
                counts[tried] +=
                    Counts { probes: probes as f32, lost: lost as f32, runs: lost.min(1) as f32 };
            }
            self.missing.extend(train.missing(now, from + 1..to));
        }

        // Large probes may themselves overflow a shallow queue, so a train's losses are one event.
        if *size == Size::Full && !self.queues_mark {
            counts.iter_mut().for_each(|it| it.runs = it.runs.min(1.0));
        }
        let is_unexplained =
            lost > 0 && !is_marked && !is_void && counts.iter().all(|it| it.lost == 0.0);
        let is_crowded = is_crowded && !is_deep;
        if is_crowded
            || *is_marked && self.queues_mark
            || was_congested && is_unexplained && (lost > 1 || is_cut_short)
        {
            self.congested_until = now + CONGESTED_FOR;
        }
        let begins_spell = is_crowded && !was_congested && !had_ballast;
        self.is_spell_of_large &= !(is_crowded && *size == Size::Small);
        if begins_spell {
            self.is_spell_of_large = *size == Size::Full;
            self.lone_losses = (spares_small && !is_marked).then_some(0);
            let place = train.replies.iter().rposition(Option::is_none);
            self.crowded_out = place.map(|it| train.first.wrapping_add(it as u32));
        }
        let (spacing, round) = train.measure(&echoed).unzip();
        Some(Outcome {
            size: *size,
            focus: *focus,
            length,
            lost: if spares_small { 0 } else { lost },
            counts,
            delay: least_delay.map(|it| if self.queues_mark { Duration::ZERO } else { it }),
            is_unexplained,
            shows_congestion: begins_spell || had_ballast && self.is_congested(now, *size),
            came_whole: *focus == Direction::Both
                && echoed.len() >= 2 * SHORT_TRAIN
                && echoed.iter().filter(|it| it.1.is_first).count() == 1,
            spacing,
            round: round.flatten(),
        })
    }

    /// Takes the echoes of a train that has overflowed a queue, and says whether that is a long one.
    /// The probe after a gap found it all but full. The last before a lost tail may not have.
    fn note_depth(&mut self, now: Time, echoed: &[(usize, Reply)]) -> bool {
        let delay = |it: &(usize, Reply)| it.1.round_trip.saturating_sub(self.base_round_trip());
        let after_gaps = echoed.windows(2).filter(|it| it[1].0 > it[0].0 + 1).map(|it| &it[1]);
        let met = after_gaps.map(delay).max().or(self.depth(now)).or(echoed.last().map(delay));
        let met = met.filter(|&it| it > MANAGED_QUEUE && !self.base.is_doubtful());
        let depth = met.map(|met| self.depth(now).map_or(met, |it| it.min(met)));
        self.depth = depth.map(|it| (it, now + CONGESTED_FOR)).unwrap_or_default();
        depth.is_some()
    }

    fn note_width(&mut self, now: Time, train: &Train) {
        let large = train.large();
        if self.is_cut || large.is_empty() {
            return;
        }
        if train.replies[large.clone()].iter().any(Option::is_some) {
            let ways = (0..2).filter(|&it| covers(train.focus, WAYS[it]));
            ways.for_each(|way| self.width.note_carried(now, way));
        } else if let [Some(earlier), .., Some(later)] = train.replies[large.start - 1..=large.end]
        {
            let way = self.way_of_loss(large.len(), [earlier, later]);
            self.width.note_missed(now, way, large.len());
        }
    }

    fn way_of_loss(&self, missed: usize, around: [Reply; 2]) -> usize {
        match self.location {
            Location::Loopback => 0,
            _ => way_of_loss(missed, around.map(|it| it.heard)),
        }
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
            lost: 0,
            counts,
            delay: None,
            is_unexplained: has_lost && counts.iter().all(|it| it.lost == 0.0),
            shows_congestion: had_ballast && self.lone_losses.is_none(),
            came_whole: false,
            spacing: None,
            round: None,
        }
    }
}
