//! A NIC whose datagrams go by libfabric, in place of its UDP socket.

use graywire_engine::FrameCarrier;
use graywire_ofi::Endpoint;
use graywire_os::now;
use graywire_shm::heap::SharedHeap;
use graywire_wire::Time;
use graywire_wire::datagram::{Envelope, PREFIX_BYTES};
use graywire_wire::frame::MAX_OVERHEAD_BYTES;
use rustc_hash::FxHashMap;

use super::arrivals::LEAST_KEPT_BYTES;
use super::cargo::from_peer;
use super::{Carriers, Destination, NicConfig, ReadAllowance};

/// As much as one batch of UDP datagrams holds.
const BATCH_BYTES: usize = 256 << 10;

pub(super) struct OfiNic {
    pub endpoint: Endpoint,
    heap: SharedHeap,
    frame: Vec<u8>,
    datagram_bytes: usize,
}

impl OfiNic {
    pub fn new(
        endpoint: Endpoint,
        NicConfig { frame_bytes, datagram_bytes, .. }: NicConfig,
        heap: SharedHeap,
    ) -> Self {
        Self { endpoint, heap, frame: vec![0; frame_bytes + MAX_OVERHEAD_BYTES], datagram_bytes }
    }

    /// Gives the carrier what has arrived, and says whether anything has happened.
    pub fn receive(&mut self, carrier: &mut FrameCarrier, allowance: ReadAllowance) -> bool {
        let mut read = |time| {
            self.endpoint.receive(&self.heap, |mut block, bytes| {
                carrier.handle_arrival(time, false);
                let mut take = |datagram: &[u8]| from_peer(carrier, time, datagram);
                match bytes < LEAST_KEPT_BYTES {
                    true => take(&(*block).as_mut()[..bytes]),
                    false => self.heap.while_adoptable(block.freeze(bytes), take),
                }
            })
        };
        let began = now();
        let any = read(began);
        while any && allowance.lasts(began, now()) && read(now()) {}
        any
    }

    /// Sends one batch of frames, with each peer's in as few datagrams as can be, and says whether there are more.
    pub fn transmit(
        &mut self,
        route: &Destination,
        engine: &mut impl Carriers,
        index: usize,
        now: Time,
        most_bytes: usize,
    ) -> bool {
        let most_bytes = most_bytes.min(BATCH_BYTES);
        let (mut open, mut bytes) = (FxHashMap::<_, Vec<u8>>::default(), 0);
        while bytes < most_bytes
            && let Some(frame) = engine.poll_outbound(now, index, &mut self.frame)
        {
            bytes += frame.length;
            let Some(to) = route.address_of(frame.to) else { continue };
            let (datagram, hole) = (open.entry(to).or_default(), frame.hole());
            if datagram.len() + PREFIX_BYTES + frame.length > self.datagram_bytes {
                self.endpoint.send(to, std::mem::take(datagram));
            }
            let envelope = Envelope::default().to_bytes();
            let parts = [
                if datagram.is_empty() { &envelope[..] } else { &[] },
                &(frame.length as u16).to_le_bytes(),
                &self.frame[..hole.start],
                frame.payload.as_deref().unwrap_or_default(),
                &self.frame[hole.end..frame.length],
            ];
            datagram.reserve(parts.iter().map(|part| part.len()).sum());
            parts.iter().for_each(|part| datagram.extend_from_slice(part));
        }
        open.into_iter().for_each(|(to, datagram)| self.endpoint.send(to, datagram));
        self.endpoint.flush();
        bytes >= most_bytes
    }
}
