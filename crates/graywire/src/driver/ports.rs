//! Opens all that a rank listens on, before it has met the job.

use std::collections::BTreeSet;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;

use graywire_control::ControlSocket;
use graywire_engine::CarrierKind;
use graywire_join::cores::{Cores, USUAL_THREADS};
use graywire_join::host::Host;
use graywire_join::membership::{self, JobMembership, RankInfo};
use graywire_join::presence::{Presence, Task};
use graywire_join::{Contact, Turn};
use graywire_net::Destination;
use graywire_net::interface::{self, Interface};
use graywire_net::socket::DatagramSocket;
use graywire_os::error::During;
use graywire_os::fork::Unshared;
use graywire_watch::liveness_connection;
use graywire_wire::Rank;

use super::libfabric::Provider;
use super::map::Map;
use crate::{Error, Settings, fresh_key};

/// A rank's sockets, and what it tells the job about them.
pub struct Ports {
    pub sockets: Vec<DatagramSocket>,
    /// The same for each worker that the job may turn out to have.
    pub workers: Vec<Vec<DatagramSocket>>,
    pub ofi: Vec<graywire_ofi::Endpoint>,
    pub provider: Option<Provider>,
    pub liveness_connections: Vec<Unshared<TcpListener>>,
    /// Each socket's; none on the emulated fabric.
    pub interfaces: Vec<Interface>,
    /// All of the machine's, and those in the settings' list, as they were when the sockets were opened.
    pub here: Vec<Interface>,
    pub rails: Vec<Interface>,
    pub rank_info: RankInfo,
    pub presence: Presence,
}

impl Ports {
    pub fn open(settings: &Settings, turn: Turn) -> Result<(Self, ControlSocket), Error> {
        let (interfaces, preferred) = match settings.fabric {
            Some(_) => (Vec::new(), 0),
            None => interface::choose_with_dead(settings)?,
        };
        crate::driver::log::write_absent(&interfaces);
        let range = settings.ports.as_ref();
        let bind_each = || DatagramSocket::bind_each(interfaces.iter().map(|it| it.address), range);
        let sockets: std::io::Result<Vec<_>> = match settings.fabric.map(|it| it.socket) {
            Some(graywire_settings::Socket::Inherited(number)) => {
                DatagramSocket::inherit(number).map(|it| vec![it])
            }
            Some(graywire_settings::Socket::Bind(address)) => {
                DatagramSocket::bind(address).map(|it| vec![it])
            }
            None => bind_each(),
        };
        let sockets = sockets.during("opening the NIC's socket")?;
        sockets.iter().for_each(|socket| socket.mark(settings.rdma.traffic_class));
        let nics: Result<Vec<_>, _> = sockets.iter().map(DatagramSocket::address).collect();
        let mut nics = nics.during("opening the NIC's socket")?;
        let (mut datagram_bytes, mut queue_bytes) = (usize::MAX, usize::MAX);
        for (index, socket) in sockets.iter().enumerate() {
            let present = interfaces.get(index).filter(|it| it.exists());
            let mtu = present.map_or(Ok(usize::MAX), |it| socket.mtu_of(&it.name));
            let mtu = mtu.during("reading the MTU")?.min(settings.mtu.unwrap_or(usize::MAX));
            datagram_bytes = datagram_bytes.min(graywire_net::datagram_bytes(mtu, nics[index]));
            queue_bytes =
                queue_bytes.min(socket.offered_bytes().during("sizing the NIC's socket")?);
        }
        // Any user of the machine could reach a provider's listener.
        let is_exposed =
            interfaces.iter().any(|it| !it.address.is_loopback() || settings.libfabric.is_some());
        let (mut ofi, policy) = (Vec::new(), settings.policy_for(is_exposed));
        let provider = settings.libfabric.as_deref().filter(|_| settings.fabric.is_none());
        let provider = provider
            .map(|it| Provider::new(it, range.cloned(), policy.authenticate_data))
            .transpose()?;
        if let Some(provider) = &provider {
            for nic in &mut nics {
                let is_dead = nic.ip().is_unspecified();
                let endpoint = provider.open(nic.ip())?;
                let address = endpoint.address().during("opening libfabric")?;
                *nic = if is_dead { (nic.ip(), address.port()).into() } else { address };
                ofi.push(endpoint);
            }
            // The provider cuts datagrams to the MTU.
            datagram_bytes =
                graywire_net::datagram_bytes(settings.mtu.unwrap_or(usize::MAX), nics[0]);
            datagram_bytes = ofi.iter().map(|it| it.whole_bytes()).fold(datagram_bytes, usize::min);
            queue_bytes = graywire_ofi::QUEUE_BYTES;
        }
        let is_plain =
            settings.fabric.is_none() && provider.is_none() && policy.carrier == CarrierKind::Udp;
        // A range has no ports to spare, and on the loopback interface ranks would rather share memory.
        let usual = if is_exposed && range.is_none() { USUAL_THREADS } else { 1 };
        let threads = if is_plain { settings.workers.unwrap_or(usual) } else { 1 };
        let open = |_| {
            let sockets = bind_each()?;
            sockets.iter().for_each(|socket| socket.mark(settings.rdma.traffic_class));
            let ports = sockets.iter().map(|it| Ok(it.address()?.port()));
            ports.collect::<std::io::Result<Vec<_>>>().map(|ports| (sockets, ports))
        };
        let opened: std::io::Result<(Vec<_>, Vec<_>)> = (1..threads).map(open).collect();
        let (workers, worker_ports) = opened.during("opening the workers' sockets")?;
        // A socket that listens on every interface is found by the one that reaches the master.
        let address = ControlSocket::specify(nics[preferred].ip(), &settings.master);
        let address = address.during("finding a route to the master")?;
        nics[preferred].set_ip(address);
        // An interface may be listed twice, by its name and by its address.
        let mut addresses = Vec::new();
        for address in nics.iter().map(SocketAddr::ip).filter(|it| !it.is_unspecified()) {
            addresses.extend((!addresses.contains(&address)).then_some(address));
        }
        let (liveness_connections, port) = liveness_connection::listen(&addresses, range)
            .during("listening for liveness connections")?;
        let control_socket = ControlSocket::bind_all(address, &addresses, range)
            .during("listening for an operator")?;
        let prefix_bits = interfaces.iter().map(|interface| interface.prefix_bits).max();
        let nonce = fresh_key()?.0;
        let mut rank_info = RankInfo {
            nonce,
            contact: Contact {
                nics,
                liveness_connection: (address, port).into(),
                workers: worker_ports,
            },
            control: control_socket.address(),
            host: Arc::new(Host::own(&interfaces)),
            task: Task::own(&nonce),
            turn,
            machine: graywire_os::host::machine(),
            cores: Cores::own(),
            threads: settings.workers,
            network: graywire_os::host::network_namespace(),
            server: membership::server(settings),
            rail_bits: prefix_bits.unwrap_or(0),
            datagram_bytes,
            queue_bytes,
            size: settings.size,
            libfabric: settings.libfabric.clone(),
            policy,
        };
        let (here, rails) = (interface::all(), interface::rails(settings));
        let ports = Self {
            sockets,
            workers,
            ofi,
            provider,
            liveness_connections,
            interfaces,
            here,
            rails,
            presence: Presence::show(&mut rank_info.task).during("listening for successors")?,
            rank_info,
        };
        Ok((ports, control_socket))
    }

