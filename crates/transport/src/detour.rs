//! Acknowledgements that go round by other NICs, for a pair that carries frames one way only.
//!
//! A sender whose probes have long gone unanswered asks for that in each segment, until an acknowledgement comes
//! straight back. The receiver then gives the layer above a copy of each. That layer has other NICs send it, once, and
//! hands it to the sender's endpoint, as a tunnel returns a one-way link's traffic in RFC 3077. A copy is the body of an
//! `Ack` frame between those other NICs:
//!
//! ```text
//! 2:u8  from:u16  to:u16  acknowledgement...  tag:u64
//! ```

use std::collections::{BTreeMap, VecDeque};

use bytes::{Buf, Bytes};
use graywire_wire::frame::{HEADER_BYTES, seal};
use graywire_wire::{FrameKind, Rank};

use crate::signer::{Signer, TAG_BYTES};
use crate::{Outbound, Queue};

/// No ordinary acknowledgement begins with this.
const MARK: u8 = 2;
/// So many probes take about as long as a dead link's verdict, after which its flows are usually withdrawn.
const PATIENT_PROBES: u32 = 16;
/// Copies beyond so many are dropped, as a full queue would.
const MOST_WAITING: usize = 1024;

/// Whether the body of an `Ack` frame is a copy, and so says nothing of what the NIC that got it has sent.
pub fn is_ack_copy(body: &[u8]) -> bool {
    body.first() == Some(&MARK)
}

/// A copy of an acknowledgement, and the two ends of its flow.
pub(crate) struct AckCopy<'a> {
    pub from: Rank,
    pub to: Rank,
    pub ack: &'a [u8],
}

impl<'a> AckCopy<'a> {
    /// It has a tag of its own, since the NICs that pass it on do not know its stream.
    pub fn encode(&self, signer: &Signer) -> Bytes {
        let [from, to] = [self.from, self.to].map(|it| (it as u16).to_le_bytes());
        let mut body = [&[MARK][..], &from, &to, self.ack].concat();
        body.extend(signer.ack_copy(&body));
        body.into()
    }

    /// `None` if it is malformed or forged.
    pub fn parse(signer: &Signer, body: &'a [u8]) -> Option<Self> {
        let (fields, tag) = body.split_last_chunk::<TAG_BYTES>()?;
        let mut ack = fields.strip_prefix(&[MARK])?;
        let (from, to) = (ack.try_get_u16_le().ok()?.into(), ack.try_get_u16_le().ok()?.into());
        (*tag == signer.ack_copy(fields)).then_some(Self { from, to, ack })
    }
}

#[derive(Default)]
pub(crate) struct Detours {
    /// The probes that each peer has been sent since an acknowledgement of its last came straight back.
    probes: BTreeMap<Rank, u32>,
    /// Other NICs' copies that this one is to send, and to whom.
    waiting: VecDeque<(Rank, Bytes)>,
}

impl Detours {
    pub fn note_probe(&mut self, peer: Rank) {
        let probes = self.probes.entry(peer).or_default();
        *probes = probes.saturating_add(1);
    }

    pub fn note_straight_answer(&mut self, peer: Rank) {
        self.probes.remove(&peer);
    }

    /// Whether `peer` is to be asked for copies.
    pub fn is_wanted(&self, peer: Rank) -> bool {
        self.probes.get(&peer).is_some_and(|&probes| probes > PATIENT_PROBES)
    }

    pub fn push(&mut self, to: Rank, copy: Bytes) {
        if self.waiting.len() < MOST_WAITING {
            self.waiting.push_back((to, copy));
        }
    }

    pub fn has_output(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Writes the next copy as a frame of NIC `own`.
    pub fn poll(&mut self, own: Rank, out: &mut [u8]) -> Option<Outbound> {
        let (to, copy) = self.waiting.take_next()?;
        out[HEADER_BYTES..][..copy.len()].copy_from_slice(&copy);
        Some((to, seal(out, FrameKind::Ack, own, to, copy.len())).into())
    }
}
