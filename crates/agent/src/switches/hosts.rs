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
/// A host chooses the name that LLDP gives, and needs no key for that. So a name is forgotten once
/// nothing has been sent to it for this long, and only so many wait for the name server.
const FORGET_AFTER: Duration = Duration::from_secs(120);
const MAX_LOOK_UPS: usize = 1024;

pub struct Hosts {
    key: Key,
    /// One for each version of IP that the machine has.
    sockets: Vec<(bool, UdpSocket)>,
    known: BTreeMap<String, Host>,
    /// To a thread, since a name server may be slow.
    look_ups: mpsc::SyncSender<String>,
}

#[derive(Default)]
struct Host {
    addresses: Vec<SocketAddr>,
    look_up_at: Duration,
    used_at: Duration,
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
        let ((look_ups, names), inputs) =
            (mpsc::sync_channel::<String>(MAX_LOOK_UPS), inputs.clone());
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
        if !self.known.contains_key(agent) {
            self.known.retain(|_, it| now < it.used_at + FORGET_AFTER);
        }
        let host = self.known.entry(agent.into()).or_default();
        host.used_at = now;
        let is_due = (!is_answering || host.addresses.is_empty()) && now >= host.look_up_at;
        if is_due && self.look_ups.try_send(agent.into()).is_ok() {
            host.look_up_at = Duration::MAX;
        }
        let packet = Message::Inquiry(inquiry).seal(self.key);
        for address in &host.addresses {
            let suitable = self.sockets.iter().filter(|it| it.0 == address.is_ipv4());
            suitable.for_each(|(_, socket)| _ = socket.send_to(&packet, address));
        }
    }

    /// A failed look-up gives no addresses, and leaves the old ones.
    pub fn handle_addresses(&mut self, agent: String, addresses: Vec<SocketAddr>, now: Duration) {
        let Some(host) = self.known.get_mut(&agent) else { return };
        host.look_up_at = now + LOOK_UP_EVERY;
        if !addresses.is_empty() {
            host.addresses = addresses;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_that_keeps_changing_its_name_takes_bounded_room_while_the_name_server_is_stuck() {
        let (look_ups, waiting) = mpsc::sync_channel(MAX_LOOK_UPS);
        let (key, sockets, known) = (Key([0; 16]), Vec::new(), BTreeMap::new());
        let mut hosts = Hosts { key, sockets, known, look_ups };
        for now in (0..5000).map(Duration::from_secs) {
            hosts.send(&format!("{now:?}"), Inquiry::default(), false, now);
        }
        assert_eq!((hosts.known.len(), waiting.try_iter().count()), (120, MAX_LOOK_UPS));
        // One that found no room is looked up at its next turn.
        hosts.send("4999s", Inquiry::default(), false, Duration::from_secs(5000));
        assert_eq!(Vec::from_iter(waiting.try_iter()), ["4999s"]);
    }
}
