//! A copy of the [`Kit`] that a new rank can take from one that is paused.
//!
//! Only a store daemon answers at the door, and only a running rank starts a daemon. So each rank
//! leaves the kit unread in a socket, and says in an abstract name where that is. To take it needs
//! the right to trace that rank, and a view of its process id.

use std::io;
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram, UnixStream};

use graywire_os::fork::Unshared;
use graywire_os::host::digest;
use graywire_os::local::{is_same_user, sockets};
use rustix::net::RecvFlags;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::kit::Kit;

pub struct SpareKit {
    _parcel: Unshared<UnixStream>,
    _sign: Unshared<UnixDatagram>,
}

impl SpareKit {
    pub fn leave(kit: &Kit, door: &str) -> io::Result<Self> {
        let (sender, parcel) = UnixStream::pair()?;
        let parcel = Unshared::new(parcel);
        kit.send(&sender)?;
        let name = format!("{}{}/{}", signs(door), std::process::id(), parcel.as_raw_fd());
        let sign = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(name)?)?;
        // Nothing serves it, so it must take neither connections nor data.
        sign.shutdown(Shutdown::Read)?;
        Ok(Self { _parcel: parcel, _sign: Unshared::new(sign) })
    }

    /// The kit of this `door`, from any rank that has it. Anyone may have put up a sign.
    pub fn take(door: &str) -> Option<Kit> {
        let prefix = signs(door);
        sockets(&prefix).ok()?.into_iter().find_map(|name| {
            let (pid, number) = name.strip_prefix(&prefix)?.split_once('/')?;
            let pid = Pid::from_raw(pid.parse().ok().filter(|&it: &i32| it > 0)?)?;
            let process = pidfd_open(pid, PidfdFlags::empty()).ok()?;
            let parcel = pidfd_getfd(process, number.parse().ok()?, PidfdGetfdFlags::empty());
            let parcel = parcel.ok().filter(is_same_user)?;
            let kit = Kit::read(parcel, RecvFlags::PEEK | RecvFlags::DONTWAIT).ok()?;
            (kit.door.local_addr().ok()?.as_abstract_name()? == door.as_bytes()).then_some(kit)
        })
    }
}

fn signs(door: &str) -> String {
    format!("gw-kit/{:016x}/", digest(door.as_bytes()))
}
