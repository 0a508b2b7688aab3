//! The exchange with the agents of the hosts under the watched switches, by UDP.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use graywire_wire::Key;

use super::inputs::{Input, Inputs};
use crate::message::{Inquiry, MAX_BYTES};
use crate::{Message, resolve};

/// A host's name is looked up again this often, for as long as the host does not answer.
const LOOK_UP_EVERY: Duration = Duration::from_secs(30);

pub struct Hosts {
    key: Key,
    /// One for each version of IP that the machine has.
    sockets: Vec<(bool, UdpSocket)>,
    known: BTreeMap<String, Host>,
    /// To a thread, since a name server may be slow.
    look_ups: mpsc::Sender<String>,
}

#[derive(Default)]
struct Host {
    addresses: Vec<SocketAddr>,
    look_up_at: Duration,
}

impl Hosts {
    pub fn open(key: Key, inputs: &Inputs) -> io::Result<Self> {
        let mut sockets = Vec::new();
        for any in [IpAddr::from(Ipv4Addr::UNSPECIFIED), Ipv6Addr::UNSPECIFIED.into()] {
            let Ok(socket) = UdpSocket::bind((any, 0)) else { continue };
            sockets.push((any.is_ipv4(), socket.try_clone()?));
            let (inputs, mut buffer) = (inputs.clone(), [0; MAX_BYTES]);
            thread::Builder::new().name("hosts".into()).spawn(move || {
                loop {
                    let length = socket.recv(&mut buffer).unwrap_or(0);
                    if let Some(Message::Account(it)) = Message::open(&buffer[..length], key) {
                        inputs.post(Input::Account(it));
                    }
                }
            })?;
        }
        let ((look_ups, names), inputs) = (mpsc::channel::<String>(), inputs.clone());
        thread::Builder::new().name("names".into()).spawn(move || {
            for name in names {
                let addresses = resolve(&name).unwrap_or_default();
                inputs.post(Input::Addresses(name, addresses));
            }
        })?;
        Ok(Self { key, sockets, known: BTreeMap::new(), look_ups })
    }

    /// Sends to every address of the `agent`, since the link in question may be the way to one.
    pub fn send(&mut self, agent: &str, inquiry: Inquiry, is_answering: bool, now: Duration) {
        let host = self.known.entry(agent.into()).or_default();
        if !is_answering && now >= host.look_up_at {
            host.look_up_at = Duration::MAX;
            let _ = self.look_ups.send(agent.into());
        }
        let packet = Message::Inquiry(inquiry).seal(self.key);
        for address in &host.addresses {
            let suitable = self.sockets.iter().filter(|it| it.0 == address.is_ipv4());
            suitable.for_each(|(_, socket)| _ = socket.send_to(&packet, address));
        }
    }

    /// A failed look-up gives no addresses, and leaves the old ones.
    pub fn handle_addresses(&mut self, agent: String, addresses: Vec<SocketAddr>, now: Duration) {
        let host = self.known.entry(agent).or_default();
        host.look_up_at = now + LOOK_UP_EVERY;
        if !addresses.is_empty() {
            host.addresses = addresses;
        }
    }
}
