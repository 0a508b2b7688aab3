//! What one SEND carries: a header, and as much of a packet's body as fits in a slot.
//!
//! RoCE authenticates nothing, so each segment has a tag. The tag covers the queue pair's name and
//! the segment's number, so a segment that is replayed, skipped or from another queue pair fails.

use graywire_multipath::HEAD_BYTES;
use graywire_wire::Key;
use highway::{HighwayHash, HighwayHasher};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout};

use crate::SLOT_BYTES;
use crate::control::Name;

/// One cache line, so that the payload after it is aligned.
pub(crate) const HEADER_BYTES: usize = size_of::<Header>();
pub(crate) const MOST_PAYLOAD_BYTES: usize = SLOT_BYTES - HEADER_BYTES;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct Header {
    pub head: [u8; HEAD_BYTES],
    pub body_bytes: U32,
    /// Where in the body the payload belongs.
    pub offset: U32,
    pub tag: U64,
}

impl Header {
    /// Whether its segment only proves the queue pair, and belongs to no packet.
    pub fn is_check(&self) -> bool {
        self.body_bytes == 0
    }
}

pub(crate) struct Tagger {
    key: Key,
    /// `None` on a trusted fabric, where only headers are tagged.
    payload_key: Option<[u64; 4]>,
}

impl Tagger {
    pub fn new(key: Key, covers_payload: bool) -> Self {
        let word = |index| key.tag("rdma payload key", &[&[index]]);
        Self { key, payload_key: covers_payload.then(|| [0, 1, 2, 3].map(word)) }
    }

    /// The tag of a payload whose place is told by an authentic message.
    pub fn tag_alone(&self, payload: &[u8]) -> u64 {
        self.tag(0, 0, &Header::new_zeroed(), payload).get()
    }

    /// The tag that belongs in `header`, whichever it has.
    pub fn tag(&self, name: Name, number: u64, header: &Header, payload: &[u8]) -> U64 {
        let digest = |key| HighwayHasher::new(highway::Key(key)).hash64(payload);
        let words = [name, number, payload.len() as u64, self.payload_key.map_or(0, digest)];
        let untagged = Header { tag: U64::ZERO, ..*header };
        self.key.tag("rdma segment", &[words.map(U64::new).as_bytes(), untagged.as_bytes()]).into()
    }
}
