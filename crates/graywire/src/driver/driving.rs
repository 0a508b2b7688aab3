//! Who runs the engine's loop: its own thread, or a caller that waits.

use std::ops::ControlFlow::{self, Break, Continue};
use std::time::Duration;

use graywire_wire::Time;
use nix::sched::sched_getcpu;
use parking_lot::MutexGuard;

use super::Driver;
use super::core::Core;
use super::sleep::Poller;
use super::slot::CompletionSlot;
use crate::event_loop::{self, Driven, Polling, Turn};
use crate::{Error, now};

/// A call that follows the last this closely is likely to be followed as closely itself. PyTorch
/// alone may put a third of this between two calls.
const BACK_TO_BACK_GAP: Duration = Duration::from_millis(1);

/// A caller that is back this soon for its open calls has done nothing that they could overlap.
const RETURN_GAP: Duration = Duration::from_micros(250);

/// The engine's thread. The application may be computing on its core, so it polls only for large collectives, and
/// offers the core each time. It leaves the loop in order to sleep, so that a caller can take its place meanwhile.
struct OwnThread<'a> {
    driver: &'a Driver,
    poller: &'a mut Poller,
    has_large_collectives: bool,
}

/// A caller, which drives until its request ends or `until`.
struct Caller<'a> {
    driver: &'a Driver,
    poller: &'a mut Poller,
    slot: &'a CompletionSlot,
    until: Time,
}

impl Driven for OwnThread<'_> {
    type End = Result<(), Error>;

    fn turn(&mut self, is_polling: bool) -> ControlFlow<Self::End, Turn> {
        if !self.driver.outer_poller.is_threads_duty() {
            return Break(Ok(()));
        }
        let Driver { inbox, seats, has_spare_cores, .. } = self.driver;
        let turn = self.driver.unless_stopped(|core| {
            if is_polling {
                core.announce_polling();
            }
            let turn = core.turn(inbox, is_polling);
            self.has_large_collectives = core.has_large_collectives();
            turn
        })?;
        if !self.has_large_collectives {
            seats.forget_caller();
        } else if *has_spare_cores && seats.caller_computes(turn.at) && seats.sit(0) {
            // A thread that cannot move is only slower.
            let _ = seats.move_away();
        }
        Continue(turn)
    }

    fn wants_to_poll(&self) -> bool {
        self.has_large_collectives
    }

    fn is_beside_caller(&self, now: Time) -> bool {
        self.driver.seats.caller_has_computed(now)
    }

    fn sleep(&mut self, wake: Time) -> ControlFlow<Self::End> {
        if !self.driver.unless_stopped(Core::announce_sleep)? {
            return Continue(());
        }
        self.poller.set_alarm(wake);
        Break(Ok(()))
    }
}

impl Driven for Caller<'_> {
    /// When the engine next wants a turn.
    type End = Result<Time, Error>;

    fn turn(&mut self, is_polling: bool) -> ControlFlow<Self::End, Turn> {
        let turn = self.driver.unless_stopped(|core| core.turn(&self.driver.inbox, is_polling))?;
        if self.slot.is_done() || turn.at >= self.until {
            return Break(Ok(turn.wake));
        }
        Continue(Turn { coalesce: turn.coalesce.map(|it| it.min(self.until)), ..turn })
    }

    fn handle_taken_offer(&mut self, now: Time) {
        // The next turn finds it if the engine has stopped.
        let _ = self.driver.with_core(|core| self.poller.crowding.handle_return(now, core.peers()));
    }

    fn sleep(&mut self, wake: Time) -> ControlFlow<Self::End> {
        if self.driver.unless_stopped(Core::announce_sleep)? {
            self.poller.set_alarm_by(wake.min(self.until));
            self.poller.sleep();
        }
        Continue(())
    }
}

impl Driver {
    /// The engine's thread. Whenever it is woken, it drives until there is nothing to do, or a
    /// caller wants to.
    pub(super) fn serve(&self) {
        let mut polling = self.driver_lock.lock().1.in_background();
        loop {
            if self.outer_poller.wake_up() {
                let (poller, _) = &mut *self.driver_lock.lock();
                if self.outer_poller.is_threads_duty() {
                    poller.forget();
                }
                let thread = &mut OwnThread { driver: self, poller, has_large_collectives: false };
                if event_loop::run(thread, &mut polling).is_err() {
                    return;
                }
            }
            if self.completions.is_closed() {
                return;
            }
            self.outer_poller.wait();
        }
    }

