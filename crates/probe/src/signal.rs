//! The body of a `HostProbe` frame, which is a cut-down test packet of STAMP (RFC 8762).
//!
//! ```text
//! tag:u64  0:u8  probe                                  padding...
//! tag:u64  1:u8  probe  heard:u16  signs:u8  held:u16  padding...   echo
//! tag:u64  2:u8  liveness check:[u8; 24]
//!
//! probe = incarnation:u32  number:u32  flags:u8  purpose:u8  focus:u8
//! ```
//!
//! The tag covers both addresses and all but the padding. An echo repeats its probe's incarnation and
//! number, and counts only while that probe awaits it, so a replay proves nothing.

use std::time::Duration;

use bytes::{Buf, BufMut};
use graywire_wire::frame::{HEADER_BYTES, seal_on_path};
use graywire_wire::{Direction, Frame, FrameKind, Key, Rank, Time};

use crate::width::CUT_BYTES;

/// The size of what the probers of one server pass each other.
pub const LIVENESS_CHECK_BYTES: usize = 24;
/// A fault may spare one size of frame or one direction, so each of the four kinds has a test of its own.
pub(crate) const KINDS: usize = 4;
pub(crate) const SMALL_UP: usize = 0;
pub(crate) const SMALL_DOWN: usize = 1;
const DIRECTIONS: [Direction; 3] = [Direction::Up, Direction::Down, Direction::Both];
const TAG_BYTES: usize = 8;
/// The two directions that are tested apart.
pub(crate) const WAYS: [Direction; 2] = [Direction::Up, Direction::Down];
/// About the length of a frame with no padding.
pub(crate) const SMALL_BYTES: usize = 32;
/// So many probes of ballast weigh as much as one of full size.
pub(crate) const BALLAST_PARTS: usize = 8;

/// The body of a small probe that is padded, to show whether its bottleneck pays by the byte.
const PADDED_BYTES: usize = 256;

/// Real faults may drop frames of one size only, so each size is tried apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(crate) enum Size {
    Small,
    Full,
}

impl Size {
    pub const BOTH: [Self; 2] = [Self::Small, Self::Full];
}

/// Why a probe is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// To find losses and count them.
    Evidence,
    /// The same, on a path that may carry a whole message as one packet, and lose it as one.
    EvidenceApart,
    /// To tell the reflector that a background probe was lost, perhaps on its link.
    Warning,
}

impl Purpose {
    const ALL: [Self; 3] = [Self::Evidence, Self::EvidenceApart, Self::Warning];
}

/// How a frame must ride on UDP. A wire loses datagrams, so probes that shared one would be one probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Batching {
    /// With any others.
    Shared,
    /// In a datagram of its own, which segmentation offload may cut from a train.
    OwnDatagram,
    /// In a message of its own. A virtual link may lose a train whole, and a test must not take that
    /// link's many clean probes for many chances.
    OwnMessage,
}

impl Batching {
    /// For a frame that this process has written.
    #[inline]
    pub fn of(frame: &[u8]) -> Self {
        if FrameKind::of(frame) != Some(FrameKind::HostProbe) {
            return Self::Shared;
        }
        let mut fields = frame.get(HEADER_BYTES + TAG_BYTES..).unwrap_or_default();
        match Signal::read_fields(&mut fields) {
            Some(Signal::Probe(probe)) => probe.batching(Direction::Up),
            Some(Signal::Echo(echo)) => echo.probe.batching(Direction::Down),
            _ => Self::Shared,
        }
    }
}

/// Asks a reflector for an echo. A full-size one is padded in the directions that it tries.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Probe {
    pub incarnation: u32,
    pub number: u32,
    pub size: Size,
    /// Whether it has only one of [`BALLAST_PARTS`] of full size or, if it is small, [`PADDED_BYTES`].
    pub is_ballast: bool,
    /// Whether that size is [`CUT_BYTES`] at most.
    pub is_cut: bool,
    pub purpose: Purpose,
    /// The direction of the asker's link that it tries. A warning's is that of the loss.
    pub focus: Direction,
    /// Whether its train has a probe before it, and one after it.
    pub follows: bool,
    pub precedes: bool,
}

impl Probe {
    /// Datagrams are what probes cost, so the way that is not being tried gets as few as can be.
    fn batching(&self, way: Direction) -> Batching {
        match self.purpose {
            _ if !covers(self.focus, way) => Batching::Shared,
            Purpose::Evidence if self.precedes || self.follows => Batching::OwnDatagram,
            Purpose::EvidenceApart => Batching::OwnMessage,
            _ => Batching::Shared,
        }
    }
}

/// The place of one direction in [`WAYS`].
pub(crate) fn way_of(direction: Direction) -> usize {
    usize::from(direction == WAYS[1])
}

/// Whether to try `focus` is to try all of `direction`.
pub(crate) fn covers(focus: Direction, direction: Direction) -> bool {
    focus == Direction::Both || focus == direction
}

/// A reflector's answer.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Echo {
    pub probe: Probe,
    /// How many probes the reflector has had from this NIC, wrapping. It tells which way a loss was.
    pub heard: u16,
    /// Whether the probe met a long queue, or the reflector's socket has just overflowed.
    pub marked: bool,
    /// Whether the reflector has just shown that its own link loses nothing on the way up.
    pub cleared: bool,
    /// From the probe's reaching the reflector's kernel until this left. It is sent in microseconds.
    pub held: Duration,
}

