//! How the driver sleeps, and how the engine's thread stays asleep while a caller drives.
//!
//! One epoll set, the [`Bed`], holds all that can wake a driver: the socket, the bell and an alarm.
//! The thread waits on a second set, the [`Standby`], which holds only the first. A caller mutes that
//! one entry, and so takes over every source of wake-ups without causing one.

use std::os::fd::{AsFd, OwnedFd};

use graywire_wire::Time;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};

use crate::now;

pub struct Bed {
    sources: Epoll,
    alarm: TimerFd,
    set_for: Time,
}

pub struct Standby {
    outer: Epoll,
    bed: OwnedFd,
}

pub fn furnish(socket: impl AsFd, bell: impl AsFd) -> std::io::Result<(Bed, Standby)> {
    let sources = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?;
    let alarm = TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_CLOEXEC)?;
    // These two report edges, so they need never be read.
    let edges = EpollEvent::new(EpollFlags::EPOLLIN | EpollFlags::EPOLLET, 0);
    sources.add(bell, edges)?;
    sources.add(&alarm, edges)?;
    sources.add(socket, EpollEvent::new(EpollFlags::EPOLLIN, 0))?;
    let standby = Standby {
        outer: Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC)?,
        bed: sources.0.try_clone()?,
    };
    standby
        .outer
        .add(&standby.bed, EpollEvent::new(EpollFlags::EPOLLIN, 0))?;
    Ok((
        Bed {
            sources,
            alarm,
            set_for: Time::NEVER,
        },
        standby,
    ))
}

/// Errors are ignored below. With valid descriptors the only one possible is an interruption, and
/// any wake-up may be spurious anyway.
impl Bed {
    pub fn set_alarm(&mut self, at: Time) {
        if at != self.set_for || at <= now() {
            self.set_for = at;
            let expiration = Expiration::OneShot((at.max(Time(1)) - Time::ZERO).into());
            let _ = self
                .alarm
                .set(expiration, TimerSetTimeFlags::TFD_TIMER_ABSTIME);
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
        let _ = self
            .sources
            .wait(&mut [EpollEvent::empty(); 3], EpollTimeout::NONE);
    }

    /// Discards past rings and alarms. Whatever they were for must be looked at afterwards.
    pub fn forget(&self) {
        let _ = self
            .sources
            .wait(&mut [EpollEvent::empty(); 3], EpollTimeout::ZERO);
    }
}

impl Standby {
    pub fn wait(&self) {
        let _ = self
            .outer
            .wait(&mut [EpollEvent::empty()], EpollTimeout::NONE);
    }

    pub fn mute(&self) {
        let _ = self.outer.modify(&self.bed, &mut EpollEvent::empty());
    }

    pub fn unmute(&self) {
        let _ = self
            .outer
            .modify(&self.bed, &mut EpollEvent::new(EpollFlags::EPOLLIN, 0));
    }
}
