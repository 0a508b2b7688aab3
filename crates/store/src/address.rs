//! Where a store is, as people write it.

use std::fmt;
use std::str::FromStr;

use crate::Error;

const ETCD: &str = "etcd://";

/// A store's kind, and the `HOST:PORT` of each of its servers. No name has been looked up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Address {
    /// `HOST:PORT`.
    Embedded(String),
    /// `etcd://HOST:PORT,...`.
    Etcd(Vec<String>),
}

impl Address {
    /// The `HOST:PORT` of each server, to be read or pointed elsewhere.
    pub fn servers_mut(&mut self) -> &mut [String] {
        match self {
            Self::Embedded(server) => std::slice::from_mut(server),
            Self::Etcd(servers) => servers,
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Embedded(server) => f.write_str(server),
            Self::Etcd(servers) => write!(f, "{ETCD}{}", servers.join(",")),
        }
    }
}

impl FromStr for Address {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let address = match text.strip_prefix(ETCD) {
            Some(list) => list.split(',').map(endpoint).collect::<Option<_>>().map(Self::Etcd),
            None => endpoint(text).map(Self::Embedded),
        };
        address.ok_or_else(|| Error::Address(text.into()))
    }
}

fn endpoint(text: &str) -> Option<String> {
    let (host, port) = text.rsplit_once(':')?;
    let sound = !host.is_empty() && !host.contains(['/', ' ', ',']) && port.parse::<u16>().is_ok();
    sound.then(|| text.to_owned())
}
