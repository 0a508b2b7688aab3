//! Chooses ports: from `GRAYWIRE_PORTS` if that is set, and otherwise as the kernel likes.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;

/// How many of the kernel's choices on one address are tried on the others.
const KERNEL_CHOICES: usize = 64;

/// Binds one port on all of `addresses`, so that peers need be told only one number. `bind` returns a socket and its port.
pub fn bind_all<T>(
    addresses: &[IpAddr],
    range: Option<&RangeInclusive<u16>>,
    bind: impl Fn(SocketAddr) -> io::Result<(T, u16)>,
) -> io::Result<(Vec<T>, u16)> {
    let mut candidates = range.map_or(vec![0; KERNEL_CHOICES], |it| it.clone().collect());
    // A machine's ranks begin at different places, and a replacement seldom gets its predecessor's port.
    let first = std::process::id() as usize % candidates.len().max(1);
    candidates.rotate_left(first);
    for mut port in candidates {
        let each = addresses.iter().map(|&address| {
            let socket;
            (socket, port) = bind((address, port).into())?;
            Ok(socket)
        });
        match each.collect::<io::Result<_>>() {
            Err(error) if error.kind() == ErrorKind::AddrInUse => {}
            sockets => return Ok((sockets?, port)),
        }
    }
    let problem = range.map_or("no port is free on all the interfaces".into(), |range| {
        format!(
            "no port of GRAYWIRE_PORTS={}-{} is free; each rank of a machine needs two, and one for each further worker",
            range.start(),
            range.end()
        )
    });
    Err(io::Error::new(ErrorKind::AddrInUse, problem))
}

/// Binds one port on one address.
pub fn bind_one<T>(
    address: IpAddr,
    range: Option<&RangeInclusive<u16>>,
    bind: impl Fn(SocketAddr) -> io::Result<T>,
) -> io::Result<T> {
    let (mut sockets, _) = bind_all(&[address], range, |at| Ok((bind(at)?, at.port())))?;
    sockets.pop().ok_or(ErrorKind::NotFound.into())
}
