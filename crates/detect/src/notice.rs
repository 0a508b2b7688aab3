//! How a leaf tells a host of its verdicts.
//!
//! The leaf numbers its changes of mind, and keeps only each port's latest. A notice says "here is every
//! port whose latest change is numbered after `after`, up to the last one listed". Every report from the
//! host says how far it has read, and the leaf repeats what lies beyond. So the leaf keeps two numbers
//! for each host, and no queue.
//!
//! A *broadcast* says the same to the hosts of other leaves, once and unacknowledged. A dead leaf sends
//! none, so a host's verdict on its own link is broadcast too, by the other NICs of its server.

use graywire_wire::frame::{self, HEADER_BYTES};
use graywire_wire::{
    Direction, Frame, FrameKind, Key, LinkFault, Symptom, Topology, Verdict, VerdictSource,
};
use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::seal::TAG_BYTES;
use crate::{LinkAuth, Piggyback};

/// Few enough that a notice is a small frame, which fits any link and escapes faults by size.
const MOST_ENTRIES: usize = 5;

const SYMPTOMS: [Symptom; 9] = [
    Symptom::Lossy,
    Symptom::Silent,
    Symptom::NoCarrier,
    Symptom::Slow,
    Symptom::FaultySwitch,
    Symptom::Late,
    Symptom::Stalling,
    Symptom::Degraded,
    Symptom::VerySlow,
];
const DIRECTIONS: [Direction; 3] = [Direction::Up, Direction::Down, Direction::Both];
const FIT: u8 = u8::MAX;
/// A broadcast has no destination. That field is this if the verdict is a host's, and 0 if it is a leaf's.
const FROM_HOST: u32 = 1;

/// A place in one leaf's changes of mind. Later places compare greater, across restarts too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct NoticePosition {
    /// The leaf's boot.
    pub boot: u32,
    /// How many changes it had made in that boot.
    pub change: u32,
}

impl NoticePosition {
    /// As a host's reports carry it.
    pub fn to_piggyback(self) -> Piggyback {
        (u128::from(self.boot) << 32 | u128::from(self.change)).to_le_bytes()
    }

    /// Reads it from a host's report.
    pub fn from_piggyback(piggyback: Piggyback) -> Self {
        let bits = u128::from_le_bytes(piggyback);
        Self { boot: (bits >> 32) as u32, change: bits as u32 }
    }
}

/// One port's latest verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NoticeEntry {
    /// The leaf's port.
    pub port: u8,
    /// The number of the change that made it so.
    pub change: u32,
    /// What is wrong, if anything.
    pub fault: Option<LinkFault>,
}

impl NoticeEntry {
    /// As hosts pass it on, given the leaf that made it and in which boot.
    pub(crate) fn verdict(self, topology: &Topology, leaf: u32, boot: u32) -> Verdict {
        Verdict {
            link: topology.rank_at(leaf, self.port.into()),
            judge: VerdictSource::Switch,
            version: version(boot, self.change),
            fault: self.fault,
        }
    }
}