    /// Drives until the request ends or `until`, unless another caller is driving.
    pub(super) fn try_drive(&self, slot: &CompletionSlot, until: Time) -> bool {
        if slot.is_done() || !self.outer_poller.claim() {
            return false;
        }
        let mut guard = self.driver_lock.lock();
        let (poller, polling) = &mut *guard;
        let away = self.note_return(poller);
        self.seats.forget_caller();
        // The thread may have ended the request in the turn that this caller has just waited for.
        let drove = match slot.is_done() {
            true => Ok(Time::ZERO),
            false => Caller { driver: self, poller, slot, until }.drive(polling),
        };
        self.leave(guard, away, drove)
    }

    /// Takes one turn, unless another thread is driving.
    pub(super) fn try_turn(&self) -> bool {
        let guard = self.driver_lock.try_lock();
        let Some(mut guard) = guard.filter(|_| self.outer_poller.claim()) else { return false };
        let away = self.note_return(&mut guard.0);
        self.leave(guard, away, self.with_core(|core| core.turn(&self.inbox, false).wake))
    }

    /// Says how long the callers have been away.
    fn note_return(&self, poller: &mut Poller) -> Duration {
        let away = now() - poller.left_at;
        if poller.left_calls {
            poller.comes_back =
                away < RETURN_GAP && self.with_core(|it| it.has_requests()) == Ok(true);
        }
        away
    }

    /// Parks if the caller is likely to be back soon, and otherwise hands back to the thread. It had been `away` for so
    /// long before it `drove`. Says whether the engine is still running.
    fn leave(
        &self,
        mut guard: MutexGuard<'_, (Poller, Polling)>,
        away: Duration,
        drove: Result<Time, Error>,
    ) -> bool {
        let (poller, polling) = &mut *guard;
        let open = self.with_core(|core| (core.has_requests(), core.has_large_requests()));
        (poller.left_at, poller.left_calls) = (now(), open == Ok((true, false)));
        let is_back_soon = match open {
            Ok((false, _)) => away < BACK_TO_BACK_GAP,
            Ok((true, false)) => {
                poller.comes_back && drove.as_ref().is_ok_and(|&it| it > poller.left_at)
            }
            _ => false,
        };
        if is_back_soon && polling.is_ever_allowed() {
            self.outer_poller.park(poller);
            return true;
        }
        let may_sleep = drove.and_then(|wake| self.hand_back(poller, wake));
        drop(guard);
        self.outer_poller.release();
        if may_sleep != Ok(true) {
            self.inbox.ring();
        }
        may_sleep.is_ok()
    }

    /// Leaves things as the sleeping thread would have, and says whether it can sleep on.
    fn hand_back(&self, poller: &mut Poller, wake: Time) -> Result<bool, Error> {
        poller.forget();
        let is_idle = |core: &mut Core| self.inbox.is_empty() && core.announce_sleep();
        let may_sleep = wake > now() && self.with_core(is_idle)?;
        if may_sleep {
            poller.set_alarm_by(wake);
        }
        Ok(may_sleep)
    }

    /// Locks the core, or ends the loop if the engine has stopped.
    fn unless_stopped<T, End>(
        &self,
        work: impl FnOnce(&mut Core) -> T,
    ) -> ControlFlow<Result<End, Error>, T> {
        self.with_core(work).map_or_else(|error| Break(Err(error)), Continue)
    }
}

impl Caller<'_> {
    fn drive(mut self, polling: &mut Polling) -> Result<Time, Error> {
        if polling.is_ever_allowed() {
            self.driver.with_core(|core| {
                core.announce_polling();
                core.peers().publish_seat(sched_getcpu().ok());
            })?;
        }
        polling.begin_call(now());
        let end = event_loop::run(&mut self, polling);
        polling.end_call(now());
        end
    }
}
