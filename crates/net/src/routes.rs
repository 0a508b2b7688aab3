//! Keeps a NIC's probes from leaving by another NIC.
//!
//! Under IPv6, a socket's interface is only a preference. A datagram for another rail's subnet leaves by that rail's
//! NIC, and its arrival would vouch for the wrong link. To bind the socket to its device would also limit what it
//! receives, and could not be undone without privileges. So a second socket is bound, and asks for the route.

use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::Duration;

use graywire_wire::Time;
use nix::sys::socket::{setsockopt, sockopt};
use rustc_hash::FxHashMap;

use super::socket::DatagramSocket;

/// For how long the kernel's answer is believed.
const LIFETIME: Duration = Duration::from_secs(1);

/// For each destination, whether it is reached by the socket's own interface, and when that was asked.
#[derive(Default)]
pub struct Routes(FxHashMap<IpAddr, (bool, Time)>);

impl Routes {
    /// False if what `socket` sends `to` there is known not to leave by its interface.
    pub fn is_own(&mut self, now: Time, socket: &DatagramSocket, to: SocketAddr) -> bool {
        if to.is_ipv4() {
            return true;
        }
        let known = self.0.get(&to.ip()).filter(|(_, at)| now - *at < LIFETIME).map(|it| it.0);
        known.unwrap_or_else(|| {
            let is_own = refusal(socket, to) != Some(ErrorKind::NetworkUnreachable);
            self.0.insert(to.ip(), (is_own, now));
            is_own
        })
    }
}

/// Connecting a UDP socket consults the routing table, and sends nothing.
fn refusal(socket: &DatagramSocket, to: SocketAddr) -> Option<ErrorKind> {
    let interface = socket.interface()?.into();
    let asker = UdpSocket::bind((socket.address().ok()?.ip(), 0)).ok()?;
    setsockopt(&asker, sockopt::BindToDevice, &interface).ok()?;
    asker.connect(to).err().map(|it| it.kind())
}
