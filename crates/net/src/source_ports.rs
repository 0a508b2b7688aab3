//! More source ports for a NIC, so that a flow can leave a gray spine, as in PLB (Qureshi et al., SIGCOMM 2022).
//!
//! A plain switch cannot read a frame's path, but it chooses a spine by a hash of the addresses and ports. So each
//! path has a socket of its own, which is opened when a frame first asks for it. These only send: nobody looks at
//! where a datagram came from, and answers go to the NIC's first socket.
//!
//! A rank's threads share them, since a silent peer has each thread try every path.

use std::net::IpAddr;
use std::os::fd::{AsFd, AsRawFd};
use std::sync::{Arc, OnceLock, Weak};

use graywire_wire::datagram::SOURCE_PORTS;
use nix::sys::resource::{Resource, getrlimit};
use parking_lot::Mutex;

use super::socket::DatagramSocket;

/// The further sockets on one address.
struct Sockets {
    ip: IpAddr,
    each: [OnceLock<Option<DatagramSocket>>; SOURCE_PORTS as usize - 1],
}

/// By default there are none, and every path leaves by the first socket. Clones share their sockets.
#[derive(Clone, Default)]
pub struct SourcePorts {
    sockets: Option<Arc<Sockets>>,
    /// Those of the latest address that any clone has moved to.
    latest: Arc<Mutex<Weak<Sockets>>>,
}

impl SourcePorts {
    pub fn on(ip: IpAddr) -> Self {
        let sockets = Arc::new(Sockets { ip, each: Default::default() });
        Self { latest: Arc::new(Mutex::new(Arc::downgrade(&sockets))), sockets: Some(sockets) }
    }

    /// Which port a frame on `path` leaves from. Zero is the first socket's.
    pub fn index_of(&self, path: u8) -> usize {
        self.sockets.as_ref().map_or(0, |_| usize::from(path % SOURCE_PORTS))
    }

    /// The socket of that `index`, or `first` if no other could be opened.
    pub fn socket<'a>(&'a self, first: &'a DatagramSocket, index: usize) -> &'a DatagramSocket {
        let open = || first.on_another_port().ok().filter(leaves_room);
        let other = (self.sockets.as_ref().zip(index.checked_sub(1)))
            .and_then(|(sockets, at)| sockets.each[at].get_or_init(open).as_ref());
        other.inspect(|other| other.leave_as(first)).unwrap_or(first)
    }

    /// For when the NIC's address has changed.
    pub fn move_to(&mut self, ip: IpAddr) {
        let Some(sockets) = &mut self.sockets else { return };
        let mut latest = self.latest.lock();
        let known = latest.upgrade().filter(|it| it.ip == ip);
        *sockets = known.unwrap_or_else(|| Arc::new(Sockets { ip, each: Default::default() }));
        *latest = Arc::downgrade(sockets);
    }
}

/// Whether a quarter of `ulimit -n` is left for the program. A new descriptor has the lowest free number.
fn leaves_room(socket: &DatagramSocket) -> bool {
    let number = socket.as_fd().as_raw_fd() as u64;
    getrlimit(Resource::RLIMIT_NOFILE).is_ok_and(|(limit, _)| number < limit - limit / 4)
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::time::Duration;

    use graywire_wire::FrameKind;
    use graywire_wire::datagram::Envelope;
    use graywire_wire::frame::{Frame, seal_on_path};

    use super::super::batch::{Batch, DatagramPath};
    use super::*;

    /// Sends one batch with a frame on each of `paths`, and says which of them left from the same port as `like`.
    fn sent_like(ports: &SourcePorts, paths: &[u8], like: Option<u8>) -> Vec<u8> {
        let first = DatagramSocket::bind(([127, 0, 0, 2], 0).into()).unwrap();
        let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
        peer.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        let to = DatagramPath { to: peer.local_addr().unwrap(), max_bytes: usize::MAX };
        let (mut batch, mut unsent) =
            (Batch::new(Envelope::default(), 1472, 1454, 1), paths.iter());
        batch.fill(ports, |out| {
            let length = seal_on_path(out, FrameKind::Ack, *unsent.next()?, 0, 1, 8);
            Some((Some(to), (1, length).into()))
        });
        batch.send(&first, ports);

        let (mut arrived, mut datagram) = (Vec::new(), [0; 1472]);
        while arrived.len() < paths.len() {
            let (length, from) = peer.recv_from(&mut datagram).unwrap();
            assert_eq!(from.ip(), IpAddr::from([127, 0, 0, 2]));
            let frames = Envelope::open(&datagram[..length]).unwrap().1;
            arrived.extend(frames.map(|it| (Frame::parse(it).unwrap().path, from.port())));
        }
        arrived.sort_unstable();
        let port = arrived.iter().find(|it| Some(it.0) == like).map(|it| it.1);
        let port = port.unwrap_or(first.address().unwrap().port());
        arrived.into_iter().filter(|it| it.1 == port).map(|it| it.0).collect()
    }

    #[test]
    fn each_path_leaves_from_a_port_of_its_own() {
        let (paths, all) = ([1, 0, 2, 17, 16, 1], || SourcePorts::on([127, 0, 0, 2].into()));
        assert_eq!(sent_like(&all(), &paths, None), [0, 16]);
        assert_eq!(sent_like(&all(), &paths, Some(1)), [1, 1, 17]);
        assert_eq!(sent_like(&SourcePorts::default(), &paths, None), [0, 1, 1, 2, 16, 17]);
    }

    #[test]
    fn threads_share_their_ports_at_each_address() {
        let mut threads = vec![SourcePorts::on([127, 0, 0, 2].into()); 2];
        for ip in [2, 3, 2].map(|last| IpAddr::from([127, 0, 0, last])) {
            let opened = Vec::from_iter(threads.iter_mut().map(|ports| {
                ports.move_to(ip);
                ports.socket(&DatagramSocket::bind((ip, 0).into()).unwrap(), 5).address().unwrap()
            }));
            assert!(opened[0] == opened[1] && opened[0].ip() == ip);
        }
    }
}
