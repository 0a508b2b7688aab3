//! Makes an altered message pass its checks again, as `docs/wire-*.md` say that they are made.

use std::collections::BTreeMap;

use aegis::aegis128x4::Aegis128X4Mac;
use graywire_wire::frame::{HEADER_BYTES, TRAILER_BYTES, seal_on_path};
use graywire_wire::{Frame, FrameKind, Rank};
use highway::{HighwayHash, HighwayHasher};

/// Where a message is going.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Hop {
    /// A frame, from this rank to its leaf.
    Up(Rank),
    /// A frame, to this rank.
    Down(Rank),
    /// A head and then a body, from one rank of a server to another.
    Local(Rank, Rank),
    /// An entry for the log.
    Log,
}

/// The key of every job here.
pub(crate) const KEY: graywire_wire::Key = graywire_wire::Key([7; 16]);

/// Gives a frame the checksum of whatever it now holds.
pub fn checksum(frame: &mut [u8]) -> Option<()> {
    let body_bytes = frame.len().checked_sub(HEADER_BYTES + TRAILER_BYTES)?;
    let (kind, path, (source, destination)) = (FrameKind::of(frame)?, frame[1] >> 1, ends(frame));
    seal_on_path(frame, kind, path, source, destination, body_bytes);
    Some(())
}

/// Gives an entry of the log its tag.
pub fn sign_entry(value: &mut [u8]) -> Option<()> {
    let (entry, tag) = value.split_last_chunk_mut()?;
    *tag = KEY.tag("log entry", &[entry]).to_le_bytes();
    Some(())
}

fn ends(frame: &[u8]) -> (Rank, Rank) {
    let rank = |at: usize| u16::from_le_bytes([frame[at], frame[at + 1]]).into();
    (rank(2), rank(4))
}

/// That of a process that has replaced none.
const NO_SALT: [u8; 8] = [0; 8];
const URGENT: u8 = 1;
const NAMED: u8 = 2;
const FIRST: u8 = 4;
const AEGIS: u8 = 128;

/// Signs frames. It remembers each flow's stream, since tags cover that and few frames name it.
#[derive(Default)]
pub struct Forger {
    streams: BTreeMap<(Rank, Rank, u8), [u8; 8]>,
    /// Whether a flow has changed its stream. An acknowledgement may then be of either.
    is_unsure: bool,
}

impl Forger {
    /// Takes a real message, and makes sure that it would sign that alike. A forger that has gone
    /// stale would have all its forgeries refused, and find nothing.
    pub fn observe(&mut self, real: &[u8], hop: Hop) {
        let mut copy = real.to_vec();
        self.sign(&mut copy, hop);
        assert!(
            self.is_unsure || copy == real,
            "the forger signs {:?} otherwise than Graywire",
            FrameKind::of(real)
        );
    }

    /// Makes a message pass the checks of its `hop`.
    pub fn sign(&mut self, bytes: &mut [u8], hop: Hop) -> Option<()> {
        match hop {
            Hop::Up(port) => self.sign_frame(bytes, port, false),
            Hop::Down(port) => self.sign_frame(bytes, port, true),
            Hop::Log => sign_entry(bytes),
            Hop::Local(..) => None,
        }
    }

    fn note_stream(&mut self, frame: &[u8]) -> Option<()> {
        let frame = Frame::parse(frame)
            .filter(|it| matches!(it.kind, FrameKind::Data | FrameKind::PathCheck))?;
        let flags = frame.body.first().filter(|&flags| flags & NAMED != 0)?;
        let flow = (frame.source, frame.destination, flags & URGENT);
        let stream = *frame.body.get(11..)?.first_chunk()?;
        self.is_unsure |= self.streams.insert(flow, stream).is_some_and(|it| it != stream);
        Some(())
    }

