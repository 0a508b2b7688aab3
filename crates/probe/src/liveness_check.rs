//! An indirect probe, as in SWIM (Das, Gupta and Motivala, 2002): asks whether a process is running, by a route
//! that avoids both its link and the asker's.
//!
//! Silence alone cannot tell a dead link from peers that are paused, gone or not yet started. A liveness
//! check can: it passes to another NIC of this server, crosses to the NIC at the same place in the
//! reflector's server, passes to the reflector, and returns the same way. To show that the reflector's link
//! can be reached as well, it crosses at the reflector's own place.
//!
//! A reflector that hears nobody, while the asker hears two NICs of their rail, misses the frames of both the asker and a third.
//! So the fault is likely its own, and its answer proves nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::{Buf, BufMut};
use graywire_topology::{Layout, NicMap};
use graywire_wire::{Rank, Time};

use crate::signal::LIVENESS_CHECK_BYTES;
use crate::targets::{Scope, nic_of};

/// In a silence, several rounds of probes go in this time.
const LATELY: Duration = Duration::from_millis(20);

/// The last two NICs of this rail that were heard, the latest first.
#[derive(Default)]
pub(crate) struct Hearing([Option<(Rank, Time)>; 2]);

impl Hearing {
    pub fn note(&mut self, now: Time, nic: Rank) {
        if self.0[0].is_some_and(|it| it.0 != nic) {
            self.0[1] = self.0[0];
        }
        self.0[0] = Some((nic, now));
    }

    /// How many have been heard lately, up to two.
    pub fn nics(&self, now: Time) -> usize {
        self.0.iter().flatten().filter(|it| now - it.1 < LATELY).count()
    }
}

/// What has become of one silence's checks. They cross other links, so they are its control.
///
/// A route may be dead, or its reflector gone, so only checks between two answers count as lost.
#[derive(Default)]
pub(crate) struct Checks {
    /// For each reflector and place that has answered, when the checks since then were sent.
    unanswered: BTreeMap<(Rank, u16), Vec<Time>>,
    /// A bit for each of the latest checks, which is set if that one was lost.
    losses: u8,
    pub answered_at: Time,
}

impl Checks {
    pub fn note_sent(&mut self, check: &LivenessCheck) {
        if let Some(sent) = self.unanswered.get_mut(&(check.reflector, check.place))
            && sent.len() < u8::BITS as usize
        {
            sent.push(check.sent);
        }
    }

    pub fn note_answer(&mut self, now: Time, check: &LivenessCheck) {
        let sent = self.unanswered.entry((check.reflector, check.place)).or_default();
        for at in sent.extract_if(.., |at| *at <= check.sent) {
            self.losses = self.losses << 1 | u8::from(at < check.sent);
        }
        self.answered_at = now;
    }

    pub fn are_mostly_lost(&self) -> bool {
        self.losses.count_ones() > u8::BITS / 2
    }
}

/// A question on its way out, or its answer on the way back.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LivenessCheck {
    pub asker: Rank,
    pub reflector: Rank,
    /// The place, in both servers, of the NICs that carry it.
    pub place: u16,
    pub answered: bool,
    /// Whether the reflector hears nobody on its rail.
    pub is_deaf: bool,
    /// The asker's incarnation and clock, which date the answer.
    pub incarnation: u32,
    pub sent: Time,
}

impl LivenessCheck {
    /// The `attempt`th of the places that could carry a liveness check, if there is any.
    pub fn place_for(
        layout: &Layout,
        ends: [Rank; 2],
        scope: Scope,
        attempt: usize,
    ) -> Option<u16> {
        let [ours, theirs] = ends.map(|rank| layout.place_of(rank));
        let nics = ends.map(|rank| layout.members_of(layout.server_of(rank)).len());
        let suits =
            |&place: &usize| place != ours && (place == theirs) == (scope == Scope::BeyondTheLeaf);
        let places = (0..nics[0].min(nics[1])).filter(suits);
        let index = attempt.checked_rem(places.clone().count())?;
        places.clone().nth(index)?.try_into().ok()
    }

    /// Whose silence it speaks to.
    pub fn scope(&self, layout: &Layout) -> Scope {
        let crosses_link =
            self.reflector < layout.size() && layout.place_of(self.reflector) == self.place.into();
        if crosses_link { Scope::BeyondTheLeaf } else { Scope::Everybody }
    }

    /// Who gets it after `here`; `None` at its end, or if it makes no sense. A rank that has
    /// the other NIC too relays for itself, so that no third process need be running.
    pub fn next_hop(&self, map: &NicMap, here: Rank) -> Option<Rank> {
        let relay = |end: Rank| {
            let server = map.nics().server_of(nic_of(map, end)?);
            let nic = *map.nics().members_of(server).get(usize::from(self.place))?;
            Some(map.endpoint_on(map.rank_of(end), nic).unwrap_or(nic))
        };
        let mut route = [self.asker, relay(self.asker)?, relay(self.reflector)?, self.reflector];
        if self.answered {
            route.reverse();
        }
        route.get(route.iter().rposition(|&rank| rank == here)? + 1).copied()
    }

    pub fn to_bytes(self) -> [u8; LIVENESS_CHECK_BYTES] {
        let mut bytes = [0; LIVENESS_CHECK_BYTES];
        let mut out = &mut bytes[..];
        out.put_u32_le(self.asker);
        out.put_u32_le(self.reflector);
        out.put_u16_le(self.place);
        out.put_u8(self.answered.into());
        out.put_u8(self.is_deaf.into());
        out.put_u32_le(self.incarnation);
        out.put_u64_le(self.sent.0);
        bytes
    }

    pub fn from_bytes(bytes: [u8; LIVENESS_CHECK_BYTES]) -> Self {
        let mut rest = &bytes[..];
        Self {
            asker: rest.get_u32_le(),
            reflector: rest.get_u32_le(),
            place: rest.get_u16_le(),
            answered: rest.get_u8() != 0,
            is_deaf: rest.get_u8() != 0,
            incarnation: rest.get_u32_le(),
            sent: Time(rest.get_u64_le()),
        }
    }
}