impl Echo {
    pub fn of(probe: Probe, heard: u16, marked: bool) -> Self {
        Self { probe, heard, marked, cleared: false, held: Duration::ZERO }
    }
}

/// What probers say to each other.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Signal {
    Probe(Probe),
    Echo(Echo),
    LivenessCheck([u8; LIVENESS_CHECK_BYTES]),
}

/// A frame to be sent: its destination and path, and when what it answers reached this host.
pub(crate) type Queued = (Rank, u8, Signal, Time);

impl Signal {
    /// The length to which it is padded, if a frame of payload has `full_bytes`.
    pub fn padded_bytes(&self, full_bytes: usize) -> usize {
        let (probe, way) = match self {
            Self::Probe(probe) => (probe, Direction::Up),
            Self::Echo(echo) => (&echo.probe, Direction::Down),
            Self::LivenessCheck(_) => return 0,
        };
        let full_bytes = if probe.is_cut { full_bytes.min(CUT_BYTES) } else { full_bytes };
        match probe.size == Size::Full && covers(probe.focus, way) {
            true if probe.is_ballast => full_bytes / BALLAST_PARTS,
            true => full_bytes,
            false if probe.is_ballast && probe.size == Size::Small => PADDED_BYTES.min(full_bytes),
            false => 0,
        }
    }

    /// Writes the whole frame, with a body of at least `least_bytes`, and returns its length.
    pub fn write(
        &self,
        key: &Key,
        [from, to]: [Rank; 2],
        path: u8,
        least_bytes: usize,
        out: &mut [u8],
    ) -> usize {
        let (tag, fields) = out[HEADER_BYTES..].split_at_mut(TAG_BYTES);
        let length = self.write_fields(fields);
        tag.copy_from_slice(&tag_of(key, from, to, &fields[..length]));
        let padded = length.max(least_bytes.saturating_sub(TAG_BYTES));
        fields[length..padded].fill(0);
        seal_on_path(out, FrameKind::HostProbe, path, from, to, TAG_BYTES + padded)
    }

    fn write_fields(&self, mut out: &mut [u8]) -> usize {
        let room = out.len();
        let mut put_probe = |kind: u8, probe: &Probe| {
            out.put_u8(kind);
            out.put_u32_le(probe.incarnation);
            out.put_u32_le(probe.number);
            out.put_u8(
                probe.size as u8
                    | u8::from(probe.follows) << 1
                    | u8::from(probe.precedes) << 2
                    | u8::from(probe.is_ballast) << 3
                    | u8::from(probe.is_cut) << 4,
            );
            out.put_u8(probe.purpose as u8);
            out.put_u8(probe.focus as u8);
        };
        match self {
            Self::Probe(probe) => put_probe(0, probe),
            Self::Echo(echo) => {
                put_probe(1, &echo.probe);
                out.put_u16_le(echo.heard);
                out.put_u8(u8::from(echo.marked) | u8::from(echo.cleared) << 1);
                out.put_u16_le(echo.held.as_micros().try_into().unwrap_or(u16::MAX));
            }
            Self::LivenessCheck(liveness_check) => {
                out.put_u8(2);
                out.put_slice(liveness_check);
            }
        }
        room - out.len()
    }

    /// Reads a frame; `None` if it is malformed or forged.
    pub fn parse(key: &Key, frame: &Frame<'_>) -> Option<Self> {
        let (tag, fields) = frame.body.split_first_chunk::<TAG_BYTES>()?;
        let mut rest = fields;
        let signal = Self::read_fields(&mut rest)?;
        let covered = &fields[..fields.len() - rest.len()];
        (*tag == tag_of(key, frame.source, frame.destination, covered)).then_some(signal)
    }

    fn read_fields(rest: &mut &[u8]) -> Option<Self> {
        Some(match rest.try_get_u8().ok()? {
            0 => Self::Probe(read_probe(rest)?),
            1 => {
                let (probe, heard) = (read_probe(rest)?, rest.try_get_u16_le().ok()?);
                let signs = rest.try_get_u8().ok()?;
                let (marked, cleared) = (signs & 1 != 0, signs & 2 != 0);
                let held = Duration::from_micros(rest.try_get_u16_le().ok()?.into());
                Self::Echo(Echo { probe, heard, marked, cleared, held })
            }
            2 => Self::LivenessCheck(rest.split_off(..LIVENESS_CHECK_BYTES)?.try_into().ok()?),
            _ => return None,
        })
    }
}

fn read_probe(rest: &mut &[u8]) -> Option<Probe> {
    let (incarnation, number) = (rest.try_get_u32_le().ok()?, rest.try_get_u32_le().ok()?);
    let flags = rest.try_get_u8().ok()?;
    Some(Probe {
        incarnation,
        number,
        size: Size::BOTH[usize::from(flags & 1)],
        is_ballast: flags & 8 != 0,
        is_cut: flags & 16 != 0,
        follows: flags & 2 != 0,
        precedes: flags & 4 != 0,
        purpose: *Purpose::ALL.get(usize::from(rest.try_get_u8().ok()?))?,
        focus: *DIRECTIONS.get(usize::from(rest.try_get_u8().ok()?))?,
    })
}

fn tag_of(key: &Key, from: Rank, to: Rank, fields: &[u8]) -> [u8; TAG_BYTES] {
    key.tag("scout", &[&from.to_le_bytes(), &to.to_le_bytes(), fields]).to_le_bytes()
}
