//! Where a store is, as people write it.

use std::fmt;
use std::str::FromStr;

use crate::Error;

const ETCD: &str = "etcd://";
/// Those of `etcdctl --endpoints` may come before each member.
const SCHEMES: [&str; 3] = [ETCD, "http://", "https://"];
const ETCD_PORT: u16 = 2379;

/// A store's kind, and the `HOST:PORT` of each of its servers. No name has been looked up.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Address {
    /// `HOST:PORT`.
    Embedded(String),
    /// `etcd://HOST:PORT,...`, or members' URLs with commas between. The ports may be left out.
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
        let address = match SCHEMES.iter().any(|it| text.starts_with(it)) {
            true => text.split(',').map(member).collect::<Option<_>>().map(Self::Etcd),
            false => endpoint(text).map(Self::Embedded),
        };
        address.ok_or_else(|| Error::Address(text.into()))
    }
}

fn endpoint(text: &str) -> Option<String> {
    let (host, port) = text.rsplit_once(':')?;
    let sound = !host.is_empty() && !host.contains(['/', ' ', ',']) && port.parse::<u16>().is_ok();
    sound.then(|| text.to_owned())
}

fn member(url: &str) -> Option<String> {
    let text =
        SCHEMES.iter().find_map(|it| url.strip_prefix(it)).unwrap_or(url).trim_end_matches('/');
    let has_port = text.contains(':') && !text.ends_with(']');
    if has_port { endpoint(text) } else { endpoint(&format!("{text}:{ETCD_PORT}")) }
}

#[test]
fn etcds_usual_forms_are_read() {
    for (text, meant) in [
        ("etcd://a", "etcd://a:2379"),
        ("etcd://[::1],b:1", "etcd://[::1]:2379,b:1"),
        ("http://a:1/,http://b", "etcd://a:1,b:2379"),
        ("https://[::1]:1", "etcd://[::1]:1"),
    ] {
        assert_eq!(text.parse::<Address>().unwrap().to_string(), meant);
    }
}
