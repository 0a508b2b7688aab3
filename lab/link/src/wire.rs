//! One direction of a link.
//!
//! A frame's arrival is known as soon as it enters: `max(now, free_at) + serialisation + delay`. So
//! one line of frames is both the egress queue and the cable: those that have yet to be serialised
//! are the queue. Faults strike at the far end, so that one which begins now also hits the frames
//! already in flight.
//!
//! A frame that has priority waits only for the one that is being sent. Those that it passes keep their
//! times, and the wire's time for it is taken from the next to enter.

use core::ops::Range;
use core::time::Duration;

use graywire_wire::{FrameKind, Rate, Time, frame};

use crate::hazards::{Fate, Hazards, Passage};
use crate::pool::{Line, Pool, Slot};
use crate::{FaultId, Memory, WireCost, WireStats};

/// Serialisation is reckoned in 2^-20 ns, or rounding would change a fast link's rate.
const FRACTION_BITS: u32 = 20;
/// A wire's load is a moving average over the time of this many full frames.
const LOAD_FRAMES: f64 = 32.0;

#[derive(Debug)]
pub(crate) struct Wire {
    pub(crate) stats: WireStats,
    /// Frames that the emulator did not carry, as a count that travels with the next one that it
    /// does. It must not reach the switch ahead of a report that was sent before them.
    pub(crate) missed_entering: u32,
    pub(crate) missed_arrived: u32,
    pub(crate) wire_cost: Option<WireCost>,
    /// Whether its sender tells frames that have priority from the rest. An ordinary switch does not.
    has_classes: bool,
    rate: Rate,
    delay: Duration,
    full_frame_bytes: u64,
    fractions_per_byte: u64,
    full_frame_ns: u64,
    free_at: Time,
    free_at_fraction: u64,
    line: Line,
    /// The frames that have priority, and when the last of them will have left.
    priority: Line,
    priority_free_at: Time,
    /// How many of them have entered and arrived, wrapping.
    priority_entered: u16,
    priority_arrived: u16,
    /// Frames that reached the far end and that a fault holds there: all of them, or a few.
    delayed: Line,
    overtaken: Line,
    /// Copies have a line of their own, or a frame that is a little late would wait for one that is very late.
    copies: Line,
    /// When the last frame that a stall has held up will have left.
    released_at: Time,
    /// The share of its rate in use when the last frame arrived. It is kept only during faults.
    load: f64,
    load_at: Time,
    /// After changing these, call [`Self::retune`].
    pub(crate) hazards: Hazards,
}

impl Wire {
    pub(crate) fn new(
        rate: Rate,
        delay: Duration,
        full_frame_bytes: usize,
        has_classes: bool,
    ) -> Self {
        let mut wire = Self {
            stats: WireStats::default(),
            missed_entering: 0,
            missed_arrived: 0,
            wire_cost: None,
            has_classes,
            rate,
            delay,
            full_frame_bytes: full_frame_bytes as u64,
            fractions_per_byte: 0,
            full_frame_ns: 0,
            free_at: Time::ZERO,
            free_at_fraction: 0,
            line: Line::EMPTY,
            priority: Line::EMPTY,
            priority_free_at: Time::ZERO,
            priority_entered: 0,
            priority_arrived: 0,
            delayed: Line::EMPTY,
            overtaken: Line::EMPTY,
            copies: Line::EMPTY,
            released_at: Time::ZERO,
            load: 0.0,
            load_at: Time::ZERO,
            hazards: Hazards::default(),
        };
        wire.set_speed();
        wire
    }

    /// Follows a change of speed, at which the frames that are still queued will leave too.
    pub(crate) fn retune<M: Memory>(&mut self, pool: &mut Pool<M>, now: Time) {
        let before = self.fractions_per_byte;
        self.set_speed();
        if self.fractions_per_byte == before {
            return;
        }
        let stretch = self.fractions_per_byte as f64 / before as f64;
        let retime = |at: Time, from: Time| {
            at.min(from) + Duration::from_nanos(((at - from).as_nanos() as f64 * stretch) as u64)
        };
        self.free_at = retime(self.free_at, now);
        self.line.retime(pool, |due| retime(due, now + self.delay));
    }

    /// Ends a fault, and releases what its stall was holding.
    pub(crate) fn remove_fault<M: Memory>(&mut self, pool: &mut Pool<M>, now: Time, id: FaultId) {
        let called_off = self.hazards.remove(now, id);
        self.released_at = without(&called_off, self.released_at);
        for line in [&mut self.delayed, &mut self.overtaken, &mut self.copies] {
            line.retime(pool, |due| without(&called_off, due));
        }
    }

