//! What the membership says of each rank, and the short form in which every rank reads that.
//!
//! A server's ranks mostly have the same addresses, so each list of those is written once. A thread
//! mostly has the same port on all of them, which is then written once too.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};

use graywire_net::interface::MOST_INTERFACES;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Contact;

#[derive(Clone, Debug, PartialEq)]
pub struct RankSlot {
    /// Of its first process's nonce.
    pub mark: u32,
    pub contact: Contact,
    pub control_port: u16,
    /// Its place among the job's hosts.
    pub host: u32,
    /// The number of its [set of cores](crate::cores::Cores::set).
    pub cores: u32,
    pub server: u32,
}

/// As a number, most ports would take three bytes.
type Port = [u8; 2];

#[derive(Serialize, Deserialize)]
struct ShortSlot {
    mark: [u8; 4],
    /// Its place among the lists of addresses.
    addresses: u32,
    /// The engine's ports, and then each worker's. A single port is that on every address.
    threads: Vec<Vec<Port>>,
    liveness: Place,
    liveness_port: Port,
    control_port: Port,
    host: u32,
    cores: u32,
    server: u32,
}

#[derive(Serialize, Deserialize)]
enum Place {
    Nic(u32),
    Other(IpAddr),
}

pub fn serialize<S: Serializer>(slots: &[RankSlot], serializer: S) -> Result<S::Ok, S::Error> {
    let (mut places, mut lists) = (BTreeMap::new(), Vec::new());
    let shorten = |&RankSlot { mark, ref contact, control_port, host, cores, server }: &_| {
        let Contact { nics, liveness_connection, workers } = contact;
        let list = Vec::from_iter(nics.iter().map(SocketAddr::ip));
        let preferred = list.iter().position(|&it| it == liveness_connection.ip());
        let engine = Vec::from_iter(nics.iter().map(SocketAddr::port));
        let addresses = *places.entry(list).or_insert_with_key(|list| {
            lists.push(list.clone());
            lists.len() as u32 - 1
        });
        ShortSlot {
            mark: mark.to_le_bytes(),
            addresses,
            threads: [&engine].into_iter().chain(workers).map(|it| shorten_ports(it)).collect(),
            liveness: preferred
                .map_or(Place::Other(liveness_connection.ip()), |it| Place::Nic(it as u32)),
            liveness_port: liveness_connection.port().to_le_bytes(),
            control_port: control_port.to_le_bytes(),
            host,
            cores,
            server,
        }
    };
    let slots = Vec::from_iter(slots.iter().map(shorten));
    (lists, slots).serialize(serializer)
}

pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Vec<RankSlot>, D::Error> {
    let (lists, slots) = <(Vec<Vec<IpAddr>>, Vec<ShortSlot>)>::deserialize(deserializer)?;
    let slots = slots.iter().map(|it| it.whole(&lists)).collect::<Option<_>>();
    slots.ok_or_else(|| D::Error::custom("a rank's ports do not fit its addresses"))
}

fn shorten_ports(ports: &[u16]) -> Vec<Port> {
    let count = if ports.iter().all(|it| *it == ports[0]) { 1 } else { ports.len() };
    ports.iter().take(count).map(|it| it.to_le_bytes()).collect()
}

impl ShortSlot {
    fn whole(&self, lists: &[Vec<IpAddr>]) -> Option<RankSlot> {
        let list = lists.get(self.addresses as usize).filter(|it| it.len() <= MOST_INTERFACES)?;
        let on_each = |ports: &Vec<Port>| {
            let each = ports.iter().copied().map(u16::from_le_bytes).cycle().take(list.len());
            [1, list.len()].contains(&ports.len()).then(|| Vec::from_iter(each))
        };
        let (engine, workers) = self.threads.split_first()?;
        let liveness = match self.liveness {
            Place::Nic(index) => *list.get(index as usize)?,
            Place::Other(address) => address,
        };
        let contact = Contact {
            nics: list.iter().copied().zip(on_each(engine)?).map(SocketAddr::from).collect(),
            liveness_connection: (liveness, u16::from_le_bytes(self.liveness_port)).into(),
            workers: workers.iter().map(on_each).collect::<Option<_>>()?,
        };
        Some(RankSlot {
            mark: u32::from_le_bytes(self.mark),
            contact,
            control_port: u16::from_le_bytes(self.control_port),
            host: self.host,
            cores: self.cores,
            server: self.server,
        })
    }
}
