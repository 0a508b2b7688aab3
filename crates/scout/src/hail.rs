//! Asks whether a process is running, by a route that avoids both its link and the asker's.
//!
//! Silence alone cannot tell a dead link from peers that are paused, gone or not yet started. A hail
//! can: it passes to another rank of this server, crosses to the rank at the same place in the
//! witness's server, passes to the witness, and returns the same way.

use bytes::{Buf, BufMut};
use graywire_plan::Layout;
use graywire_wire::{Rank, Time};

/// The size of what the scouts of one server pass each other.
pub const HAIL_BYTES: usize = 24;

/// A question on its way out, or its answer on the way back.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Hail {
    pub asker: Rank,
    pub witness: Rank,
    /// The place, in both servers, of the NICs that carry it.
    pub place: u16,
    pub answered: bool,
    /// The asker's incarnation and clock, which date the answer.
    pub incarnation: u32,
    pub sent: Time,
}

impl Hail {
    /// The `attempt`th of the places that could carry a hail, if there is any.
    pub fn place_for(layout: &Layout, asker: Rank, witness: Rank, attempt: usize) -> Option<u16> {
        let nics = |rank| layout.members_of(layout.server_of(rank)).len();
        let avoided = [layout.place_of(asker), layout.place_of(witness)];
        let places = (0..nics(asker).min(nics(witness))).filter(|place| !avoided.contains(place));
        let index = attempt.checked_rem(places.clone().count())?;
        places.clone().nth(index)?.try_into().ok()
    }

    /// Who gets it after `here`; `None` at its end, or if it makes no sense.
    pub fn next_hop(&self, layout: &Layout, here: Rank) -> Option<Rank> {
        let courier = |rank: Rank| {
            let server = (rank < layout.size()).then(|| layout.server_of(rank))?;
            layout.members_of(server).get(usize::from(self.place)).copied()
        };
        let mut route = [self.asker, courier(self.asker)?, courier(self.witness)?, self.witness];
        if self.answered {
            route.reverse();
        }
        route.get(route.iter().rposition(|&rank| rank == here)? + 1).copied()
    }

    pub fn to_bytes(self) -> [u8; HAIL_BYTES] {
        let mut bytes = [0; HAIL_BYTES];
        let mut out = &mut bytes[..];
        out.put_u32_le(self.asker);
        out.put_u32_le(self.witness);
        out.put_u16_le(self.place);
        out.put_u16_le(self.answered.into());
        out.put_u32_le(self.incarnation);
        out.put_u64_le(self.sent.0);
        bytes
    }

    pub fn from_bytes(bytes: [u8; HAIL_BYTES]) -> Self {
        let mut rest = &bytes[..];
        Self {
            asker: rest.get_u32_le(),
            witness: rest.get_u32_le(),
            place: rest.get_u16_le(),
            answered: rest.get_u16_le() != 0,
            incarnation: rest.get_u32_le(),
            sent: Time(rest.get_u64_le()),
        }
    }
}
