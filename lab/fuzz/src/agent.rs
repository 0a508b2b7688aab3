//! The agent's parser, and the port behind it.

use graywire_agent::{
    Address, Colouring, Counts, Device, Message, Port, PortConfig, Query, Sent, Speed,
};

use crate::tape::Tape;

/// Packets for an agent's port, each after its length: as they are, and sealed as an insider would.
pub fn agent(input: &[u8]) {
    let (mut tape, config) = (Tape(input), PortConfig::new(12_500));
    let (mut port, mut nic) = (Port::new(Address::default()), AnyNic(Counts::default()));
    while !tape.0.is_empty() {
        let length = tape.byte().into();
        let packet = tape.bytes(length);
        let _ = Message::open(packet, crate::KEY);
        let message = postcard::from_bytes::<Message>(packet).ok();
        let resealed =
            message.as_ref().and_then(|it| Message::open(&it.seal(crate::KEY), crate::KEY));
        assert_eq!(message, resealed);
        match message {
            Some(Message::Query(query)) => drop(port.handle_query(&mut nic, &query)),
            Some(Message::Response(response)) => {
                port.handle_response(&mut nic, &response, None, &config);
                // What the neighbour claims now stands for this end's counts too, so those vary as well.
                nic.0 = response.received;
            }
            _ => port.handle_nic_errors(nic.0.frames, nic.0.discards),
        }
        port.tick(&mut nic, port.liveness(std::iter::empty()), None, &config);
        assert!(port.verdict().is_none_or(|(fault, _)| fault.loss_ppm <= 1_000_000));
    }
}

struct AnyNic(Counts);

impl Device for AnyNic {
    fn sent(&mut self, _: bool) -> Option<Sent> {
        let Counts { colours, frames, .. } = self.0;
        Some(Sent { colours, frames, ..Sent::default() })
    }
    fn received(&mut self) -> Option<Counts> {
        Some(self.0)
    }
    fn send_probes(&mut self, count: u32, _: u32, _: u16) -> u32 {
        count
    }
    fn send_query(&mut self, _: Query) -> bool {
        true
    }
    fn route_query(&mut self, _: Query) {}
    fn set_colouring(&mut self, _: Colouring) {}
    fn overruns(&self) -> u8 {
        0
    }
    fn wants_card(&self) -> bool {
        false
    }
    fn has_carrier(&self) -> bool {
        true
    }
    fn mtu(&self) -> u16 {
        9000
    }
    fn only_to(&self) -> Option<[u8; 6]> {
        None
    }
    fn speed(&self) -> Speed {
        Speed {
            bits_per_s: Some(u64::from(self.0.frames) << 8),
            is_own: self.0.discards.is_multiple_of(2),
        }
    }
}
