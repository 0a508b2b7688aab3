//! Whether a path carries frames of full size: black hole detection, as in RFC 8899.
//!
//! The transport cuts its frames to a path's MTU. So a link that passes no full frame is faulty only
//! if another of its server's does. If their paths are *narrow* too, that is how the network is
//! built, and large probes are cut to a size that every path carries.
//!
//! If another path of the same NIC carries full frames, the small MTU is the reflector's. That
//! reflector would lose every large probe whatever this link did, so it is no witness of their loss.

use std::time::Duration;

use graywire_wire::Time;

/// The body of a large probe that has been cut. It fits IPv6's least MTU.
pub(crate) const CUT_BYTES: usize = 1024;
/// After so many full frames in a row are lost, a path may be narrow, and after so many it is.
const MISSES: [usize; 2] = [2, 8];
/// For how long that is believed. The transport tries a larger MTU as often.
const LIFETIME: Duration = Duration::from_secs(30);

/// What probes of full size have lately shown. The greatest of a NIC's paths stands for the NIC.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Width {
    #[default]
    Unknown,
    Full,
    Doubtful,
    Narrow,
}

impl Width {
    pub const ALL: [Self; 4] = [Self::Unknown, Self::Full, Self::Doubtful, Self::Narrow];
}

/// The record of one path.
#[derive(Default)]
pub(crate) struct PathWidth {
    /// For each way, how many full frames in a row it has lost between small ones that it carried.
    misses: [usize; 2],
    tried_at: Option<Time>,
    /// For each way, when it last carried one, if that was lately.
    carried_at: [Option<Time>; 2],
}

impl PathWidth {
    pub fn note_carried(&mut self, now: Time, way: usize) {
        (self.misses[way], self.tried_at) = (0, Some(now));
        self.carried_at[way] = Some(now);
    }

    pub fn note_missed(&mut self, now: Time, way: usize, frames: usize) {
        (self.misses[way], self.tried_at) = (self.misses[way] + frames, Some(now));
    }

    pub fn expire(&mut self, now: Time) {
        if self.tried_at.is_some_and(|at| now - at > LIFETIME) {
            *self = Self::default();
        }
        self.carried_at.iter_mut().for_each(|it| _ = it.take_if(|at| now - *at > LIFETIME));
    }

    pub fn may_be_narrow(&self, way: usize) -> bool {
        self.misses[way] >= MISSES[0]
    }

    /// Whether it has lost several full frames on a way that has lately carried none.
    pub fn is_black_hole(&self) -> bool {
        (0..2).any(|way| self.may_be_narrow(way) && self.carried_at[way].is_none())
    }

    /// Whether it carries full frames that way, even if it loses some.
    pub fn carries(&self, way: usize) -> bool {
        self.carried_at[way].is_some() && self.get() != Width::Narrow && !self.is_black_hole()
    }

    /// Whether it carries them either way.
    pub fn is_wide(&self) -> bool {
        (0..2).any(|way| self.carries(way))
    }

    pub fn get(&self) -> Width {
        match self.misses[0].max(self.misses[1]) {
            misses if misses >= MISSES[1] => Width::Narrow,
            misses if misses >= MISSES[0] => Width::Doubtful,
            0 if self.tried_at.is_some() => Width::Full,
            _ => Width::Unknown,
        }
    }
}