    fn set_speed(&mut self) {
        let ns_per_byte = 8e9 / (self.rate.0 as f64 * self.hazards.fraction());
        self.fractions_per_byte = (ns_per_byte * f64::from(1 << FRACTION_BITS)) as u64;
        self.full_frame_ns = ((ns_per_byte * self.full_frame_bytes as f64) as u64).max(1);
    }

    /// How long a frame that entered now would wait for its turn.
    pub(crate) fn backlog(&self, now: Time) -> Duration {
        self.free_at - now
    }

    /// What has not yet left the sender, in full frames, rounded up. As in a real switch's buffer, a
    /// short frame takes little room.
    pub(crate) fn queued(&self, now: Time) -> u32 {
        let frames = self.free_at.0.saturating_sub(now.0).div_ceil(self.full_frame_ns);
        let frames = frames.try_into().unwrap_or(u32::MAX);
        self.wire_cost.map_or(frames, |wire_cost| wire_cost.queued(frames))
    }

    pub(crate) fn gives_priority(&self, frame: &[u8]) -> bool {
        self.has_classes && frame::has_priority(frame)
    }

    /// Puts a frame on the wire behind those already there, unless it has priority.
    pub(crate) fn push<M: Memory>(&mut self, pool: &mut Pool<M>, now: Time, slot: Slot) {
        self.occupy(now, pool, slot);
        self.append(pool, slot, now);
    }

    /// As [`Self::push`], for a frame that another chassis has serialised already. It waits only if
    /// that chassis released it in a batch, which this undoes.
    pub(crate) fn relay<M: Memory>(&mut self, pool: &mut Pool<M>, now: Time, slot: Slot) {
        self.occupy(Time::ZERO, pool, slot);
        self.free_at = self.free_at.max(now);
        self.append(pool, slot, now);
    }

    /// When [`Self::pop`] next has work.
    pub(crate) fn next_due(&self) -> Time {
        let held = self.delayed.first_due().min(self.overtaken.first_due());
        self.line.first_due().min(self.priority.first_due()).min(held).min(self.copies.first_due())
    }

    /// Takes the frame at [`Self::next_due`], and returns it if it arrives now.
    pub(crate) fn pop<M: Memory>(&mut self, pool: &mut Pool<M>) -> Option<Slot> {
        let due = self.next_due();
        if self.delayed.first_due() == due {
            return self.delayed.pop(pool).inspect(|&slot| self.unload(pool, slot));
        }
        if self.overtaken.first_due() == due {
            return self.overtaken.pop(pool);
        }
        if self.copies.first_due() == due {
            return self.copies.pop(pool);
        }
        let slot = if self.priority.first_due() == due {
            self.priority_arrived = self.priority_arrived.wrapping_add(1);
            self.priority.pop(pool)?
        } else {
            self.line.pop(pool).inspect(|&slot| self.correct(pool, slot))?
        };
        if self.hazards.is_empty() && self.delayed.first_due() == Time::NEVER {
            self.unload(pool, slot);
            return Some(slot);
        }
        self.strike(pool, slot, due)
    }

    /// Tells a report how many frames have passed it.
    fn correct<M: Memory>(&self, pool: &mut Pool<M>, slot: Slot) {
        let passed = self.priority_arrived.wrapping_sub(pool.priority_before(slot));
        if passed != 0 && FrameKind::of(pool.frame(slot)) == Some(FrameKind::Report) {
            frame::correct_report(pool.frame_mut(slot), passed);
        }
    }

    fn strike<M: Memory>(&mut self, pool: &mut Pool<M>, slot: Slot, due: Time) -> Option<Slot> {
        let lost_before = self.stats.lost;
        let wire_time = self.time_for(pool.wire_bytes(slot));
        self.measure_load(due, wire_time);
        let mut fate = self.roll(pool, slot, due);
        // What a stall has held leaves at the wire's rate, and those behind it wait their turn.
        let release_at = fate.stalled_until.max(self.released_at);
        if release_at > due && !fate.lost {
            self.released_at = release_at + wire_time;
            fate.delay = fate.delay.saturating_add(release_at - due);
        }
        if fate.lost || fate.flip.is_some() || self.stats.lost > lost_before {
            self.stats.first_loss_at.get_or_insert(due);
        }
        let stays_in_line = !fate.lost && fate.late.is_none();
        // Even after a delay has ended, nothing may pass the frames that it still holds.
        let delayed = !fate.delay.is_zero() || self.delayed.first_due() != Time::NEVER;
        if !(delayed && stays_in_line) {
            self.unload(pool, slot);
        }
        if fate.lost {
            self.stats.lost += 1;
            pool.free(slot);
            return None;
        }
        let arrival = due + fate.delay;
        self.stats.add_transit(fate.delay.saturating_add(fate.late.unwrap_or_default()));
        if let Some(by) = fate.copy
            && let Some(copy) = pool.copy(slot)
        {
            self.stats.duplicated += 1;
            self.copies.push(pool, copy, arrival + by);
        }
        if let Some(roll) = fate.flip {
            self.stats.corrupted += 1;
            flip_bit(pool.frame_mut(slot), roll);
        }
        if let Some(by) = fate.late {
            self.overtaken.push(pool, slot, arrival + by);
        } else if delayed {
            self.delayed.push(pool, slot, arrival);
        } else {
            return Some(slot);
        }
        None
    }

    fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_nanos(self.fractions_per_byte.saturating_mul(bytes as u64) >> FRACTION_BITS)
    }

    fn measure_load(&mut self, now: Time, wire_time: Duration) {
        let window_ns = LOAD_FRAMES * self.full_frame_ns as f64;
        let share = |span: Duration| (span.as_nanos() as f64 / window_ns).min(1.0);
        self.load = self.load * (1.0 - share(now - self.load_at)) + share(wire_time);
        self.load_at = now;
    }

    fn unload<M: Memory>(&mut self, pool: &mut Pool<M>, slot: Slot) {
        self.missed_arrived = self.missed_arrived.wrapping_add(pool.replace_missed(slot, 0));
    }

    /// Rolls the dice for a frame, or for each that a train stands for. A train that keeps any of its
    /// frames goes on without the others.
    fn roll<M: Memory>(&mut self, pool: &mut Pool<M>, slot: Slot, at: Time) -> Fate {
        let (count, bytes) = (frame::train(pool.frame(slot)), pool.wire_bytes(slot));
        let passage = Passage { at, frame: pool.frame(slot), bytes, load: self.load };
        if count <= 1 {
            return self.hazards.fate(passage);
        }
        let (mut left, mut survivor) = (0, None);
        for _ in 0..count {
            let fate = self.hazards.fate(passage);
            if !fate.lost && fate.flip.is_none() {
                (left, survivor) = (left + 1, Some(fate));
            }
        }
        // With no survivor, the caller counts the last loss.
        self.stats.lost += u64::from(count - left.max(1));
        frame::set_train(pool.frame_mut(slot), left);
        survivor.unwrap_or(Fate { lost: true, ..Fate::default() })
    }

    fn occupy<M: Memory>(&mut self, now: Time, pool: &Pool<M>, slot: Slot) {
        let mut bytes = pool.wire_bytes(slot);
        let mut fractions = self.fractions_per_byte.saturating_mul(bytes as u64);
        if let Some(wire_cost) = &self.wire_cost {
            let original_bytes = wire_cost.weigh(pool.frame(slot), bytes);
            fractions = (self.fractions_per_byte / u64::from(wire_cost.scale.bytes))
                .saturating_mul(original_bytes as u64);
            bytes = wire_cost.scale.shrink(original_bytes);
        }
        let fractions = fractions.saturating_add(self.free_at_fraction);
        self.free_at = Time(self.free_at.max(now).0.saturating_add(fractions >> FRACTION_BITS));
        self.free_at_fraction = fractions % (1 << FRACTION_BITS);
        self.stats.frames += 1;
        self.stats.bytes += bytes as u64;
    }

    fn append<M: Memory>(&mut self, pool: &mut Pool<M>, slot: Slot, now: Time) {
        let (line, sent_at, missed) = if self.gives_priority(pool.frame(slot)) {
            let turn = self.priority_free_at.max(now + Duration::from_nanos(self.full_frame_ns));
            self.priority_free_at = self.free_at.min(turn + self.time_for(pool.wire_bytes(slot)));
            self.priority_entered = self.priority_entered.wrapping_add(1);
            (&mut self.priority, self.priority_free_at, 0)
        } else {
            pool.set_priority_before(slot, self.priority_entered);
            (&mut self.line, self.free_at, core::mem::take(&mut self.missed_entering))
        };
        pool.replace_missed(slot, missed);
        line.push(pool, slot, sent_at + self.delay);
        self.stats.add_transit(sent_at + self.delay - now);
    }
}

/// When something comes that was `due` after a stall, if a part of that is `called_off`.
pub(crate) fn without(called_off: &Range<Time>, due: Time) -> Time {
    if due < called_off.end { due } else { called_off.start + (due - called_off.end) }
}

fn flip_bit(frame: &mut [u8], roll: u64) {
    if let Some(byte) = (roll as usize / 8).checked_rem(frame.len()) {
        frame[byte] ^= 1 << (roll % 8);
    }
}
