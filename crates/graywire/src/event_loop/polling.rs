//! How long a thread polls for input before it sleeps.
//!
//! Polling is earned by work. So a thread that waits for the network sleeps, and one that waits for
//! other ranks' processors does not: those ranks would have to wake it. A caller that waits has no
//! other use for its core, and earns more than a thread that runs beside the application.
//! See `journal/one-loop.md`.

use std::time::Duration;

use graywire_wire::Time;

/// A caller's longest poll: longer than the gaps within a collective, and short beside any real
/// wait. It must be ample: to wake a sleeper costs the sender time, which lengthens the gaps, so
/// that more ranks fall asleep.
const SPIN: Duration = Duration::from_millis(2);
/// How long a caller polls before it starts offering its core to other processes.
const BUSY_POLL: Duration = Duration::from_micros(100);
/// An offer that was taken has cost a time slice. For this many times as long, a thread sleeps
/// instead, since a sleeper gets its core back as soon as it is woken.
const SHYNESS: u32 = 64;
/// For how many of its longest polls a thread may save up. The quickest ranks do their work first
/// and wait afterwards.
const SAVED_POLLS: u32 = 16;

/// The default never polls, which suits ranks that outnumber their cores.
#[derive(Default)]
pub struct Polling {
    longest: Duration,
    /// How much of a poll passes before the core is offered to others.
    busy: Duration,
    /// What work earns, as a share of its own time.
    earned_percent: u32,
    /// What any input earns at least.
    least: Duration,
    credit: Duration,
    /// The time up to which credit has been counted.
    counted_to: Time,
    /// When the last turn with work read its input, and when it ended.
    input_at: Time,
    idle_since: Time,
    /// Until when the core is not offered to others.
    shy_until: Time,
    /// The present call, of a thread that makes calls.
    call: Option<Call>,
    /// How long calls have lately taken. One slow call only doubles it.
    call_time: Duration,
}

struct Call {
    began: Time,
    is_link_bound: bool,
}

impl Polling {
    /// For callers that wait for their calls to end.
    pub fn of_callers() -> Self {
        Self { longest: SPIN, busy: BUSY_POLL, earned_percent: 200, ..Self::default() }
    }

    /// For the engine's thread, which stands in for these callers while they compute.
    pub fn in_background(&self) -> Self {
        Self { longest: self.longest, earned_percent: self.earned_percent, ..Self::default() }
    }

    /// For a thread that runs beside the application. Its polls need only outlast the gaps between
    /// a share's pieces, and the commit that follows them.
    pub fn of_worker() -> Self {
        Self { longest: SPIN / 5, earned_percent: 50, ..Self::default() }
    }

    /// The same for the plugin's thread. It is told of no calls, so it polls a little after any
    /// input, which spares the next small message a wake-up.
    pub fn of_plugin() -> Self {
        Self { least: SPIN / 10, ..Self::of_worker() }
    }

    /// A worker that `is_awaited` polls as long as its caller does. If it slept in the gaps of a call, each of its
    /// neighbours' pieces would wake it, and the kernel would gather such workers on a few cores.
    pub(super) fn suit_worker(&mut self, is_awaited: bool) {
        if self.is_ever_allowed() {
            let model = if is_awaited { Self::of_callers() } else { Self::of_worker() };
            (self.longest, self.earned_percent) = (model.longest, model.earned_percent);
        }
    }

    pub fn is_ever_allowed(&self) -> bool {
        !self.longest.is_zero()
    }

    /// A call may poll without having earned it if the last ones were brief.
    pub fn begin_call(&mut self, now: Time) {
        if self.call_time < self.longest {
            self.credit = self.credit.max(self.longest);
        }
        (self.input_at, self.idle_since) = (now, now);
        self.call = Some(Call { began: now, is_link_bound: false });
    }

    pub fn end_call(&mut self, now: Time) {
        if let Some(Call { began, .. }) = self.call.take() {
            self.call_time = (2 * self.call_time).min(now - began).max(self.longest / 4);
        }
    }

    /// A sleep is neither work nor polling.
    pub(super) fn handle_waking(&mut self, now: Time) {
        self.counted_to = now;
    }

    /// Counts a turn that had read its input by `at`, with any poll before it.
    pub(super) fn handle_turn(&mut self, at: Time, ended: Time, had_input: bool, has_work: bool) {
        let took = ended - std::mem::replace(&mut self.counted_to, ended);
        if !had_input && !has_work {
            self.credit = self.credit.saturating_sub(took);
            return;
        }
        (self.input_at, self.idle_since) = (at, ended);
        if !self.call.as_ref().is_some_and(|it| it.is_link_bound) {
            let least = if had_input { self.least } else { Duration::ZERO };
            let credit = self.credit + took * self.earned_percent / 100;
            self.credit = credit.clamp(least, SAVED_POLLS * self.longest);
        }
    }

    /// The link is the limit, so no poll would end the work in hand any sooner.
    pub(super) fn handle_busy_link(&mut self) {
        self.credit = Duration::ZERO;
        self.call.iter_mut().for_each(|it| it.is_link_bound = true);
    }

    /// Whether another thread has taken an offer of the core, which lasted `from` that time `until` this.
    pub(super) fn is_taken(from: Time, until: Time) -> bool {
        until - from > BUSY_POLL / 5
    }

    /// Whether that has cost a time slice.
    pub(super) fn is_lost(from: Time, until: Time) -> bool {
        until - from > SPIN / 2
    }

    /// Learns that the core was offered to others `from` that time, and was back by `until`.
    pub(super) fn handle_yield(&mut self, from: Time, until: Time) {
        if Self::is_lost(from, until) {
            self.shy_until = from + SHYNESS * (until - from).min(2 * SPIN);
        }
    }

    pub(super) fn may_poll(&self, now: Time) -> bool {
        let is_due = match now < self.shy_until {
            true => self.may_keep_core(now),
            false => now - self.idle_since < self.longest,
        };
        is_due && !self.credit.is_zero()
    }

    pub(super) fn may_keep_core(&self, now: Time) -> bool {
        now - self.input_at < self.busy
    }
}

#[cfg(test)]
mod tests;
