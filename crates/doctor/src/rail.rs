//! The doctor's sockets on one interface, and what the machine itself knows of that interface.

use std::io;
use std::net::{SocketAddr, TcpListener, UdpSocket};

use graywire_net::interface::{self, Interface};
use graywire_net::socket::DatagramSocket;
use graywire_os::ports;
use graywire_settings::Settings;
use graywire_wire::Rank;
use serde::{Deserialize, Serialize};

/// What a rank says of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Host {
    pub nonce: u64,
    pub rank: Rank,
    pub server: u64,
    pub name: String,
    pub nics: Vec<Nic>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Nic {
    pub name: String,
    pub udp: SocketAddr,
    pub tcp: SocketAddr,
    pub mtu: usize,
    /// How much its socket holds.
    pub queue_bytes: usize,
    pub has_carrier: bool,
    /// Whether another of the machine's rails is in its subnet, and the kernel lets it answer ARP for that one.
    pub answers_for_others: bool,
}

impl Nic {
    pub fn has_address(&self) -> bool {
        !self.udp.ip().is_unspecified()
    }

    /// What chooses it in `GRAYWIRE_INTERFACES`.
    pub fn setting(&self) -> String {
        if self.has_address() { self.udp.ip().to_string() } else { self.name.clone() }
    }
}

pub struct Rail {
    pub nic: Nic,
    socket: DatagramSocket,
    is_one_of_several: bool,
    /// The kernel completes connections to it, which is all that is tested.
    _listener: TcpListener,
}

impl Rail {
    pub fn open(own: &Interface, all: &[Interface], settings: &Settings) -> io::Result<Self> {
        let range = settings.ports.as_ref();
        let socket = ports::bind_one(own.address, range, DatagramSocket::bind)?;
        socket.mark(settings.rdma.traffic_class);
        let listener = ports::bind_one(own.address, range, TcpListener::bind)?;
        let shares_subnet = !own.address.is_unspecified()
            && all.iter().any(|it| it.name != own.name && own.is_near(it.address));
        // For both of these the kernel uses the greater of the interface's value and that of `all`.
        let is_set = |key: &&str| {
            let read =
                |name| std::fs::read_to_string(format!("/proc/sys/net/ipv4/conf/{name}/{key}"));
            ["all", &own.name].map(read).into_iter().flatten().any(|value| value.trim() != "0")
        };
        let nic = Nic {
            name: own.name.clone(),
            udp: socket.address()?,
            tcp: listener.local_addr()?,
            mtu: socket.mtu_of(&own.name)?.min(settings.mtu.unwrap_or(u16::MAX.into())),
            queue_bytes: socket.queue_bytes()?,
            has_carrier: own.has_carrier,
            answers_for_others: shares_subnet
                && own.address.is_ipv4()
                && !["arp_ignore", "arp_filter"].iter().any(is_set),
        };
        Ok(Self { nic, socket, is_one_of_several: all.len() > 1, _listener: listener })
    }

    /// Its socket, kept to its interface as a job's would be: unless one of `peers` is this machine again.
    pub fn socket<'a>(&self, mut peers: impl Iterator<Item = &'a Nic>) -> io::Result<UdpSocket> {
        let here = interface::all();
        let is_here = |it: &Nic| here.iter().any(|own| own.address == it.udp.ip());
        if self.is_one_of_several && !self.nic.udp.ip().is_loopback() && !peers.any(is_here) {
            self.socket.leave_by(Some(&self.nic.name));
        }
        self.socket.for_probing()
    }
}
