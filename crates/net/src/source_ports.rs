//! More source ports for a NIC, so that a flow can leave a gray spine, as in PLB (Qureshi et al., SIGCOMM 2022).
//!
//! A plain switch cannot read a frame's path, but it chooses a spine by a hash of the addresses and ports. So each
//! path has a socket of its own, which is opened when a frame first asks for it. These only send: nobody looks at
//! where a datagram came from, and answers go to the NIC's first socket.

use std::cell::OnceCell;

use graywire_wire::datagram::SOURCE_PORTS;

use super::socket::DatagramSocket;

/// By default there are none, and every path leaves by the first socket.
#[derive(Default)]
pub struct SourcePorts(Vec<OnceCell<Option<DatagramSocket>>>);

impl SourcePorts {
    pub fn all() -> Self {
        Self((1..SOURCE_PORTS).map(|_| OnceCell::new()).collect())
    }

    /// Which port a frame on `path` leaves from. Zero is the first socket's.
    pub fn index_of(&self, path: u8) -> usize {
        usize::from(path) % (1 + self.0.len())
    }

    /// The socket of that `index`, or `first` if no other could be opened.
    pub fn socket<'a>(&'a self, first: &'a DatagramSocket, index: usize) -> &'a DatagramSocket {
        let other = index
            .checked_sub(1)
            .and_then(|at| self.0[at].get_or_init(|| first.on_another_port().ok()).as_ref());
        other.inspect(|other| other.leave_as(first)).unwrap_or(first)
    }

    /// For when the NIC's address has changed.
    pub fn close(&mut self) {
        self.0.fill_with(OnceCell::new);
    }
}

#[cfg(test)]
mod tests {
    use std::net::{IpAddr, UdpSocket};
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
        let paths = [1, 0, 2, 17, 16, 1];
        assert_eq!(sent_like(&SourcePorts::all(), &paths, None), [0, 16]);
        assert_eq!(sent_like(&SourcePorts::all(), &paths, Some(1)), [1, 1, 17]);
        assert_eq!(sent_like(&SourcePorts::default(), &paths, None), [0, 1, 1, 2, 16, 17]);
    }
}
