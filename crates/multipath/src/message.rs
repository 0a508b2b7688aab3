//! The multipath layer's header, and what the ranks of a server ask of each other in order to relay.

use bytes::Bytes;
use graywire_topology::NicMap;
use graywire_wire::Rank;
use zerocopy::little_endian::U16;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use crate::health::Path;
use crate::{HEAD_BYTES, Packet, SIGNAL_BYTES};

/// The size of the header that the layer above may put on a message.
pub const HEADER_BYTES: usize = 33;
/// A sequence number has this many bits for counting, and twelve more for its sender's incarnation.
pub(crate) const COUNT_BITS: u32 = 44;
pub(crate) const SEQUENCE_MASK: u64 = (1 << 56) - 1;

/// As much of a sender's incarnation as its messages bear.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Incarnation(u32);

impl Incarnation {
    const MODULUS: u32 = (SEQUENCE_MASK >> COUNT_BITS) as u32 + 1;

    /// Whether it comes before `other`, by serial number arithmetic (RFC 1982).
    pub fn precedes(self, other: u32) -> bool {
        (1..Self::MODULUS / 2).contains(&(other.wrapping_sub(self.0) % Self::MODULUS))
    }
}

/// Names a message. Those within a server are not counted, since they are never sent twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct MessageId {
    pub from: Rank,
    pub to: Rank,
    pub sequence: u64,
}

impl MessageId {
    pub fn incarnation(self) -> Incarnation {
        Incarnation((self.sequence >> COUNT_BITS) as u32)
    }
}

/// A message with what is needed to route it.
#[derive(Clone, Debug)]
pub(crate) struct Routed {
    pub id: MessageId,
    pub is_urgent: bool,
    /// Whether it is for the far rank's multipath layer, and its body a [`Control`](crate::Control).
    pub is_control: bool,
    /// Whether it is [crowded](crate::Class::Crowded), or a check or a receipt for a message that is.
    pub is_crowded: bool,
    pub header: [u8; HEADER_BYTES],
    pub body: Bytes,
}

/// The header of a control message that only tests a path, or answers such a test.
pub(crate) const CHECK_HEADER: [u8; HEADER_BYTES] = [1; HEADER_BYTES];

impl Routed {
    pub fn is_check(&self) -> bool {
        self.is_control && self.header == CHECK_HEADER
    }
}

/// What a packet means. Between servers it is always `Deliver`.
#[derive(Clone, Debug)]
pub(crate) enum RelayOp {
    /// Take this message, or pass it on toward the rank that it is for.
    Deliver(Routed),
    /// Send this message by this path, which starts at an endpoint of yours.
    Relay(Routed, Path),
    /// The path's far end has the message that you asked me to relay.
    Relayed(MessageId, Path),
    /// Stop trying to relay it.
    Cancel(MessageId, Path),
    /// Pass this copy of an acknowledgement along this path, which starts at an endpoint of yours.
    Ack(Bytes, Path),
    /// Give this to the monitor of this NIC.
    Signal(u32, [u8; SIGNAL_BYTES]),
}

#[derive(FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct PacketHead {
    op: u8,
    from: U16,
    to: U16,
    /// The path's near end, as an index into its rank's endpoints.
    near: u8,
    far: U16,
    sequence: [u8; 7],
    header: [u8; HEADER_BYTES],
}

const URGENT: u8 = 0x80;
const CONTROL: u8 = 0x40;
const CROWDED: u8 = 0x20;

impl RelayOp {
    pub fn encode(self, map: &NicMap) -> Packet {
        let (mut head, mut body) = (PacketHead::new_zeroed(), Bytes::new());
        let mut carry = |op: u8, message: Routed| {
            (head.header, body) = (message.header, message.body);
            let flags = (u8::from(message.is_urgent) * URGENT)
                | (u8::from(message.is_control) * CONTROL)
                | (u8::from(message.is_crowded) * CROWDED);
            (op | flags, Some(message.id))
        };
        let ((op, id), path) = match self {
            Self::Deliver(message) => (carry(0, message), None),
            Self::Relay(message, path) => (carry(1, message), Some(path)),
            Self::Relayed(id, path) => ((2, Some(id)), Some(path)),
            Self::Cancel(id, path) => ((3, Some(id)), Some(path)),
            Self::Ack(copy, path) => {
                body = copy;
                ((5, None), Some(path))
            }
            Self::Signal(nic, signal) => {
                head.far.set(nic as u16);
                head.header[..SIGNAL_BYTES].copy_from_slice(&signal);
                ((4, None), None)
            }
        };
        head.op = op;
        if let Some(MessageId { from, to, sequence }) = id {
            (head.from, head.to) = (U16::new(from as u16), U16::new(to as u16));
            head.sequence.copy_from_slice(&sequence.to_le_bytes()[..7]);
        }
        if let Some(Path { near, far }) = path {
            let own = map.endpoints_of(map.rank_of(near));
            head.near = own.iter().position(|&it| it == near).unwrap_or(0) as u8;
            head.far.set(far as u16);
        }
        let head: [u8; HEAD_BYTES] = zerocopy::transmute!(head);
        Packet { head, body }
    }

    /// Reads what rank `sender` sent to rank `reader`; `None` if it makes no sense in this job.
    pub fn decode(packet: Packet, map: &NicMap, [sender, reader]: [Rank; 2]) -> Option<Self> {
        let head: PacketHead = zerocopy::transmute!(packet.head);
        let below = |field: U16, limit: u32| Some(u32::from(field.get())).filter(|&it| it < limit);
        let mut sequence = [0; 8];
        sequence[..7].copy_from_slice(&head.sequence);
        let id = MessageId {
            from: below(head.from, map.ranks().size())?,
            to: below(head.to, map.ranks().size())?,
            sequence: u64::from_le_bytes(sequence),
        };
        let path = |relay: Rank| {
            let near = *map.endpoints_of(relay).get(usize::from(head.near))?;
            Some(Path { near, far: below(head.far, map.endpoints())? })
        };
        let message = Routed {
            id,
            is_urgent: head.op & URGENT != 0,
            is_control: head.op & CONTROL != 0,
            is_crowded: head.op & CROWDED != 0,
            header: head.header,
            body: packet.body,
        };
        Some(match head.op & !(URGENT | CONTROL | CROWDED) {
            0 => Self::Deliver(message),
            1 => Self::Relay(message, path(reader)?),
            2 => Self::Relayed(id, path(sender)?),
            3 => Self::Cancel(id, path(reader)?),
            4 => Self::Signal(head.far.get().into(), *head.header.first_chunk()?),
            5 => Self::Ack(message.body, path(reader)?),
            _ => return None,
        })
    }
}
