//! Tunnels frames over UDP, many to a datagram, since the kernel charges by the datagram.
//!
//! In this module the *carrier* is the underlay: the kernel and whatever real network lies between two
//! processes. Only [`Envelope::no_carrier`] means the emulated PHY's signal.
//!
//! ```text
//! link:u16  receipt:u16  boot:u32  frames_before:u32  no_carrier:1 tag:31  { length:u16  frame... }*
//! ```
//!
//! All is little endian. The sender numbers the frames that it hands to the kernel. A gap in the
//! numbers is therefore the carrier's doing, such as a full socket buffer, and never the link's. A
//! receiver counts those frames as missed, as a real NIC does when its ring is full, and so they never
//! look like wire loss.
//!
//! One false number would make a receiver discard all that follows, so on the emulated fabric an
//! envelope is sealed for its receiver. In direct mode nothing in it is believed.
//!
//! Between machines the carrier can also stall in one direction, which would look like a dead link. So
//! an envelope holds a *receipt*, from which the other end's [`LinkStalls`] tell the two apart.
//!
//! A stall on the way in would look like a dead switch. So a switch's machine is never quiet toward a
//! neighbour: it sends empty envelopes over a dead link, and [`BEACON`]s for a switch that is dead or
//! paused. If not even those come, the neighbour's [`CarrierStalls`] knows that it is the carrier.

use core::time::Duration;

use crate::{Key, Rank, Rate, Time};

/// Bytes before the first frame.
pub const ENVELOPE_BYTES: usize = 16;
/// Bytes before each frame.
pub const PREFIX_BYTES: usize = 2;
/// The largest UDP payload over IPv4.
pub const MAX_BYTES: usize = 65_507;
/// In direct mode a NIC sends from up to this many ports, by a frame's [`path`](crate::Frame::path) modulo this.
pub const SOURCE_PORTS: u8 = 16;

/// A whole datagram, which says only that the carrier works. It needs no seal: a forged one can do no
/// more than make a real silence count.
pub const BEACON: &[u8] = b"graywire";
/// How long a switch's machine lets pass without sending a neighbour anything.
pub const LONGEST_IDLE_GAP: Duration = Duration::from_millis(16);

/// The longest idle gap, a batch, and as much again as the gap for the kernel's scheduler.
const SHORTEST_STALL: Duration = Duration::from_millis(40);
/// After this the far machine is taken to be lost. Tunnels between virtual machines stalled for 1.7 s.
const LONGEST_STALL: Duration = Duration::from_secs(3);

const NO_CARRIER: u32 = 1;

/// Where a link's [`batch_time`] is longer than this, its switch sends once in that time, busy or idle.
pub const SLOW_BATCH: Duration = Duration::from_millis(1);

/// How long a link's frames may be gathered before they are sent. The cost is in datagrams and hardly in
/// bytes, so without this a slower link would be no cheaper to emulate.
pub fn batch_time(rate: Rate) -> Duration {
    rate.time_for(8192).min(Duration::from_millis(8))
}

/// Who an envelope is for.
#[derive(Clone, Copy, Debug)]
pub enum Addressee {
    /// A rank's NIC.
    Host(Rank),
    /// A leaf.
    Leaf(u32),
    /// A spine.
    Spine(u32),
}

/// A datagram's header.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Envelope {
    /// To a switch, the port that the frames enter by. To a host, the sender's rank in direct mode.
    pub link: u32,
    /// Changes whenever the sending process restarts. Under NCCL's plugin, the session's number.
    pub boot: u32,
    /// Frames in all earlier datagrams of this link and boot, wrapping.
    pub frames_before: u32,
    /// The link's carrier is down, which a real port would learn from its PHY.
    pub no_carrier: bool,
    /// How far the sender has got in the numbering of the other direction.
    pub receipt: Option<u16>,
    /// What [`sealed`](Self::sealed) made of the other fields.
    pub tag: u32,
}

impl Envelope {
    /// The envelope with its tag. One that arrives is genuine if this leaves it unchanged.
    #[must_use]
    pub fn sealed(self, key: &Key, to: Addressee) -> Self {
        let (purpose, index) = match to {
            Addressee::Host(rank) => ("to a host", rank),
            Addressee::Leaf(leaf) => ("to a leaf", leaf),
            Addressee::Spine(spine) => ("to a spine", spine),
        };
        let fields = Self { tag: 0, ..self }.to_bytes();
        let tag = key.tag(purpose, &[&index.to_le_bytes(), &fields]) as u32 >> 1;
        Self { tag, ..self }
    }

    /// The envelope's bytes.
    pub fn to_bytes(self) -> [u8; ENVELOPE_BYTES] {
        let flags = if self.no_carrier { NO_CARRIER } else { 0 };
        let words = [
            self.link & 0xffff | u32::from(self.receipt.unwrap_or(0)) << 16,
            self.boot,
            self.frames_before,
            self.tag << 1 | flags,
        ];
        core::array::from_fn(|at| words[at / 4].to_le_bytes()[at % 4])
    }

