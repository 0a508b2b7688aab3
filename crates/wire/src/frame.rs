//! The unit that links carry, count and lose.
//!
//! ```text
//! kind:u8  flags:u8  source:u16  destination:u16  body...  crc32c:u32      (little endian)
//! ```
//!
//! The lowest bit of the flags is the congestion mark (as in ECN, RFC 3168), and the other seven are
//! the path. One frame is shorter than that: a [`MINI_PROBE`].

use crate::Rank;
use crate::crc::{crc32c, extend};

/// Bytes before the body.
pub const HEADER_BYTES: usize = 6;
/// Bytes after the body.
pub const TRAILER_BYTES: usize = 4;
/// The most by which a frame may exceed the payload that it carries, all layers' headers included.
pub const MAX_OVERHEAD_BYTES: usize = 128;

/// The least that can be counted: a kind and nothing else. It needs no check, since any damage makes it
/// something else.
pub const MINI_PROBE: [u8; 1] = [FrameKind::MiniProbe as u8];

const CONGESTED: u8 = 1;

/// What a frame's body holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum FrameKind {
    /// Part of a message between two NICs: the payload that must leave a faulty link.
    Data = 1,
    /// The transport's acknowledgement.
    Ack = 2,
    /// A probe between two hosts, or its answer.
    HostProbe = 3,
    /// One link end's counters, for the other end.
    Report = 4,
    /// Filler that gives the counters something to count.
    Probe = 5,
    /// A switch's verdicts on its ports.
    Notice = 6,
    /// Another tenant's traffic, which switches route and hosts discard.
    Background = 7,
    /// Filler for a link too slow to carry enough probes.
    MiniProbe = 8,
    /// A leaf's verdicts, which switches copy to the hosts of all other leaves.
    Broadcast = 9,
    /// As `Data`, for a message that only tests a path. It has no payload, so it may enter a faulty link.
    PathCheck = 10,
    /// The head of a message whose body follows as bare bytes. Only direct mode has these.
    Train = 11,
}

impl FrameKind {
    /// The kind that a frame claims to be, before any check.
    #[inline]
    pub fn of(frame: &[u8]) -> Option<Self> {
        Some(match frame.first()? {
            1 => Self::Data,
            2 => Self::Ack,
            3 => Self::HostProbe,
            4 => Self::Report,
            5 => Self::Probe,
            6 => Self::Notice,
            7 => Self::Background,
            8 => Self::MiniProbe,
            9 => Self::Broadcast,
            10 => Self::PathCheck,
            11 => Self::Train,
            _ => return None,
        })
    }

    /// Whether it passes the frames that are queued: verdicts do, as network control (RFC 4594), and so do
    /// acknowledgements, as in Swift and NDP. A report that it passes is [corrected](correct_report).
    #[inline]
    pub fn has_priority(self) -> bool {
        matches!(self, Self::Ack | Self::Notice | Self::Broadcast)
    }
}

/// A view of a frame whose check sequence was right.
#[derive(Clone, Copy, Debug)]
pub struct Frame<'a> {
    /// What the body holds.
    pub kind: FrameKind,
    /// Whether a switch on the way found its queue long.
    pub congested: bool,
    /// How many spines past its usual one the sender asks a leaf to go.
    pub path: u8,
    /// The NIC that sent it. Meaningless in frames that cross one link only.
    pub source: Rank,
    /// The NIC that it is for. Meaningless in frames that cross one link only.
    pub destination: Rank,
    /// Everything between header and trailer.
    pub body: &'a [u8],
}

impl<'a> Frame<'a> {
    /// Checks `bytes`; `None` if they are truncated, corrupt or of no known kind.
    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Option<Self> {
        let Some((covered, check)) = bytes.split_last_chunk::<TRAILER_BYTES>() else {
            let (kind, body) = (FrameKind::MiniProbe, &[]);
            let mini_probe =
                Self { kind, congested: false, path: 0, source: 0, destination: 0, body };
            return (bytes == MINI_PROBE).then_some(mini_probe);
        };
        let (header, body) = covered.split_first_chunk::<HEADER_BYTES>()?;
        (check_of(covered, &[]) == u32::from_le_bytes(*check)).then_some(Self {
            kind: FrameKind::of(header)?,
            congested: header[1] & CONGESTED != 0,
            path: path_of(header),
            source: u16::from_le_bytes([header[2], header[3]]).into(),
            destination: u16::from_le_bytes([header[4], header[5]]).into(),
            body,
        })
    }

    /// How long it was on the wire.
    #[inline]
    pub fn length(&self) -> usize {
        match self.kind {
            FrameKind::MiniProbe => MINI_PROBE.len(),
            _ => HEADER_BYTES + self.body.len() + TRAILER_BYTES,
        }
    }

    /// Whether this is a [`keepalive`].
    pub fn is_keepalive(&self) -> bool {
        self.kind == FrameKind::Probe && self.body.is_empty()
    }

