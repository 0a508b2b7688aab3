//! How long the driving thread has lately had to wait for a core, by the scheduler's own count.
//!
//! The clock could not tell that from a pause, which says nothing of how promptly the rank will run next.

use std::cell::Cell;
use std::collections::VecDeque;
use std::time::Duration;

use graywire_wire::Time;

/// How often the count is read. Waits that are shorter than this are added together.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// For how long a wait is expected to come again.
const MEMORY: Duration = Duration::from_secs(15);

thread_local! {
    /// When this thread last read its count, and the reading. Callers and the engine's thread drive in turn.
    static BASELINE: Cell<(Time, Option<ThreadTimes>)> = const { Cell::new((Time::ZERO, None)) };
}

#[derive(Default)]
pub struct Starvation {
    /// Since when requests have been open, and when the last turn began.
    busy: Option<(Time, Time)>,
    /// The longest time between two turns since then. No single wait was longer.
    longest_gap: Duration,
    /// When each wait was found that is longer than any since: a monotonic queue, as for a sliding maximum.
    waits: VecDeque<(Time, Duration)>,
    /// The wait that the open requests' deadlines all allow for.
    allowed: Duration,
}

impl Starvation {
    /// The longest recent wait.
    pub fn worst(&self, now: Time) -> Duration {
        self.waits.iter().find(|it| now - it.0 < MEMORY).map_or(Duration::ZERO, |it| it.1)
    }

    /// For how long some wait of over `least` will still be expected.
    pub fn remembered_for(&self, now: Time, least: Duration) -> Duration {
        let last = self.waits.iter().rfind(|it| it.1 > least);
        last.map_or(Duration::ZERO, |it| MEMORY.saturating_sub(now - it.0))
    }

    /// Follows a turn in which requests are open, and says whether it has found a wait that is clearly the worst.
    pub fn handle_turn(&mut self, now: Time, read: impl FnOnce() -> Option<ThreadTimes>) -> bool {
        let (since, last) = self.busy.unwrap_or((now, now));
        (self.busy, self.longest_gap) = (Some((since, now)), self.longest_gap.max(now - last));
        let (read_at, before) = BASELINE.get();
        if now - read_at < SAMPLE_INTERVAL {
            return false;
        }
        let after = read();
        BASELINE.set((now, after));
        let Some((before, after)) = before.zip(after).filter(|_| since - read_at < SAMPLE_INTERVAL)
        else {
            return false;
        };
        // A thread that has run for long, as in its caller's own code, has had many waits and not one.
        let intervals = after.ran.saturating_sub(before.ran).div_duration_f64(SAMPLE_INTERVAL);
        let wait = after.waited.saturating_sub(before.waited).div_f64(intervals.max(1.0));
        let wait = wait.min(self.longest_gap);
        self.allowed = self.allowed.min(self.worst(now));
        self.waits.retain(|&(at, other)| now - at < MEMORY && other > wait);
        self.waits.push_back((now, wait));
        let is_worst = wait > self.allowed * 5 / 4;
        if is_worst {
            self.allowed = wait;
        }
        is_worst
    }

    /// With no request open, what a caller's thread waits for is its own business.
    pub fn handle_idleness(&mut self) {
        (self.busy, self.longest_gap) = (None, Duration::ZERO);
    }
}

/// For how long a thread has run, and has been ready and not running, in all.
#[derive(Clone, Copy)]
pub struct ThreadTimes {
    ran: Duration,
    waited: Duration,
}

impl ThreadTimes {
    /// This thread's.
    pub fn read() -> Option<Self> {
        let text = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
        let mut times = text.split(' ').map_while(|it| it.parse().ok()).map(Duration::from_nanos);
        Some(Self { ran: times.next()?, waited: times.next()? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Time {
        Time::ZERO + Duration::from_millis(millis)
    }

    /// Takes a turn, with the thread's counts at `ran` and `waited`, and returns the worst wait. All are in milliseconds.
    fn turn(starvation: &mut Starvation, now: u64, ran: u64, waited: u64) -> u128 {
        let [ran, waited] = [ran, waited].map(Duration::from_millis);
        starvation.handle_turn(at(now), || Some(ThreadTimes { ran, waited }));
        starvation.worst(at(now)).as_millis()
    }

    #[test]
    fn a_wait_that_keeps_coming_is_not_forgotten() {
        let starvation = &mut Starvation::default();
        let turns = [(1000, 0), (2000, 500), (16_000, 1000), (18_000, 1000), (32_000, 1000)];
        assert_eq!(
            turns.map(|(now, waited)| turn(starvation, now, 0, waited)),
            [0, 500, 500, 500, 0]
        );
    }

    #[test]
    fn it_says_when_the_long_waits_will_be_forgotten() {
        let starvation = &mut Starvation::default();
        for (now, waited) in [(1000, 0), (5000, 4000), (7000, 4500), (8000, 4510)] {
            turn(starvation, now, 0, waited);
        }
        let rest = |least| starvation.remembered_for(at(9000), Duration::from_millis(least));
        assert_eq!([4000, 1000, 250].map(|least| rest(least).as_secs()), [0, 11, 13]);
    }

    #[test]
    fn a_callers_waits_in_its_own_code_are_not_the_drivers() {
        let starvation = &mut Starvation::default();
        turn(starvation, 1000, 0, 0);
        assert_eq!(turn(starvation, 5000, 2000, 2000), 20);
        assert_eq!(turn(starvation, 5500, 2005, 2400), 400);
    }
}
