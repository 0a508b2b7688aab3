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

    /// The one neighbour that names itself. With several, the port leads to no single NIC. One that
    /// the switch has learnt again, as after a loss of carrier, may be listed under two IDs.
    pub fn neighbour(&mut self, now: Duration) -> Option<Neighbour> {
        self.0.retain(|_, (_, at)| now < *at + INTERVAL * 5 / 2);
        let mut named = self.0.values().filter_map(|([name, port, address], at)| {
            Some(((name.as_ref()?, port.as_ref()?), at, address))
        });
        let (nic @ (name, interface), _, address) = named.clone().max_by_key(|it| it.1)?;
        named.all(|it| it.0 == nic).then(|| Neighbour {
            agent: address.as_ref().unwrap_or(name).clone(),
            name: name.clone(),
            interface: interface.clone(),
        })
    }

    /// Whether the latest sample had a neighbour.
    pub fn is_current(&self, now: Duration) -> bool {
        self.0.values().any(|(_, at)| now < *at + INTERVAL * 5 / 4)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_neighbour_under_two_ids_is_one_but_two_neighbours_are_none() {
        let mut heard = Heard::default();
        let story = [("1", "node1", 0), ("2", "node1", 20), ("3", "node2", 40)];
        let names = story.map(|(id, name, seconds)| {
            let now = Duration::from_secs(seconds);
            heard.set(id.into(), LldpField::SystemName, name.into(), now);
            heard.set(id.into(), LldpField::PortId, "n0".into(), now);
            heard.neighbour(now).map(|it| it.name)
        });
        assert_eq!(names, [Some("node1".into()), Some("node1".into()), None]);
    }
}