    /// For a report, how many frames passed it on its link: see [`correct_report`].
    pub fn correction(&self) -> i16 {
        self.source as i16
    }

    /// How many frames this one counts as: none for a keepalive, and otherwise one, unless it is a
    /// *train*, a probe that a simulation sends in place of many.
    #[inline]
    pub fn stands_for(&self) -> u32 {
        match (self.kind, self.body.first_chunk()) {
            (FrameKind::Probe, Some(count)) => u16::from_le_bytes(*count).into(),
            (FrameKind::Probe, None) => 0,
            _ => 1,
        }
    }
}

/// The [`path`](Frame::path) of a frame that has not been checked.
#[inline]
pub fn path_of(frame: &[u8]) -> u8 {
    frame.get(1).map_or(0, |flags| flags >> 1)
}

/// Completes a frame whose `body_bytes` are already at `out[HEADER_BYTES..]`, and returns its length.
pub fn seal(
    out: &mut [u8],
    kind: FrameKind,
    source: Rank,
    destination: Rank,
    body_bytes: usize,
) -> usize {
    seal_on_path(out, kind, 0, source, destination, body_bytes)
}

/// As [`seal`], for a frame that asks for another spine. Only the low seven bits of `path` count.
pub fn seal_on_path(
    out: &mut [u8],
    kind: FrameKind,
    path: u8,
    source: Rank,
    destination: Rank,
    body_bytes: usize,
) -> usize {
    seal_around(out, kind, path, source, destination, body_bytes, &[])
}

/// As [`seal_on_path`], for a body that goes on with `rest`. Its place in `out` is left as it was.
#[inline]
pub fn seal_around(
    out: &mut [u8],
    kind: FrameKind,
    path: u8,
    source: Rank,
    destination: Rank,
    body_bytes: usize,
    rest: &[u8],
) -> usize {
    out[..2].copy_from_slice(&[kind as u8, path << 1]);
    out[2..4].copy_from_slice(&(source as u16).to_le_bytes());
    out[4..6].copy_from_slice(&(destination as u16).to_le_bytes());
    let written = HEADER_BYTES + body_bytes;
    let check = check_of(&out[..written], rest);
    out[written + rest.len()..][..TRAILER_BYTES].copy_from_slice(&check.to_le_bytes());
    written + rest.len() + TRAILER_BYTES
}

/// Bytes in a keepalive.
pub const KEEPALIVE_BYTES: usize = HEADER_BYTES + TRAILER_BYTES;

/// What a port's hardware sends while its software is quiet: a probe with no body. It shows that the
/// wire still carries frames, and neither end counts it.
pub fn keepalive() -> [u8; KEEPALIVE_BYTES] {
    let mut frame = [0; KEEPALIVE_BYTES];
    seal(&mut frame, FrameKind::Probe, 0, 0, 0);
    frame
}

/// Marks a valid frame as having met a long queue.
pub fn mark_congested(frame: &mut [u8]) {
    if let Some(flags) = frame.get_mut(1) {
        *flags |= CONGESTED;
        write_check(frame);
    }
}

/// Whether a frame claims to be of a kind that [has priority](FrameKind::has_priority), before any check.
#[inline]
pub fn has_priority(frame: &[u8]) -> bool {
    FrameKind::of(frame).is_some_and(FrameKind::has_priority)
}

/// Adds to a valid report that so many `frames` have passed it in a queue, and so precede it though its count leaves
/// them out. A port's hardware does this as the report leaves, as PTP's transparent clocks do with time (IEEE 1588).
pub fn correct_report(report: &mut [u8], frames: u16) {
    if let Some(correction) = Frame::parse(report).map(|it| it.source as u16) {
        report[2..4].copy_from_slice(&correction.wrapping_add(frames).to_le_bytes());
        write_check(report);
    }
}

/// How many frames a probe claims to stand for, before any check. One, for any other frame.
pub fn train(frame: &[u8]) -> u16 {
    match (FrameKind::of(frame), frame.get(HEADER_BYTES..)) {
        (Some(FrameKind::Probe), Some(&[low, high, _, _, _, _, ..])) => {
            u16::from_le_bytes([low, high])
        }
        _ => 1,
    }
}

/// Makes a valid probe stand for `count` frames.
pub fn set_train(probe: &mut [u8], count: u16) {
    if let Some(field) = probe.get_mut(HEADER_BYTES..HEADER_BYTES + 2) {
        field.copy_from_slice(&count.to_le_bytes());
        write_check(probe);
    }
}

/// The CRC of a frame that begins with `start` and goes on with `rest`.
#[inline]
fn check_of(start: &[u8], rest: &[u8]) -> u32 {
    match rest {
        [] => crc32c(start),
        _ => extend(crc32c(start), rest),
    }
}

fn write_check(frame: &mut [u8]) {
    if let Some((covered, check)) = frame.split_last_chunk_mut::<TRAILER_BYTES>() {
        *check = check_of(covered, &[]).to_le_bytes();
    }
}
