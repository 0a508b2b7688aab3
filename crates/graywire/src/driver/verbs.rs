//! Plugs RDMA NICs into the engine: opens them, makes their carriers, and serves those in each turn.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;

use graywire_engine::{CarrierKind, Config, Engine, Heap, Neighbours, NicMap};
use graywire_net::interface::Interface;
use graywire_net::rdma;
use graywire_rdma::{Arena, RdmaCarrier, RdmaConfig};
use graywire_shm::heap::SharedHeap;
use graywire_verbs::VerbsNic;
use graywire_wire::{Key, Time};

use super::log::Log;
use super::sleep::Poller;
use crate::{Error, Settings, fresh_key, now};

type VerbsCarrier = RdmaCarrier<VerbsNic>;

/// A NIC for each of a rank's interfaces, before there is an engine.
pub struct VerbsNics {
    nics: Vec<VerbsNic>,
    arena: Arena,
    seed: Key,
    authenticate_data: bool,
}

/// The engine's RDMA carriers. By default it has none.
#[derive(Default)]
pub struct VerbsRails {
    /// For each, whether the operator has been told that it is in trouble.
    has_told: Vec<bool>,
}

impl VerbsNics {
    /// `None` unless the settings ask for them, and the job has another server to reach.
    pub fn open(
        settings: &Settings,
        interfaces: &[Interface],
        map: &NicMap,
        heap: &SharedHeap,
    ) -> Result<Option<Self>, Error> {
        if settings.policy.carrier != CarrierKind::Verbs || map.ranks().servers() == 1 {
            return Ok(None);
        }
        let (nics, arena) =
            rdma::open(settings, interfaces, heap, settings.rdma.registered_bytes())?;
        Ok(Some(Self {
            nics,
            arena,
            seed: fresh_key()?,
            authenticate_data: settings.policy.authenticate_data,
        }))
    }

    /// Lets their events end a sleep.
    pub fn join(&self, poller: &Poller) -> io::Result<()> {
        self.nics.iter().try_for_each(|nic| poller.add(nic))
    }

    /// An engine that makes its pieces in registered memory, and sends them by these NICs.
    pub fn start(self, config: Config, neighbours: Arc<dyn Neighbours>) -> (Engine, VerbsRails) {
        let Self { nics, arena, seed, authenticate_data } = self;
        let rails = VerbsRails { has_told: vec![false; nics.len()] };
        let key = config.key;
        let mut ends = nics.into_iter().zip(config.map.endpoints_of(config.rank).to_vec());
        let heap: Arc<dyn Heap> = Arc::new(arena.clone());
        let engine = Engine::with_carriers(config, heap, neighbours, now(), |_, frames| {
            let Some((nic, own)) = ends.next() else { return Box::new(frames) };
            let config = RdmaConfig { own, key, seed, authenticate_data };
            Box::new(VerbsCarrier::new(config, frames, nic, arena.clone()))
        });
        (engine, rails)
    }
}

impl VerbsRails {
    /// Follows the reading of the sockets, and says whether any NIC had events.
    pub fn service(&mut self, now: Time, engine: &mut Engine, log: &Log) -> bool {
        let mut had_events = false;
        for (index, has_told) in self.has_told.iter_mut().enumerate() {
            let link = engine.link_of(index);
            let Some(carrier) = engine.carrier_as::<VerbsCarrier>(index) else { continue };
            had_events |= carrier.service(now);
            while let Some((peer, cause)) = carrier.poll_trouble() {
                if !std::mem::replace(has_told, true) {
                    log.no_rdma(link, peer, &cause.to_string());
                }
            }
        }
        had_events
    }

    /// Whether all further events will wake the poller.
    pub fn may_sleep(&self, engine: &mut Engine) -> bool {
        (0..self.has_told.len()).all(|index| nic(engine, index).is_none_or(VerbsNic::may_sleep))
    }

    /// Learns the new address of the interface of this `index`.
    pub fn renumber(&self, engine: &mut Engine, index: usize, address: IpAddr) {
        nic(engine, index).into_iter().for_each(|nic| nic.renumber(address));
    }
}

fn nic(engine: &mut Engine, index: usize) -> Option<&mut VerbsNic> {
    engine.carrier_as(index).map(VerbsCarrier::nic)
}
