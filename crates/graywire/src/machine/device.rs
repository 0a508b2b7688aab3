//! Names an interface alike in all the processes of its network namespace, and in no other's.

#![allow(unsafe_code)]

use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixDatagram;

use graywire_net::interface::Interface;
use graywire_os::host;
use nix::ifaddrs::getifaddrs;

/// Stands for one interface in one network namespace.
pub type Device = u64;

/// Those of `interfaces`, but for loopback. A card that is replaced is a new device.
pub fn of(interfaces: &[Interface]) -> io::Result<Vec<Device>> {
    let namespace = (host::network_namespace(), cookie()?);
    let entries = Vec::from_iter(getifaddrs()?);
    let device = |interface: &Interface| {
        // A name may be a label such as `eth0:1`.
        let name = interface.name.split(':').next().unwrap_or_default();
        let mut own = entries.iter().filter(|it| it.interface_name == name);
        let hardware = own.find_map(|it| it.address?.as_link_addr()?.addr());
        host::digest(format!("{namespace:?} {name} {hardware:?}").as_bytes())
    };
    Ok(interfaces.iter().filter(|it| !it.address.is_loopback()).map(device).collect())
}

/// A later namespace may get this one's inode, but never its cookie. Before Linux 5.14 it is zero.
fn cookie() -> io::Result<u64> {
    let (socket, mut cookie, mut length) = (UnixDatagram::unbound()?, 0_u64, 8);
    let (level, name) = (libc::SOL_SOCKET, libc::SO_NETNS_COOKIE);
    // SAFETY: the kernel writes at most `length` bytes, which is the size of `cookie`.
    unsafe {
        libc::getsockopt(socket.as_raw_fd(), level, name, (&raw mut cookie).cast(), &raw mut length)
    };
    Ok(cookie)
}
