//! The version of an operator's order, which also names the device that the order is for.
//!
//! A job numbers links by its ranks, and a rank may be replaced on another machine. As a ballot of
//! Paxos ends in its proposer's name, so an order's version ends in a mark of the device.

const MARK_BITS: u32 = 21;
/// The highest of those bits.
const ECHO: u64 = 1 << (MARK_BITS - 1);
/// A clock that says more than this, the year 2109, would leave no version for a later order.
const LATEST_MICROS: u64 = (u64::MAX >> MARK_BITS) / 2 * 1000;

/// The `version` of a verdict whose judge is the operator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OrderVersion(pub u64);

/// Tells apart the devices that have been one link of one job.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DeviceMark(u64);

impl DeviceMark {
    /// The device with which the job began, and which therefore needs no announcement.
    pub const FIRST: Self = Self(0);

    /// Any other device, by a digest of its identity.
    pub fn of(digest: u64) -> Self {
        Self(1 + digest % (ECHO - 1))
    }
}

impl OrderVersion {
    /// The least version for this device whose time of day is at least `micros`.
    pub fn new(micros: u64, mark: DeviceMark) -> Self {
        Self(micros.div_ceil(1000).min(u64::MAX >> MARK_BITS) << MARK_BITS | mark.0)
    }

    /// Its time of day, by which a machine ranks the orders of all its jobs.
    pub fn micros(self) -> u64 {
        (self.0 >> MARK_BITS) * 1000
    }

    /// The device that the order is for.
    pub fn mark(self) -> DeviceMark {
        DeviceMark(self.0 % ECHO)
    }

    /// The same, for a machine that only repeats what it holds. Its time of day is then no operator's.
    pub fn as_echo(self) -> Self {
        Self(self.0 | ECHO)
    }

    /// Whether it is [such a version](Self::as_echo).
    pub fn is_echo(self) -> bool {
        self.0 & ECHO != 0
    }

    /// The least version for this device that overrides this one, from the time of day `micros` on.
    pub fn overridden(self, micros: u64, mark: DeviceMark) -> Self {
        Self::new(micros.min(LATEST_MICROS).max(self.micros() + 1), mark)
    }
}
