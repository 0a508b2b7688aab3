//! Keeps duplicates from cancelling losses, since the counters show only the difference of the two.
//!
//! To two counters, a frame that is late also looks like a loss and then a copy. The numbers on probes tell them
//! apart: a late probe fills a gap, and a copy does not. A port has no room for a window of numbers, so it waits for
//! one skipped probe at a time. On a link that copies probes and delivers none late, a surplus is left uncounted,
//! and a skipped probe is a loss whatever the counters say.

use bitfield_struct::bitfield;

/// A skipped probe is lost if it has not come when so many ticks have begun.
const WAIT_TICKS: u8 = 3;
/// After one that was only late, so many in a row must be lost before the link is taken to keep order.
const DOUBT: u8 = 3;
/// After the two ends meet, the numbers are only followed for so many ticks. Some may be of an earlier boot.
/// One more tick finds the highest, or a probe that has come already would be awaited.
const FOLLOWED_TICKS: u16 = 6;
/// No probe comes as late as this many numbers, so a wait for one only counts ticks, and gives way to any other.
const LONG_PAST: u16 = 1 << 14;
/// For how long a surplus is remembered.
const SURPLUS_TICKS: u8 = u8::MAX;

/// Why more frames came than a report had counted.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Surplus {
    Unexplained = 1,
    /// They come twice, and in order. The copies are now left uncounted.
    Copies,
    /// They come late, and perhaps twice as well.
    Late,
}

/// What the numbers on one direction's probes have shown.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed)]
pub(crate) struct DuplicateFilter {
    next: u16,
    /// The number that is awaited, while `wait_ticks` is not zero. Until `is_in_step`, the ticks in which any came.
    skipped: u16,
    surplus_ticks: u8,
    seen: Seen,
}

#[bitfield(u8)]
struct Seen {
    /// Until `is_in_step`, 1 if a probe has come in this tick.
    #[bits(2)]
    wait_ticks: u8,
    /// How many more waits must be in vain.
    #[bits(2)]
    doubt: u8,
    /// Whether a probe came twice, as far as is known.
    has_copies: bool,
    /// Whether a number has been skipped since the last report.
    has_gap: bool,
    /// Whether frames since the last probe crossed the link, but found no room at this end.
    is_excused: bool,
    /// Whether the other end's numbers are known.
    is_in_step: bool,
}

impl DuplicateFilter {
    /// Takes a probe that stands for `count`, from `number` on.
    #[inline]
    pub fn handle_probe(&mut self, number: u16, count: u16) {
        let (ahead, seen) = (number.wrapping_sub(self.next) as i16, &mut self.seen);
        if !seen.is_in_step() {
            if ahead < 0 && self.skipped > 0 {
                self.surplus_ticks = SURPLUS_TICKS;
            }
            if ahead >= 0 || self.skipped <= FOLLOWED_TICKS {
                self.next = number.wrapping_add(count);
            }
            self.skipped = self.skipped.max(1);
            seen.set_wait_ticks(1);
        } else if ahead >= 0 {
            if ahead > 0 && !seen.is_excused() {
                seen.set_has_gap(true);
                if seen.wait_ticks() == 0 || self.next.wrapping_sub(self.skipped) >= LONG_PAST {
                    self.skipped = self.next;
                    seen.set_wait_ticks(WAIT_TICKS);
                }
            }
            seen.set_is_excused(false);
            self.next = number.wrapping_add(count);
        } else if seen.wait_ticks() > 0 && number == self.skipped {
            *seen = seen.with_wait_ticks(0).with_doubt(DOUBT).with_has_copies(false);
            self.surplus_ticks = SURPLUS_TICKS;
        } else if seen.doubt() == 0 {
            seen.set_has_copies(true);
            self.surplus_ticks = SURPLUS_TICKS;
        }
    }

    /// Whether the other end's numbers are known.
    pub fn is_in_step(&self) -> bool {
        self.seen.is_in_step()
    }

    /// The number after the highest that has come.
    pub fn next(&self) -> u16 {
        self.next
    }

    /// Learns that the numbers which are skipped next may not have been lost on the link.
    pub fn excuse(&mut self) {
        self.seen.set_is_excused(true);
    }

    /// Takes by how much a report finds the deficit `grown`, and returns how many copies to leave uncounted.
    pub fn take_copies(&mut self, grown: i32) -> u32 {
        let least = i32::from(self.seen.has_gap());
        self.seen.set_has_gap(false);
        if grown < 0 {
            self.surplus_ticks = SURPLUS_TICKS;
        }
        if self.seen.has_copies() && grown < least { least.abs_diff(grown) } else { 0 }
    }

    /// Why frames have lately been in surplus, if they have.
    pub fn surplus(&self) -> Option<Surplus> {
        (self.surplus_ticks > 0).then_some(match (self.seen.has_copies(), self.seen.doubt()) {
            (true, _) => Surplus::Copies,
            (false, 0) => Surplus::Unexplained,
            (false, _) => Surplus::Late,
        })
    }

    pub fn tick(&mut self) {
        let seen = self.seen;
        self.surplus_ticks = self.surplus_ticks.saturating_sub(1);
        self.seen = seen
            .with_doubt(seen.doubt().saturating_sub((seen.wait_ticks() == 1).into()))
            .with_wait_ticks(seen.wait_ticks().saturating_sub(1))
            .with_has_copies(seen.has_copies() && self.surplus_ticks > 0);
        // A tick with no probe does not count: those so far may all be of the earlier boot.
        if !seen.is_in_step() && seen.wait_ticks() > 0 {
            self.skipped += 1;
            // Until then a probe that is behind, and any surplus, is put down to late frames.
            self.seen = (self.seen.with_doubt((self.surplus_ticks > 0).into()))
                .with_is_in_step(self.skipped > FOLLOWED_TICKS + 1);
            // That lapses if no number is skipped, as on a link that only copies.
            if self.seen.is_in_step() && self.seen.doubt() > 0 {
                self.skipped = self.next.wrapping_sub(LONG_PAST);
                self.seen.set_wait_ticks(WAIT_TICKS);
            }
        }
    }
}
