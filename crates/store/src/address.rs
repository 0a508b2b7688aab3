//! Where a store is, as people write it.

use std::str::FromStr;

use crate::Error;

/// A store's kind, and the `HOST:PORT` of each of its servers. No name has been looked up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Address {
    /// `HOST:PORT`.
    Embedded(String),
    /// `etcd://HOST:PORT,...`.
    Etcd(Vec<String>),
}

impl FromStr for Address {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let address = match text.strip_prefix("etcd://") {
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
