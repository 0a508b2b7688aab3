//! The socket on one NIC by which sessions are proposed and answered.

use std::io;
use std::net::{SocketAddr, UdpSocket};

use crate::fork::Unshared;
use crate::net::interface::Interface;
use crate::net::socket::DatagramSocket;

pub(super) struct Greeter {
    /// A duplicate of `options`, for plain datagrams.
    pub socket: Unshared<UdpSocket>,
    options: DatagramSocket,
    /// The interface that it keeps to, if the process has several.
    interface: Option<String>,
}

impl Greeter {
    /// Also returns its port.
    pub fn bind(address: SocketAddr, interfaces: &[Interface]) -> io::Result<(Self, u16)> {
        let options = DatagramSocket::bind(address)?;
        let own = interfaces.iter().find(|it| it.address == address.ip() && interfaces.len() > 1);
        let (socket, port) = (Unshared::new(options.for_probing()?), options.address()?.port());
        socket.set_nonblocking(true)?;
        Ok((Self { socket, options, interface: own.map(|it| it.name.clone()) }, port))
    }

    /// `here` is all of the machine's interfaces, since a datagram for one of those must be free to loop back.
    pub fn send(&self, datagram: &[u8], to: SocketAddr, here: &[Interface]) {
        let is_here = here.iter().any(|it| it.address == to.ip());
        self.options.leave_by(self.interface.as_deref().filter(|_| !is_here));
        // It is sent again if it is lost.
        let _ = self.socket.send_to(datagram, to);
    }
}