    /// Splits a datagram into its envelope and its frames.
    pub fn open(datagram: &[u8]) -> Option<(Self, Frames<'_>)> {
        let (header, rest) = datagram.split_first_chunk::<ENVELOPE_BYTES>()?;
        let word = |n: usize| u32::from_le_bytes(core::array::from_fn(|at| header[4 * n + at]));
        let envelope = Self {
            link: word(0) & 0xffff,
            boot: word(1),
            frames_before: word(2),
            no_carrier: word(3) & NO_CARRIER != 0,
            tag: word(3) >> 1,
            receipt: Some((word(0) >> 16) as u16).filter(|&it| it != 0),
        };
        Some((envelope, Frames(rest)))
    }
}

/// The unchecked frames of one datagram. It ends early at a truncated one.
#[derive(Clone, Debug)]
pub struct Frames<'a>(&'a [u8]);

impl<'a> Iterator for Frames<'a> {
    type Item = &'a [u8];

    fn next(&mut self) -> Option<&'a [u8]> {
        let (length, rest) = self.0.split_first_chunk::<PREFIX_BYTES>()?;
        let (frame, rest) = rest.split_at_checked(u16::from_le_bytes(*length).into())?;
        self.0 = rest;
        Some(frame)
    }
}

/// Finds the frames that the carrier lost on one link.
#[derive(Clone, Copy, Debug, Default)]
pub struct Gaps {
    boot: Option<u32>,
    expected: u32,
}

impl Gaps {
    /// Takes note of a datagram that holds `frames`, and returns how many were missed just before
    /// it. `None` means that the carrier reordered or repeated it: its frames were already counted,
    /// so it must be discarded.
    pub fn admit(&mut self, envelope: &Envelope, frames: u32) -> Option<u32> {
        if self.boot.replace(envelope.boot) != Some(envelope.boot) {
            self.expected = envelope.frames_before;
        }
        let missed = envelope.frames_before.wrapping_sub(self.expected);
        if missed > u32::MAX / 2 {
            return None;
        }
        self.expected = envelope.frames_before.wrapping_add(frames);
        Some(missed)
    }

    /// For the [`Envelope::receipt`] of a datagram that goes the other way.
    pub fn receipt(&self) -> Option<u16> {
        self.boot.map(|_| receipt_for(self.expected))
    }
}

/// Zero stands for none.
fn receipt_for(frames: u32) -> u16 {
    frames as u16 | 0x8000
}

/// Finds the times when the carrier holds up one link's outgoing datagrams. A frame that a fault takes
/// is never sent, so no receipt is owed for it, and a dead link does not pass for a stalled carrier.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkStalls {
    latest: Option<u16>,
    owed_since: Option<Time>,
}

impl LinkStalls {
    /// Takes note that a frame was handed to the carrier.
    pub fn handle_sent(&mut self, now: Time) {
        self.owed_since.get_or_insert(now);
    }

    /// Takes the `receipt` of a datagram that came when `sent` frames had gone, and returns how long
    /// the carrier has had frames without delivering any.
    pub fn stalled_for(&mut self, now: Time, receipt: Option<u16>, sent: u32) -> Duration {
        if receipt.is_none_or(|receipt| receipt == receipt_for(sent)) {
            self.owed_since = None;
        } else if receipt != self.latest {
            self.owed_since = Some(now);
        }
        self.latest = receipt;
        self.owed_since.map_or(Duration::ZERO, |since| now - since)
    }
}

/// Finds the times when the carrier holds up all that comes from a switch's machine.
#[derive(Clone, Copy, Debug)]
pub struct CarrierStalls {
    heard_at: Time,
}

impl CarrierStalls {
    /// For a link that starts `now`.
    pub fn new(now: Time) -> Self {
        Self { heard_at: now }
    }

    /// Takes note of a genuine envelope, however empty, or of a [`BEACON`].
    pub fn handle_datagram(&mut self, now: Time) {
        self.heard_at = now;
    }

    /// Whether the link's silence is, for now, the carrier's doing.
    pub fn is_stalled(&self, now: Time) -> bool {
        (SHORTEST_STALL..LONGEST_STALL).contains(&(now - self.heard_at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_is_longer_than_an_idle_gap_and_does_not_last_for_ever() {
        let at = |ms| Time::ZERO + Duration::from_millis(ms);
        let mut pulse = CarrierStalls::new(at(0));
        assert_eq!(
            [30, 50, 2900, 3100].map(|ms| pulse.is_stalled(at(ms))),
            [false, true, true, false]
        );
        pulse.handle_datagram(at(4000));
        assert_eq!([4030, 4050].map(|ms| pulse.is_stalled(at(ms))), [false, true]);
    }

    #[test]
    fn only_frames_that_were_sent_and_have_not_come_are_a_stall() {
        let at = |ms| Time::ZERO + Duration::from_millis(ms);
        let mut receipts = LinkStalls::default();
        let stalled_ms = |receipts: &mut LinkStalls, ms, taken: Option<u32>, sent| {
            let receipt = taken.map(receipt_for);
            receipts.stalled_for(at(ms), receipt, sent).as_millis()
        };
        receipts.handle_sent(at(0));
        assert_eq!(stalled_ms(&mut receipts, 5, Some(1), 1), 0);
        assert_eq!(stalled_ms(&mut receipts, 90, Some(1), 1), 0, "a dead link");
        receipts.handle_sent(at(100));
        assert_eq!(stalled_ms(&mut receipts, 130, Some(1), 9), 30);
        assert_eq!(stalled_ms(&mut receipts, 140, Some(2), 9), 0);
        assert_eq!(stalled_ms(&mut receipts, 190, None, 9), 0);
    }
}
