//! Follows each real interface's carrier signal, which the kernel reports by rtnetlink, and notices a new address.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use graywire_net::interface::{self, Interface};
use graywire_os::fork::Unshared;
use graywire_os::inbox::Inbox;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::socket::{
    AddressFamily, MsgFlags, NetlinkAddr, SockFlag, SockProtocol, SockType, bind, recv, socket,
};

use crate::Sighting;

pub struct CarrierMonitor {
    notices: OwnedFd,
    /// Each interface as it was when last looked at.
    links: Vec<Interface>,
}

impl CarrierMonitor {
    /// Watches `interfaces`, if any is real and the kernel allows it.
    pub fn of(interfaces: &[Interface]) -> Option<Self> {
        let is_up = |it: &Interface| Interface { has_carrier: true, ..it.clone() };
        let links: Vec<_> = interfaces.iter().map(is_up).collect();
        links.iter().find(|it| !it.address.is_loopback())?;
        let flags = SockFlag::SOCK_CLOEXEC | SockFlag::SOCK_NONBLOCK;
        let notices =
            socket(AddressFamily::Netlink, SockType::Raw, flags, SockProtocol::NetlinkRoute)
                .ok()?;
        let groups = libc::RTMGRP_LINK | libc::RTMGRP_IPV4_IFADDR | libc::RTMGRP_IPV6_IFADDR;
        bind(notices.as_raw_fd(), &NetlinkAddr::new(0, groups as u32)).ok()?;
        Some(Self { notices, links })
    }

    /// Serves on a thread until what this returns is dropped. Nothing waits for that thread, since a look at the
    /// interfaces waits for whoever is changing any network of the machine.
    pub fn spawn(
        mut self,
        inbox: Arc<Inbox<impl From<Sighting> + Send + 'static>>,
    ) -> io::Result<Unshared<UnixStream>> {
        let (presence, owner) = UnixStream::pair()?;
        let (presence, owner) = (Unshared::new(presence), Unshared::new(owner));
        let serve = move || {
            // Addresses may have changed before there were notices of that, as while the process waited for its job.
            self.follow_addresses(&interface::all(), &inbox);
            loop {
                let mut polled =
                    [owner.as_fd(), self.as_fd()].map(|it| PollFd::new(it, PollFlags::POLLIN));
                let _ = poll(&mut polled, PollTimeout::NONE);
                match polled.map(|it| it.any().unwrap_or(true)) {
                    [true, _] => return,
                    [_, true] => self.serve(&inbox),
                    _ => {}
                }
            }
        };
        std::thread::Builder::new().name("graywire-links".into()).spawn(serve)?;
        Ok(presence)
    }

    /// Learns which family each of the `interfaces` now waits for, and says whether that is news.
    pub fn await_like(&mut self, interfaces: &[Interface]) -> bool {
        self.links.iter_mut().zip(interfaces).fold(false, |is_news, (link, new)| {
            let old = (link.address, link.awaits_ipv4);
            (link.address, link.awaits_ipv4) = (new.address, new.awaits_ipv4);
            is_news || old != (new.address, new.awaits_ipv4)
        })
    }

    fn follow_addresses(&mut self, interfaces: &[Interface], inbox: &Inbox<impl From<Sighting>>) {
        for (index, link) in self.links.iter_mut().enumerate() {
            if let Some(new) = link.renumbered(interfaces) {
                link.address = new.address;
                inbox.post(Sighting::Renumbered(index, new.address));
            }
        }
    }

    /// A notice is only a prompt to look again, so that none need be parsed and none can be missed.
    pub fn serve(&mut self, inbox: &Inbox<impl From<Sighting>>) {
        while recv(self.notices.as_raw_fd(), &mut [0; 1], MsgFlags::empty()).is_ok() {}
        let interfaces = interface::all();
        self.follow_addresses(&interfaces, inbox);
        for (index, link) in self.links.iter_mut().enumerate() {
            let is_up = link.address.is_loopback()
                || interfaces.iter().any(|it| it.address == link.address && it.has_carrier);
            if !interfaces.is_empty() && std::mem::replace(&mut link.has_carrier, is_up) != is_up {
                inbox.post(Sighting::Carrier(index, is_up));
            }
        }
    }
}

impl AsFd for CarrierMonitor {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.notices.as_fd()
    }
}
