//! What an operator says: which switches to watch, and what is plugged into their ports.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::time::Duration;

use http::uri::Authority;

use crate::Credentials;
use graywire_text::{is_name, read_table};

/// The switches that one agent watches, and how.
#[derive(Clone, Debug)]
pub struct Settings {
    /// A switch is known by its place here.
    pub switches: Vec<Switch>,
    /// The port map, by switch and port. It overrules LLDP.
    pub ports: BTreeMap<(usize, String), Neighbour>,
    /// The same for all switches.
    pub credentials: Credentials,
    /// From one sample to the next.
    pub interval: Duration,
    /// How much older than its timestamp a count may be, in the sample that first shows it.
    pub lag: Duration,
}

/// One gNMI target.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Switch {
    /// `HOST:PORT`.
    pub address: String,
    /// What logs, metrics and the port map call it.
    pub name: String,
}

/// What is at the other end of a port's link.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Neighbour {
    /// A host, or another switch.
    pub name: String,
    /// Its port; or for a host, its NIC's name, MAC address or IP address.
    pub interface: String,
    /// Where a host's agent listens: `HOST` or `HOST:PORT`.
    pub agent: String,
}

impl Settings {
    /// With no switch yet. The lag allows for a switch that stamps a sample as it sends it, and
    /// whose counts have passed through two caches.
    pub fn new(interval: Duration, credentials: Credentials) -> Self {
        let lag = 3 * interval.max(Duration::from_secs(1));
        Self { switches: Vec::new(), ports: BTreeMap::new(), credentials, interval, lag }
    }

    /// Adds a switch, which is named after its host unless it is given a `name`.
    pub fn add_switch(&mut self, address: &str, name: Option<&str>) -> Result<(), String> {
        if address.contains('@') {
            return Err("an address takes no login: put that in --gnmi-login-file".into());
        }
        let authority = address.parse::<Authority>().ok();
        let authority = authority.filter(|it| it.port_u16().is_some() && is_name(it.host()));
        let authority = authority.ok_or_else(|| format!("{address:?} is not HOST:PORT"))?;
        let name = name.unwrap_or(authority.host());
        if self.place_of(name).is_some() || self.switches.iter().any(|it| it.address == address) {
            return Err(format!("the switch {name} is given twice"));
        }
        self.switches.push(Switch { address: address.into(), name: name.into() });
        Ok(())
    }

    /// Adds the switches of a file, whose rows are an address and perhaps a name.
    pub fn read_switches(&mut self, path: &Path) -> Result<(), String> {
        read_table(path, &["address", "name"], |row| match *row {
            [address] => self.add_switch(address, None),
            [address, name] if !name.contains(':') => self.add_switch(address, Some(name)),
            _ => Err("expected one switch: HOST:PORT, and perhaps a name".into()),
        })
    }

    /// Reads the port map, whose switches must have been added.
    pub fn read_ports(&mut self, path: &Path) -> Result<(), String> {
        read_table(path, &["switch", "port", "host", "interface"], |row| {
            let &[switch, port, host, interface] = row else {
                let found = row.len();
                return Err(format!(
                    "expected SWITCH PORT HOST INTERFACE, but found {found} cells"
                ));
            };
            let place = self.place_of(switch).ok_or_else(|| {
                let names: Vec<_> = self.switches.iter().map(|it| it.name.as_str()).collect();
                format!("the first cell, {switch}, is none of the switches: {}", names.join(", "))
            })?;
            let far =
                Neighbour { name: host.into(), interface: interface.into(), agent: host.into() };
            if self.ports.values().any(|it| *it == far) {
                return Err(format!("{host} {interface} is given twice"));
            }
            match self.ports.insert((place, port.into()), far) {
                Some(_) => Err(format!("{switch} {port} is given twice")),
                None => Ok(()),
            }
        })
    }

    pub(crate) fn place_of(&self, name: &str) -> Option<usize> {
        self.switches.iter().position(|it| it.name.eq_ignore_ascii_case(name))
    }
}

/// The switches and the port map, as they were understood.
impl fmt::Display for Settings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (place, Switch { address, name }) in self.switches.iter().enumerate() {
            writeln!(f, "{name} at {address}")?;
            for ((_, port), far) in self.ports.iter().filter(|it| it.0.0 == place) {
                writeln!(f, "    {port} leads to {} {}", far.name, far.interface)?;
            }
        }
        Ok(())
    }
}
