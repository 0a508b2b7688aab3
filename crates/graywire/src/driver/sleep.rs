//! How the driver sleeps, and how the engine's thread stays asleep while a caller drives.
//!
//! One epoll set, the [`Poller`], holds all that can wake a driver: the socket, the eventfd and an alarm.
//! The thread waits on a second set, the [`OuterPoller`], which holds only the first. A caller mutes that
//! one entry, and so takes over every source of wake-ups without causing one.
//!
//! A caller that polls also takes the socket out of the poller, by way of the [`SocketInterest`].
//!
//! A caller that makes calls in quick succession *parks* between them instead of handing back: its
//! peers' next messages would otherwise wake the thread in every gap, to no purpose. A reminder
//! wakes the thread if the next call does not come. It also parks with small calls open, if it was soon back for the last.

use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

use graywire_wire::Time;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use parking_lot::Mutex;

use super::crowding::Crowding;
use crate::now;

/// The longest that the engine goes unattended when the next call does not come.
const PARKING: Duration = Duration::from_millis(2);

pub struct Poller {
    sources: Epoll,
    alarm: TimerFd,
    set_for: Time,
    /// When a caller last left the driver lock.
    pub left_at: Time,
    /// Whether it left small calls open then, and whether it was soon back for them when it had last done that.
    pub left_calls: bool,
    pub comes_back: bool,
    pub crowding: Crowding,
    reminder_at: Time,
}

/// The socket's place in the poller. While it has one, whoever sends to the socket must take the locks of
/// both sets, so a driver that polls gives it up.
pub struct SocketInterest {
    sources: Epoll,
    is_open: bool,
}

pub struct OuterPoller {
    outer: Epoll,
    poller: OwnedFd,
    reminder: TimerFd,
    duty: Mutex<DriverRole>,
}

/// Who is to drive. The poller is muted unless it is the thread.
#[derive(Clone, Copy, PartialEq, Eq)]
enum DriverRole {
    Thread,
    Caller,
    Parked,
}

/// For a source that reports edges, and so need never be read.
fn edges() -> EpollEvent {
    EpollEvent::new(EpollFlags::EPOLLIN | EpollFlags::EPOLLET, 0)
}

/// Errors are ignored below. With valid descriptors the only one possible is an interruption, and
/// any wake-up may be spurious anyway.
impl Poller {
    pub fn new() -> std::io::Result<Self> {
        let sources = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
        let alarm = TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_CLOEXEC)?;
        sources.add(&alarm, edges())?;
        Ok(Self {
            sources,
            alarm,
            set_for: Time::NEVER,
            left_at: Time::ZERO,
            left_calls: false,
            comes_back: false,
            crowding: Crowding::default(),
            reminder_at: Time::ZERO,
        })
    }

    /// Lets the input of the engine or of one worker end a sleep.
    pub fn attend(
        &self,
        socket: impl AsFd,
        others: impl AsFd,
        eventfd: impl AsFd,
    ) -> std::io::Result<SocketInterest> {
        self.sources.add(eventfd, edges())?;
        self.add(socket)?;
        self.add(others)?;
        Ok(SocketInterest { sources: Epoll(self.sources.0.try_clone()?), is_open: true })
    }

    /// Lets `source` end a sleep for as long as it is readable.
    pub fn add(&self, source: impl AsFd) -> std::io::Result<()> {
        Ok(self.sources.add(source, EpollEvent::new(EpollFlags::EPOLLIN, 0))?)
    }

    pub fn set_alarm(&mut self, at: Time) {
        if at != self.set_for || at <= now() {
            self.set_for = at;
            set_timer(&self.alarm, at);
        }
    }

    /// Keeps an alarm that is set for earlier. Between calls in quick succession, an early wake-up
    /// now and then costs less than setting a hardware timer every time.
    pub fn set_alarm_by(&mut self, at: Time) {
        if at < self.set_for || self.set_for <= now() {
            self.set_alarm(at);
        }
    }

    pub fn sleep(&self) {
        let _ = self.sources.wait(&mut [EpollEvent::empty(); 4], EpollTimeout::NONE);
    }

    /// Discards past rings and alarms. Whatever they were for must be looked at afterwards.
    pub fn forget(&self) {
        let _ = self.sources.wait(&mut [EpollEvent::empty(); 4], EpollTimeout::ZERO);
    }
}

impl SocketInterest {
    pub fn close(&mut self, socket: impl AsFd) {
        self.is_open = self.is_open && self.sources.delete(socket).is_err();
    }

    /// Says whether a datagram will now end a sleep, which fails only if the kernel is out of memory.
    pub fn open(&mut self, socket: impl AsFd) -> bool {
        let readable = EpollEvent::new(EpollFlags::EPOLLIN, 0);
        self.is_open = self.is_open || self.sources.add(socket, readable).is_ok();
        self.is_open
    }
}

impl OuterPoller {
    pub fn around(poller: &Poller) -> std::io::Result<Self> {
        let this = Self {
            outer: Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?,
            poller: poller.sources.0.try_clone()?,
            reminder: TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_CLOEXEC)?,
            duty: Mutex::new(DriverRole::Thread),
        };
        this.outer.add(&this.reminder, edges())?;
        this.outer.add(&this.poller, EpollEvent::new(EpollFlags::EPOLLIN, 0))?;
        Ok(this)
    }

    pub fn wait(&self) {
        let _ = self.outer.wait(&mut [EpollEvent::empty()], EpollTimeout::NONE);
    }

    /// Makes it a caller's duty to drive, unless it is another's already.
    pub fn claim(&self) -> bool {
        self.assign(&mut self.duty.lock(), DriverRole::Caller) != DriverRole::Caller
    }

    /// Ends a caller's claim.
    pub fn release(&self) {
        self.assign(&mut self.duty.lock(), DriverRole::Thread);
    }

    /// Ends a caller's claim, but leaves the thread asleep for up to [`PARKING`]. To set a timer
    /// costs microseconds in a virtual machine, so the last one is kept while half of it is left.
    pub fn park(&self, poller: &mut Poller) {
        self.assign(&mut self.duty.lock(), DriverRole::Parked);
        let now = now();
        if poller.reminder_at - now < PARKING / 2 {
            poller.reminder_at = now + PARKING;
            set_timer(&self.reminder, poller.reminder_at);
        }
    }

    /// Cuts a parking short, and says whether the thread is on duty.
    pub fn wake_up(&self) -> bool {
        let mut duty = self.duty.lock();
        if *duty == DriverRole::Parked {
            self.assign(&mut duty, DriverRole::Thread);
        }
        *duty == DriverRole::Thread
    }

    pub fn is_parked(&self) -> bool {
        *self.duty.lock() == DriverRole::Parked
    }

    pub fn is_threads_duty(&self) -> bool {
        *self.duty.lock() == DriverRole::Thread
    }

    /// Returns whose duty it was.
    fn assign(&self, duty: &mut DriverRole, to: DriverRole) -> DriverRole {
        if (*duty == DriverRole::Thread) != (to == DriverRole::Thread) {
            let heard =
                if to == DriverRole::Thread { EpollFlags::EPOLLIN } else { EpollFlags::empty() };
            let _ = self.outer.modify(&self.poller, &mut EpollEvent::new(heard, 0));
        }
        std::mem::replace(duty, to)
    }
}

fn set_timer(timer: &TimerFd, at: Time) {
    // Zero would disarm it.
    let expiration = Expiration::OneShot((at.max(Time(1)) - Time::ZERO).into());
    let _ = timer.set(expiration, TimerSetTimeFlags::TFD_TIMER_ABSTIME);
}
