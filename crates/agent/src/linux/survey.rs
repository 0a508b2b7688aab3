//! Lists the machine's interfaces and addresses whenever they change. That waits for a [lock](super::counters) of the
//! kernel's, which is busiest just then, so it is done on a thread of its own.

use std::io::{self, Read};
use std::net::IpAddr;
use std::os::fd::AsRawFd;
use std::sync::mpsc;
use std::time::Duration;

use nix::sys::socket::{NetlinkAddr, bind};
use socket2::{Domain, Socket, Type};

use super::netlink::{Interface, Netlink};
use crate::log;

/// Not every change brings a notice, and a listing may fail.
pub const INTERVAL: Duration = Duration::from_secs(8);

pub struct Survey {
    pub interfaces: Vec<Interface>,
    /// Those that others could reach, each with its interface.
    pub addresses: Vec<(String, IpAddr)>,
}

/// The first comes at once. The thread ends some time after the receiver is dropped.
pub fn start() -> io::Result<mpsc::Receiver<Survey>> {
    let (mut netlink, notices) =
        (Netlink::open()?, Socket::new(Domain::from(libc::AF_NETLINK), Type::RAW, None)?);
    let groups = libc::RTMGRP_LINK | libc::RTMGRP_IPV4_IFADDR | libc::RTMGRP_IPV6_IFADDR;
    bind(notices.as_raw_fd(), &NetlinkAddr::new(0, groups as u32))?;
    notices.set_read_timeout(Some(INTERVAL))?;
    let (results, surveys) = mpsc::sync_channel(1);
    let _ = results.send(take(&mut netlink)?);
    let watch = move || {
        loop {
            // A notice is only a prompt, so none need be parsed.
            let _ = (&notices).read(&mut [0]);
            while notices
                .recv_with_flags(&mut [std::mem::MaybeUninit::uninit()], libc::MSG_DONTWAIT)
                .is_ok()
            {}
            match take(&mut netlink).map(|survey| results.send(survey)) {
                Ok(Ok(())) => {}
                Ok(Err(_)) => return,
                Err(error) => log(format_args!("cannot list the interfaces: {error}")),
            }
        }
    };
    std::thread::Builder::new().name("survey".into()).spawn(watch)?;
    Ok(surveys)
}

fn take(netlink: &mut Netlink) -> io::Result<Survey> {
    Ok(Survey { interfaces: netlink.interfaces()?, addresses: addresses() })
}

fn addresses() -> Vec<(String, IpAddr)> {
    let entries = nix::ifaddrs::getifaddrs().into_iter().flatten();
    let named = entries.filter_map(|entry| {
        let address = entry.address?;
        let v6 =
            address.as_sockaddr_in6().map(|it| it.ip()).filter(|it| !it.is_unicast_link_local());
        let ip = address.as_sockaddr_in().map(|it| IpAddr::from(it.ip())).or(v6.map(Into::into))?;
        // An IPv4 address may have a label, as in `eth0:1`.
        Some((entry.interface_name.split(':').next()?.to_owned(), ip))
    });
    named.filter(|(_, ip)| !ip.is_loopback()).collect()
}
