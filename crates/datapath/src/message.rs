//! The header of every message between ranks, and the kinds of message that carry a call's data.
//!
//! The engine has further kinds. They use the same header with other codes, and pass through here
//! unread.

use bytes::Bytes;
use graywire_multipath::{Class, HEADER_BYTES, Incarnation, PeerMessage};
use graywire_wire::Rank;
use serde::Serialize;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::names::GroupId;

const CREDIT: u8 = 0;
const OFFER: u8 = 14;
const MISSES_LINK: u8 = 0x4f;
const UNREADABLE: u8 = 0x49;
/// The three flags below are added to it.
const PIECE: u8 = 0x10;
const PARTIAL: u8 = 1;
const STAGED: u8 = 2;
const COMPRESSED: u8 = 4;

/// The code of a message's kind, and three numbers whose meanings depend on that.
pub type Words = (u8, u32, u64, u64);

/// What every message begins with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// Its communicator.
    pub group: GroupId,
    /// That communicator's epoch, at the sender.
    pub epoch: u32,
    /// What it says.
    pub words: Words,
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct PackedHeader {
    code: u8,
    group: U64,
    epoch: U32,
    small: U32,
    first: U64,
    second: U64,
}

impl Header {
    fn encode(self) -> [u8; HEADER_BYTES] {
        let Self { group, epoch, words: (code, small, first, second) } = self;
        zerocopy::transmute!(PackedHeader {
            code,
            group: group.0.into(),
            epoch: epoch.into(),
            small: small.into(),
            first: first.into(),
            second: second.into(),
        })
    }

    pub(crate) fn decode(bytes: [u8; HEADER_BYTES]) -> Self {
        let PackedHeader { code, group, epoch, small, first, second } = zerocopy::transmute!(bytes);
        let words = (code, small.get(), first.get(), second.get());
        Self { group: GroupId(group.get()), epoch: epoch.get(), words }
    }
}

/// A message that is ready for the links.
pub struct Outgoing {
    /// How the links are to treat it. This is not sent.
    pub class: Class,
    pub(crate) message: PeerMessage,
}

impl Outgoing {
    /// One for the same thread of rank `to`.
    pub fn new(to: Rank, class: Class, header: Header, body: Bytes) -> Self {
        Self { class, message: PeerMessage { peer: to, header: header.encode(), body } }
    }
}

/// Another rank's message, by whatever route it has come.
#[derive(Clone, Debug)]
pub struct Message<Kind = Words> {
    /// Its sender.
    pub from: Rank,
    /// Which of that rank's processes.
    pub incarnation: Incarnation,
    /// Its communicator.
    pub group: GroupId,
    /// That communicator's epoch, at the sender.
    pub epoch: u32,
    /// What it says.
    pub kind: Kind,
    /// It may be empty.
    pub body: Bytes,
}

impl Message {
    pub(crate) fn decode((message, incarnation): (PeerMessage, Incarnation)) -> Self {
        let Header { group, epoch, words } = Header::decode(message.header);
        Self { from: message.peer, incarnation, group, epoch, kind: words, body: message.body }
    }

    /// The same message, whose words have been found to mean `kind`.
    pub fn with_kind<Kind>(self, kind: Kind) -> Message<Kind> {
        let Self { from, incarnation, group, epoch, body, .. } = self;
        Message { from, incarnation, group, epoch, kind, body }
    }
}

/// What a message of the data path says. They may arrive out of order, except within a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are as in a `Label`")]
pub enum DataKind {
    /// The body is a task's piece.
    Piece(Label),
    /// The receiver may stage this many more bytes.
    Credit(u64),
    /// For member 0: the sender's server has lost a link, and the others were full as this call began.
    MissesLink { number: u64 },
    /// The body says where this call's staged pieces lie in the sender's memory.
    Offer { number: u64, signature: u64 },
    /// The body names an offered slice that the sender could not read, and wants as a piece.
    Unreadable { number: u64 },
}

/// Names a piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Label {
    /// Its call, among those of the epoch.
    pub number: u64,
    /// A digest of that call, as the sender made it.
    pub signature: u64,
    /// Its task, among the sender's.
    pub tag: u32,
    /// The piece is a partial sum, not plain elements.
    pub partial: bool,
    /// The sender wants credit back for it.
    pub staged: bool,
    /// The body must be [expanded](graywire_sum::expand) to give the piece.
    pub compressed: bool,
}

impl DataKind {
    /// No kind of the engine's may have one of these codes.
    pub fn pack(self) -> Words {
        match self {
            Self::Piece(label) => {
                let flags = (u8::from(label.partial) * PARTIAL)
                    | (u8::from(label.staged) * STAGED)
                    | (u8::from(label.compressed) * COMPRESSED);
                (PIECE | flags, label.tag, label.number, label.signature)
            }
            Self::Credit(bytes) => (CREDIT, 0, bytes, 0),
            Self::MissesLink { number } => (MISSES_LINK, 0, number, 0),
            Self::Offer { number, signature } => (OFFER, 0, number, signature),
            Self::Unreadable { number } => (UNREADABLE, 0, number, 0),
        }
    }

    /// `None` if the message is not the data path's.
    pub fn unpack((code, small, first, second): Words) -> Option<Self> {
        Some(match code {
            _ if code & !(PARTIAL | STAGED | COMPRESSED) == PIECE => Self::Piece(Label {
                number: first,
                signature: second,
                tag: small,
                partial: code & PARTIAL != 0,
                staged: code & STAGED != 0,
                compressed: code & COMPRESSED != 0,
            }),
            CREDIT => Self::Credit(first),
            MISSES_LINK => Self::MissesLink { number: first },
            OFFER => Self::Offer { number: first, signature: second },
            UNREADABLE => Self::Unreadable { number: first },
            _ => return None,
        })
    }
}

/// Serialises one of this crate's own plain types, which cannot fail.
pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_allocvec(value).unwrap_or_default()
}
