//! The loop of every thread that moves data: the engine's, a caller that waits for it, a worker's
//! and that of NCCL's plugin.
//!
//! A thread takes *turns* for as long as it has work. It then waits for input in one of three ways.
//! It naps if its links are so busy that input is better read in batches, as a NIC moderates its
//! interrupts. It polls if [`Polling`] allows that. Otherwise it sleeps until input or a timer.

mod polling;

use std::ops::ControlFlow;
use std::time::Duration;

use graywire_wire::Time;

pub use self::polling::Polling;
use crate::now;

/// A state machine with all that it is plugged into. Either method may end the loop.
pub trait Driven {
    type End;

    /// All input, then a bounded amount of work, then all output. If the thread `is_polling`, no
    /// more need be done than to look for input.
    fn turn(&mut self, is_polling: bool) -> ControlFlow<Self::End, Turn>;

    /// Sleeps until input comes or it is time to `wake`, unless input has come since the last turn.
    fn sleep(&mut self, wake: Time) -> ControlFlow<Self::End>;

    /// If it is a worker, whether a caller has nothing to do but wait for it.
    fn is_awaited(&self) -> Option<bool> {
        None
    }

    /// Whether the input that it now awaits is worth polling for.
    fn wants_to_poll(&self) -> bool {
        true
    }

    /// Whether a core that it has offered may have gone to its own caller. That is no loss: the caller has work of
    /// its own until it needs the result, and input is cheaper to read once it has gathered.
    fn is_beside_caller(&self, _now: Time) -> bool {
        false
    }

    /// Learns that it has `now` got back a core that it had offered, and that another thread has used.
    fn handle_taken_offer(&mut self, _now: Time) {}
}

/// What came of one turn.
#[derive(Clone, Copy)]
pub struct Turn {
    /// All that had arrived by then has been read.
    pub at: Time,
    pub had_input: bool,
    /// When the next is due if no input comes.
    pub wake: Time,
    /// Until when input can wait, if it need not be read as it comes.
    pub coalesce: Option<Time>,
}

impl Turn {
    /// One that found no input, before it was time to `wake`.
    pub fn idle(at: Time, wake: Time) -> Self {
        Self { at, had_input: false, wake, coalesce: None }
    }

    /// One that has just ended, after which input may go unread for the `interval`.
    pub fn ended(at: Time, had_input: bool, wake: Time, interval: Duration) -> Self {
        // What fell due during the turn is not worth an alarm.
        let wake = if wake > now() { wake } else { at };
        let coalesce = (wake > at && !interval.is_zero()).then(|| wake.min(at + interval));
        Self { at, had_input, wake, coalesce }
    }

    /// This one and a `later` one of the same thread, taken as one. Only the first decides on naps.
    #[must_use]
    pub fn and(self, later: Self) -> Self {
        let wake = if later.has_work() { self.at } else { self.wake.min(later.wake) };
        let coalesce = self.coalesce.map(|it| it.min(wake));
        Self { at: self.at, had_input: self.had_input || later.had_input, wake, coalesce }
    }

    /// Whether the next is due at once.
    pub fn has_work(&self) -> bool {
        self.wake <= self.at
    }
}

/// Runs `driven` on this thread until it ends the loop.
pub fn run<D: Driven>(driven: &mut D, polling: &mut Polling) -> D::End {
    let ControlFlow::Break(end) = take_turns(driven, polling);
    end
}

fn take_turns<D: Driven>(
    driven: &mut D,
    polling: &mut Polling,
) -> ControlFlow<D::End, std::convert::Infallible> {
    let mut is_polling = false;
    polling.handle_waking(now());
    loop {
        let turn = driven.turn(std::mem::take(&mut is_polling))?;
        let ended = now();
        driven.is_awaited().inspect(|&it| polling.suit_worker(it));
        polling.handle_turn(turn.at, ended, turn.had_input, turn.has_work());
        if turn.has_work() {
            continue;
        }
        if let Some(until) = turn.coalesce {
            polling.handle_busy_link();
            std::thread::sleep(until - ended);
        } else if driven.wants_to_poll() && polling.may_poll(turn.at) {
            if polling.may_keep_core(turn.at) {
                std::hint::spin_loop();
            } else {
                std::thread::yield_now();
                let back = now();
                if Polling::is_lost(ended, back) && !driven.is_beside_caller(back) {
                    polling.handle_yield(ended, back);
                }
                if Polling::is_taken(ended, back) {
                    driven.handle_taken_offer(back);
                }
            }
            is_polling = true;
            continue;
        } else {
            driven.sleep(turn.wake)?;
        }
        polling.handle_waking(now());
    }
}
