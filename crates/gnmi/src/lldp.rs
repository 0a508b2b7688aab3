//! What a port has heard by LLDP. A neighbour lasts for as long as the switch's samples repeat it.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::Neighbour;

/// From one sample to the next. SONiC allows no less.
pub const INTERVAL: Duration = Duration::from_secs(20);
const MAX_NEIGHBOURS: usize = 16;

/// The leaves of a neighbour's state that are used.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LldpField {
    /// `system-name`.
    SystemName,
    /// `port-id`.
    PortId,
    /// `management-address`.
    ManagementAddress,
}

impl LldpField {
    pub(crate) fn named(name: &str) -> Option<Self> {
        match name {
            "system-name" => Some(Self::SystemName),
            "port-id" => Some(Self::PortId),
            "management-address" => Some(Self::ManagementAddress),
            _ => None,
        }
    }
}

/// Each neighbour's fields, and when a sample last had it.
#[derive(Debug, Default)]
pub struct Heard(BTreeMap<String, ([Option<String>; 3], Duration)>);

impl Heard {
    pub fn set(&mut self, id: String, field: LldpField, value: String, now: Duration) {
        if self.0.len() < MAX_NEIGHBOURS || self.0.contains_key(&id) {
            let (fields, at) = self.0.entry(id).or_default();
            (fields[field as usize], *at) = (Some(value), now);
        }
    }

    /// The one neighbour that names itself. With several, the port leads to no single NIC.
    pub fn neighbour(&mut self, now: Duration) -> Option<Neighbour> {
        self.0.retain(|_, (_, at)| now < *at + INTERVAL * 5 / 2);
        let mut named = self.0.values().filter_map(|([name, port, address], _)| {
            let (name, interface) = (name.clone()?, port.clone()?);
            Some(Neighbour { agent: address.as_ref().unwrap_or(&name).clone(), name, interface })
        });
        named.next().filter(|_| named.next().is_none())
    }
}