    /// Signs a frame on the link of `port`, in a job that does not authenticate payload.
    fn sign_frame(&mut self, frame: &mut [u8], port: Rank, from_leaf: bool) -> Option<()> {
        checksum(frame)?;
        self.note_stream(frame);
        let (kind, (source, destination)) = (FrameKind::of(frame)?, ends(frame));
        let end = frame.len() - TRAILER_BYTES;
        let body = &mut frame[HEADER_BYTES..end];
        match kind {
            FrameKind::Data | FrameKind::PathCheck => {
                sign_segment(self.stream(source, destination, *body.first()?)?, body)?
            }
            FrameKind::Ack => {
                let stream = self.stream(destination, source, *body.first()?)?;
                let (fields, tag) = body.split_last_chunk_mut()?;
                *tag = KEY.tag("ack", &[&stream, fields]).to_le_bytes();
            }
            FrameKind::HostProbe => {
                let (tag, fields) = body.split_first_chunk_mut()?;
                let fields = fields.get(..*[12, 17, 25].get(usize::from(*fields.first()?))?)?;
                let parts = [&source.to_le_bytes(), &destination.to_le_bytes(), fields];
                *tag = KEY.tag("scout", &parts).to_le_bytes();
            }
            FrameKind::Report | FrameKind::Notice => {
                let (fields, tag) = body.split_last_chunk_mut()?;
                let link = u64::from(port).to_le_bytes();
                let parts = [&link[..], &[kind as u8, from_leaf.into()], fields];
                *tag = KEY.tag("link", &parts).to_le_bytes();
            }
            FrameKind::Broadcast => {
                let (fields, tag) = body.split_last_chunk_mut()?;
                let addresses = [source, destination].map(u32::to_le_bytes);
                *tag = KEY.tag("bulletin", &[addresses.as_flattened(), fields]).to_le_bytes();
            }
            FrameKind::Probe | FrameKind::MiniProbe | FrameKind::Background => {}
            FrameKind::Train => sign_train(source, destination, body)?,
        }
        checksum(frame)
    }

    fn stream(&self, source: Rank, destination: Rank, flags: u8) -> Option<Vec<u8>> {
        let id = self.streams.get(&(source, destination, flags & URGENT))?;
        Some(stream_name(source, destination, id))
    }
}

fn sign_segment(stream: Vec<u8>, body: &mut [u8]) -> Option<()> {
    let flags = body.first().filter(|&flags| flags & (NAMED | URGENT) != 0)?;
    let has = |flag| usize::from(flags & flag != 0);
    let (is_urgent, header_bytes) = (has(URGENT) == 1, 11 + 8 * has(NAMED) + 52 * has(FIRST));
    let by_aegis = has(AEGIS) == 1;
    let (header, rest) = body.split_at_mut_checked(header_bytes)?;
    let (tag, payload) = rest.split_first_chunk_mut()?;
    let payload_key = highway::Key([0, 1, 2, 3].map(|word| KEY.tag("payload key", &[&[word]])));
    let digest = match is_urgent && !payload.is_empty() {
        true if by_aegis => {
            let mut mac = Aegis128X4Mac::<16>::new(&KEY.derive("segment key"));
            mac.update(payload);
            mac.finalize().to_vec()
        }
        true => HighwayHasher::new(payload_key).hash64(payload).to_le_bytes().to_vec(),
        false => vec![0; 8],
    };
    *tag = (KEY.tag("segment", &[&stream, header, &digest])).to_le_bytes();
    Some(())
}

fn sign_train(source: Rank, destination: Rank, body: &mut [u8]) -> Option<()> {
    let (fields, tag) = body.split_last_chunk_mut()?;
    let stream = stream_name(source, destination, fields.get(11..19)?);
    *tag = KEY.tag("train head", &[&stream, &NO_SALT, fields]).to_le_bytes();
    Some(())
}

fn stream_name(source: Rank, destination: Rank, id: &[u8]) -> Vec<u8> {
    [&source.to_le_bytes()[..], &destination.to_le_bytes(), id, &NO_SALT].concat()
}