    /// Whether this host poses as several servers, whose traffic must be free to loop back. The
    /// `membership` has the first processes, so a replacement may find that one of another server began here.
    pub fn is_posing(&self, membership: &JobMembership, rank: Rank) -> bool {
        let layout = membership.layout();
        let is_here = |contact: &Contact| {
            self.here.iter().any(|own| own.address == contact.liveness_connection.ip())
        };
        let here = (0..).zip(membership.contacts()).filter(|it| is_here(it.1));
        let servers = BTreeSet::from_iter(here.map(|it| layout.server_of(it.0)));
        servers.len() > 1 && servers.contains(&layout.server_of(rank))
    }

    /// Whether its only NIC is one of several in the server, and has a way of its own to the rest of its
    /// rail. A scheduler may hand out other NICs on each host, and then only the routing table knows the way.
    pub fn reaches_its_rail(&self, Map { nics, route, .. }: &Map, rank: Rank) -> bool {
        let (layout, nic) = (nics.nics(), nics.homes_of(rank)[0]);
        let ([own], Destination::Direct(addresses)) = (&self.interfaces[..], route) else {
            return false;
        };
        layout.members_of(layout.server_of(nic)).len() > 1
            && (0..layout.servers()).map(|it| layout.members_of(it)).all(|theirs| {
                own.leads_to(addresses[theirs[layout.place_of(nic) % theirs.len()] as usize])
            })
    }

    /// Keeps a rail's traffic on its own interface.
    pub fn pin(&self) {
        let threads = self.workers.iter().chain([&self.sockets]);
        for (socket, interface) in threads.flat_map(|it| it.iter().zip(&self.interfaces)) {
            socket.leave_by(Some(&interface.name));
        }
    }
}
