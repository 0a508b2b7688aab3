//! A process's machine and cards: what an operator calls them, and what tells them from a spare's.

use graywire_net::interface::Interface;
use graywire_os::host::{digest, machine};
use nix::ifaddrs::getifaddrs;
use serde::{Deserialize, Serialize};

const ETHERNET_ADDRESS_BYTES: usize = 6;

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Host {
    pub name: String,
    /// One for each of the process's interfaces.
    pub cards: Vec<Card>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Card {
    /// Its interface's.
    pub name: String,
    /// A digest of its Ethernet address, or of its machine if it has none.
    pub hardware: u32,
}

impl Host {
    pub fn own(interfaces: &[Interface]) -> Self {
        let entries = Vec::from_iter(getifaddrs().into_iter().flatten());
        let card = |Interface { name, .. }: &Interface| {
            // A name may be a label such as `eth0:1`.
            let device = name.split(':').next().unwrap_or_default();
            let mut own = entries.iter().filter(|it| it.interface_name == device);
            let link = own.find_map(|it| it.address?.as_link_addr().copied());
            let address = link.filter(|it| it.halen() == ETHERNET_ADDRESS_BYTES);
            let hardware = address.and_then(|it| it.addr()).map_or_else(machine, |it| digest(&it));
            Card { name: name.clone(), hardware: hardware as u32 }
        };
        let name = nix::unistd::gethostname().unwrap_or_default().to_string_lossy().into();
        Self { name, cards: interfaces.iter().map(card).collect() }
    }
}