/// The version of a judge's verdict, which grows across its restarts.
pub(crate) fn version(boot: u32, change: u32) -> u64 {
    u64::from(boot) << 32 | u64::from(change)
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Packed {
    port: u8,
    symptom: u8,
    direction: u8,
    change: U32,
    loss_ppm: U32,
    delay_us: U32,
    hold_ms: U32,
}

impl Packed {
    fn new(entry: NoticeEntry) -> Self {
        fn code<T: PartialEq>(all: &[T], one: Option<T>) -> u8 {
            let at = one.and_then(|one| all.iter().position(|each| *each == one));
            at.map_or(FIT, |at| at as u8)
        }
        let fault = entry.fault;
        Self {
            port: entry.port,
            symptom: code(&SYMPTOMS, fault.map(|it| it.symptom)),
            direction: code(&DIRECTIONS, fault.map(|it| it.direction)),
            change: entry.change.into(),
            loss_ppm: fault.map_or(0, |it| it.loss_ppm).into(),
            delay_us: fault.map_or(0, |it| it.delay_us).into(),
            hold_ms: fault.map_or(0, |it| it.hold_ms).into(),
        }
    }

    fn entry(&self) -> NoticeEntry {
        let symptom = SYMPTOMS.get(usize::from(self.symptom));
        let direction = DIRECTIONS.get(usize::from(self.direction));
        NoticeEntry {
            port: self.port,
            change: self.change.get(),
            fault: symptom.zip(direction).map(|(&symptom, &direction)| LinkFault {
                symptom,
                direction,
                loss_ppm: self.loss_ppm.get(),
                delay_us: self.delay_us.get(),
                hold_ms: self.hold_ms.get(),
            }),
        }
    }
}

/// Writes a notice of the first few `entries`, which must be in the order of their changes. Returns its
/// length, and the last change in it.
pub fn write(
    after: NoticePosition,
    entries: impl Iterator<Item = NoticeEntry>,
    seal: &LinkAuth<'_>,
    out: &mut [u8],
) -> (usize, u32) {
    let (body_bytes, last) = write_body(after, entries, out);
    (seal.close(FrameKind::Notice, out, body_bytes), last)
}

/// As [`write`], for a broadcast from `leaf`.
pub fn write_broadcast(
    after: NoticePosition,
    entries: impl Iterator<Item = NoticeEntry>,
    key: &Key,
    leaf: u32,
    out: &mut [u8],
) -> (usize, u32) {
    let (body_bytes, last) = write_body(after, entries, out);
    (seal_broadcast(key, [leaf, 0], out, body_bytes), last)
}

/// Writes a broadcast of a host's `verdict`, and returns its length.
pub fn write_host_broadcast(
    verdict: Verdict,
    key: &Key,
    topology: &Topology,
    out: &mut [u8],
) -> usize {
    let (leaf, port) = topology.attachment(verdict.link);
    let (boot, change) = ((verdict.version >> 32) as u32, verdict.version as u32);
    let entry = NoticeEntry { port: port as u8, change, fault: verdict.fault };
    let (body_bytes, _) = write_body(NoticePosition { boot, change: 0 }, [entry].into_iter(), out);
    seal_broadcast(key, [leaf, FROM_HOST], out, body_bytes)
}

/// Whether `frame` is an authentic broadcast of a host's verdict.
pub fn is_host_broadcast(frame: &Frame<'_>, key: &Key) -> bool {
    frame.destination == FROM_HOST && open_broadcast(frame, key).is_some()
}

/// The verdicts in a broadcast, if it is authentic.
pub(crate) fn read_broadcast<'f>(
    frame: &Frame<'f>,
    key: &Key,
    topology: Topology,
) -> Option<impl Iterator<Item = Verdict> + use<'f>> {
    let leaf = Some(frame.source).filter(|&leaf| leaf < topology.leaves())?;
    let judge = match frame.destination {
        FROM_HOST => VerdictSource::Host,
        _ => VerdictSource::Switch,
    };
    let (after, entries) = read_body(open_broadcast(frame, key)?)?;
    let entries = entries.filter(move |it| u32::from(it.port) < topology.host_ports(leaf));
    Some(entries.map(move |it| Verdict { judge, ..it.verdict(&topology, leaf, after.boot) }))
}

fn seal_broadcast(key: &Key, addresses: [u32; 2], out: &mut [u8], body_bytes: usize) -> usize {
    let (body, rest) = out[HEADER_BYTES..].split_at_mut(body_bytes);
    rest[..TAG_BYTES].copy_from_slice(&broadcast_tag(key, addresses, body));
    frame::seal(out, FrameKind::Broadcast, addresses[0], addresses[1], body_bytes + TAG_BYTES)
}

fn open_broadcast<'f>(frame: &Frame<'f>, key: &Key) -> Option<&'f [u8]> {
    let (body, tag) = frame.body.split_last_chunk()?;
    (*tag == broadcast_tag(key, [frame.source, frame.destination], body)).then_some(body)
}

fn broadcast_tag(key: &Key, addresses: [u32; 2], body: &[u8]) -> [u8; TAG_BYTES] {
    key.tag("bulletin", &[addresses.map(U32::new).as_bytes(), body]).to_le_bytes()
}

fn write_body(
    after: NoticePosition,
    entries: impl Iterator<Item = NoticeEntry>,
    out: &mut [u8],
) -> (usize, u32) {
    let mut body_bytes = 0;
    let mut put = |bytes: &[u8]| {
        out[HEADER_BYTES + body_bytes..][..bytes.len()].copy_from_slice(bytes);
        body_bytes += bytes.len();
    };
    put([after.boot, after.change].map(U32::new).as_bytes());
    let mut last = after.change;
    for entry in entries.take(MOST_ENTRIES) {
        put(Packed::new(entry).as_bytes());
        last = entry.change;
    }
    (body_bytes, last)
}

/// The place that an authentic notice follows, and its entries.
pub(crate) fn read<'f>(
    frame: &Frame<'f>,
    seal: &LinkAuth<'_>,
) -> Option<(NoticePosition, impl Iterator<Item = NoticeEntry> + use<'f>)> {
    read_body(seal.open(frame)?)
}

fn read_body(body: &[u8]) -> Option<(NoticePosition, impl Iterator<Item = NoticeEntry>)> {
    let ([boot, change], rest) = <[U32; 2]>::read_from_prefix(body).ok()?;
    let entries = <[Packed]>::ref_from_bytes(rest).ok()?;
    let after = NoticePosition { boot: boot.get(), change: change.get() };
    Some((after, entries.iter().map(Packed::entry)))
}
