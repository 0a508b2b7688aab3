//! How long the driving thread has lately had to wait for a core, by the scheduler's own count.
//!
//! The clock could not tell that from a pause, which says nothing of how promptly the rank will run next.

use std::cell::Cell;
use std::time::Duration;

use graywire_wire::Time;

/// How often the count is read. Waits that are shorter than this are added together.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// For how long a wait is expected to come again.
const MEMORY: Duration = Duration::from_secs(15);
/// A call that fails needs a core so many times: to ask for its outcome, to hear it, to end, and to return.
const WAITS_A_CALL: usize = 4;
/// Waits are expected together only if they have come within this many readings of the count.
const SAMPLES_A_RUN: u64 = 2 * WAITS_A_CALL as u64;
/// Shorter waits fit in any margin, and are not kept.
const LEAST_WAIT: Duration = Duration::from_micros(100);

thread_local! {
    /// When this thread last read its count, and the reading. Callers and the engine's thread drive in turn.
    static BASELINE: Cell<(Time, Option<ThreadTimes>)> = const { Cell::new((Time::ZERO, None)) };
}

/// The longest waits that have lately come close together, longest first. Each is expected once more,
/// so a wait that always comes alone is allowed for only once.
#[derive(Clone, Copy, Default)]
pub struct Waits(pub [Duration; WAITS_A_CALL]);

impl Waits {
    pub fn worst(self) -> Duration {
        self.0[0]
    }

    /// What it may take to end a call and to return. The deadline comes first, so these are the longest.
    pub fn to_return(self) -> Duration {
        self.0[0] + self.0[1]
    }

    /// What a question about an outcome and its answer may take beside that.
    pub fn to_settle(self) -> Duration {
        self.0[2] + self.0[3]
    }

    /// The longer of the two in each place.
    fn or(self, other: Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at].max(other.0[at])))
    }

    fn with(mut self, mut wait: Duration) -> Self {
        for longer in &mut self.0 {
            (*longer, wait) = (wait.max(*longer), wait.min(*longer));
        }
        self
    }
}

/// A wait, with those that came soon after it.
struct Run {
    found_at: Time,
    /// The number of the first reading that comes too late for it.
    end: u64,
    waits: Waits,
}

#[derive(Default)]
pub struct Starvation {
    /// Since when requests have been open, and when the last turn began.
    busy: Option<(Time, Time)>,
    /// The longest time between two turns since then. No single wait was longer.
    longest_gap: Duration,
    /// Those that may yet be among the longest, oldest first, as for a sliding maximum.
    runs: Vec<Run>,
    /// How often the count has been read with a request open.
    samples: u64,
    /// The waits that the open requests' deadlines all allow for.
    allowed: Waits,
    /// All that has been found with a request open.
    pub total: Duration,
}

impl Starvation {
    pub fn longest(&self, now: Time) -> Waits {
        let recent = self.runs.iter().filter(|it| now - it.found_at < MEMORY);
        recent.fold(Waits::default(), |longest, it| longest.or(it.waits))
    }

    /// For how long some wait of over `least` will still be expected.
    pub fn remembered_for(&self, now: Time, least: Duration) -> Duration {
        let last = self.runs.iter().rfind(|it| it.waits.worst() > least);
        last.map_or(Duration::ZERO, |it| MEMORY.saturating_sub(now - it.found_at))
    }

    /// Follows a turn in which requests are open, and says whether it has found a wait that was clearly not allowed for.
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
        self.total += wait;
        self.handle_wait(now, wait.min(self.longest_gap))
    }

    /// Takes what one reading has shown.
    pub fn handle_wait(&mut self, now: Time, length: Duration) -> bool {
        self.samples += 1;
        if length < LEAST_WAIT {
            return false;
        }
        let (before, end) = (self.longest(now), self.samples + SAMPLES_A_RUN);
        self.runs.push(Run { found_at: now, end, waits: Waits::default() });
        let mut after = Waits::default();
        self.runs.reverse();
        self.runs.retain_mut(|run| {
            let (is_open, later) = (self.samples < run.end, after);
            if now - run.found_at >= MEMORY {
                return false;
            }
            run.waits = if is_open { run.waits.with(length) } else { run.waits };
            after = later.or(run.waits);
            is_open || after.0 != later.0
        });
        self.runs.reverse();
        let allowed = std::array::from_fn(|at| self.allowed.0[at].min(before.0[at]));
        let is_worse = after.0.iter().zip(allowed).any(|(&it, allowed)| it > allowed * 5 / 4);
        self.allowed = if is_worse { after } else { Waits(allowed) };
        is_worse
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
        starvation.longest(at(now)).worst().as_millis()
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
    fn the_next_longest_waits_take_the_places_of_those_that_are_forgotten() {
        let starvation = &mut Starvation::default();
        for (now, wait) in (0..).step_by(1000).zip([90, 80, 70, 10, 60, 50, 20, 40, 30]) {
            starvation.handle_wait(at(now), Duration::from_millis(wait));
        }
        let longest = |now| starvation.longest(at(now)).0.map(|it| it.as_millis());
        assert_eq!(longest(9000), [90, 80, 70, 60]);
        assert_eq!(longest(17_500), [60, 50, 40, 30]);
        assert_eq!(longest(20_500), [40, 30, 20, 0]);
    }

    #[test]
    fn waits_that_came_far_apart_are_not_expected_in_one_call() {
        let starvation = &mut Starvation::default();
        let (mut now, mut waited) = (1000, 0);
        for sample in 0..200 {
            let wait = if sample % 50 == 1 { 300 } else { 0 };
            (now, waited) = (now + 20 + wait, waited + wait);
            turn(starvation, now, 0, waited);
        }
        assert_eq!(starvation.longest(at(now)).0.map(|it| it.as_millis()), [300, 0, 0, 0]);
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
