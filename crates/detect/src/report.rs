//! One end's counters, as they cross the link. `docs/internals/wire-link.md` describes each field.

use graywire_wire::frame::{HEADER_BYTES, TRAILER_BYTES};
use graywire_wire::{Frame, FrameKind};
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::duplicates::Surplus;
use crate::seal::{LinkAuth, TAG_BYTES};

/// A report follows at least every this many frames, so losses this far apart are seen as separate.
pub const REPORT_EVERY_FRAMES: u32 = 64;

pub(crate) const REPORT_BYTES: usize =
    HEADER_BYTES + size_of::<CounterReport>() + TAG_BYTES + TRAILER_BYTES;

/// `peer_boot` is the boot of the end that this report is for.
pub(crate) const KNOWS_PEER: u8 = 1;
/// `judged` and the counts after it hold a tally.
pub(crate) const TALLIED: u8 = 2;
/// Probes may travel as trains.
pub(crate) const TRAINS: u8 = 4;
/// Other tenants' frames are filling the reader's direction of the link.
pub(crate) const CROWDED: u8 = 8;
/// The next two bits say whether the reader's frames have lately come twice or late. If so, all of its probes must
/// be numbered, and go whatever the load.
const SURPLUS_SHIFT: u32 = 4;
const SURPLUSES: [Option<Surplus>; 4] =
    [None, Some(Surplus::Unexplained), Some(Surplus::Copies), Some(Surplus::Late)];
/// The writer's scoreboard has found the reader's direction lossy.
pub(crate) const MISSES_PROBES: u8 = 64;

pub(crate) fn surplus_flags(surplus: Option<Surplus>) -> u8 {
    surplus.map_or(0, |it| it as u8) << SURPLUS_SHIFT
}

/// What a report carries for the layer above, as state that every report repeats: from a host, how far
/// it has read the notices; from a spine, the leaves that it cannot reach; from a leaf, whether it holds
/// the link out of service.
pub type Piggyback = [u8; 16];

#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub(crate) struct CounterReport {
    pub flags: u8,
    pub boot: U32,
    pub peer_boot: U32,
    /// Never wraps, so it also puts reports in order and exposes a replay.
    pub sent: U64,
    pub received: U16,
    pub judged: U32,
    pub deficit: U32,
    pub gaps: U16,
    pub sent_large: U16,
    pub judged_large: U16,
    pub deficit_large: U16,
    pub time: U16,
    pub peer_time: U16,
    pub order_small: U16,
    pub order_full: U16,
}

impl CounterReport {
    pub fn has(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    pub fn surplus(&self) -> Option<Surplus> {
        SURPLUSES[usize::from(self.flags >> SURPLUS_SHIFT) % SURPLUSES.len()]
    }

    pub fn write(&self, piggyback: &Piggyback, seal: &LinkAuth<'_>, out: &mut [u8]) -> usize {
        // A piggybacked field is nearly always zero, and its trailing zeros are left off.
        let piggyback =
            &piggyback[..16 - u128::from_le_bytes(*piggyback).leading_zeros() as usize / 8];
        let (fixed, rest) = out[HEADER_BYTES..].split_at_mut(size_of::<Self>());
        fixed.copy_from_slice(self.as_bytes());
        rest[..piggyback.len()].copy_from_slice(piggyback);
        seal.close(FrameKind::Report, out, size_of::<Self>() + piggyback.len())
    }

    pub fn read(frame: &Frame<'_>, seal: &LinkAuth<'_>) -> Option<(Self, Piggyback)> {
        let (report, rest) = Self::read_from_prefix(seal.open(frame)?).ok()?;
        let mut piggyback = Piggyback::default();
        piggyback.get_mut(..rest.len())?.copy_from_slice(rest);
        Some((report, piggyback))
    }
}
