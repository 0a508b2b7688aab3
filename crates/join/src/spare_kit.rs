//! A copy of the [`Kit`] that a new rank can take from one that is paused.
//!
//! Only a store daemon answers at the door, and only a running rank starts a daemon. So each rank
//! leaves the key and its files' numbers unread in a socket, and says in an abstract name where that
//! is. To take them needs the right to trace that rank, and a view of its process id. The files are
//! not sent there, since Linux limits how many a user may have in flight.

use std::io::{self, Write};
use std::net::Shutdown;
use std::os::fd::{AsRawFd, RawFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram, UnixStream};

use graywire_os::fork::Unshared;
use graywire_os::host::digest;
use graywire_os::local::{is_same_user, sockets};
use graywire_wire::Key;
use rustix::net::{RecvFlags, recv};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::kit::Kit;

pub struct SpareKit {
    _parcel: Unshared<UnixStream>,
    _sign: Unshared<UnixDatagram>,
}

impl SpareKit {
    pub fn leave(kit: &Kit, door: &str) -> io::Result<Self> {
        let (mut sender, parcel) = UnixStream::pair()?;
        let parcel = Unshared::new(parcel);
        let note = (kit.key.0, kit.files().map(|it| it.as_raw_fd()));
        sender.write_all(&postcard::to_stdvec(&note).map_err(io::Error::other)?)?;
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
            let copy = |number| pidfd_getfd(&process, number, PidfdGetfdFlags::empty()).ok();
            let (parcel, mut note) = (copy(number.parse().ok()?).filter(is_same_user)?, [0; 32]);
            let (length, _) =
                recv(parcel, &mut note, RecvFlags::PEEK | RecvFlags::DONTWAIT).ok()?;
            let (key, numbers): ([u8; 16], [RawFd; 3]) =
                postcard::from_bytes(&note[..length]).ok()?;
            let [first, second, third] = numbers.map(copy);
            let kit = Kit::of(Key(key), [first?, second?, third?]);
            // A rank takes its sign down before it closes the files, whose numbers may then be reused.
            let is_current = sockets(&prefix).ok()?.contains(&name);
            let has_door = kit.door.local_addr().ok()?.as_abstract_name()? == door.as_bytes();
            (is_current && has_door).then_some(kit)
        })
    }
}

fn signs(door: &str) -> String {
    format!("gw-kit/{:016x}/", digest(door.as_bytes()))
}
