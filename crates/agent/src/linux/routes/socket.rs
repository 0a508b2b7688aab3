//! Asks rtnetlink for its lists, has it make changes, and hears of others' changes.

use std::io::{self, Read};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use nix::sys::socket::{NetlinkAddr, bind};
use socket2::{Domain, Socket, Type};

use crate::linux::netlink::{HEADER_BYTES, messages, word};

/// The most changes in one call. A socket's default buffers hold them, and a refusal of each.
const BATCH: usize = 64;
/// The most that the kernel puts in one datagram of a list.
const DATAGRAM_BYTES: usize = 32 << 10;
const RTMGRP_NEXTHOP: u32 = 1 << 31;

fn open() -> io::Result<Socket> {
    Socket::new(Domain::from(libc::AF_NETLINK), Type::RAW, None)
}

fn append(bytes: &mut Vec<u8>, kind: u16, flags: i32, number: usize, body: &[u8]) {
    bytes.extend(((HEADER_BYTES + body.len()) as u32).to_ne_bytes());
    bytes.extend(kind.to_ne_bytes());
    bytes.extend(((libc::NLM_F_REQUEST | flags) as u16).to_ne_bytes());
    bytes.extend([number as u32, 0].into_iter().flat_map(u32::to_ne_bytes));
    bytes.extend(body);
}

/// From the body of an `NLMSG_ERROR` or an `NLMSG_DONE`.
fn outcome(body: &[u8]) -> io::Result<()> {
    match word(body).unwrap_or(0) as i32 {
        0 => Ok(()),
        code => Err(io::Error::from_raw_os_error(code.wrapping_neg())),
    }
}

/// Gives `take` the body of each message in a list, and keeps none.
pub fn list(kind: u16, header: &[u8], mut take: impl FnMut(&[u8])) -> io::Result<()> {
    let (mut socket, mut bytes) = (open()?, Vec::new());
    append(&mut bytes, kind, libc::NLM_F_DUMP, 0, header);
    socket.send(&bytes)?;
    bytes.resize(DATAGRAM_BYTES, 0);
    loop {
        let length = socket.read(&mut bytes)?;
        for (kind, body) in messages(&bytes[..length]) {
            match i32::from(kind) {
                libc::NLMSG_DONE | libc::NLMSG_ERROR => return outcome(body),
                _ => take(body),
            }
        }
    }
}

/// Makes many changes in few calls. Returns the place of each that was refused, and why.
pub fn change(
    kind: u16,
    flags: i32,
    bodies: impl Iterator<Item = Vec<u8>>,
) -> io::Result<Vec<(usize, io::Error)>> {
    let (mut socket, mut bodies) = (open()?, bodies.enumerate().peekable());
    let (mut answer, mut refusals) = (vec![0; DATAGRAM_BYTES], Vec::new());
    socket.set_nonblocking(true)?;
    while bodies.peek().is_some() {
        let mut bytes = Vec::new();
        for (number, body) in bodies.by_ref().take(BATCH) {
            append(&mut bytes, kind, flags, number, &body);
            if bytes.len() >= DATAGRAM_BYTES {
                break;
            }
        }
        // The kernel has queued its refusals by the time that this returns, and says nothing else.
        socket.send(&bytes)?;
        loop {
            let length = match socket.read(&mut answer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => break,
                length => length?,
            };
            let number = word(&answer[8..]).unwrap_or(0) as usize;
            let refused = messages(&answer[..length]).filter_map(|(_, it)| outcome(it).err());
            refusals.extend(refused.map(|error| (number, error)));
        }
    }
    Ok(refusals)
}

/// Readable once a route, a next hop or a link has changed.
pub struct Notices(Socket);

impl Notices {
    pub fn open() -> io::Result<Self> {
        let socket = open()?;
        let groups = libc::RTMGRP_LINK | libc::RTMGRP_IPV4_ROUTE | libc::RTMGRP_IPV6_ROUTE;
        bind(socket.as_raw_fd(), &NetlinkAddr::new(0, groups as u32 | RTMGRP_NEXTHOP))?;
        socket.set_nonblocking(true).map(|()| Self(socket))
    }

    /// Whether anything has changed since the last call. An overflow is such news too.
    pub fn take(&self) -> bool {
        let is_news = |_: &_| match (&self.0).read(&mut [0]) {
            Ok(_) => true,
            Err(error) => error.raw_os_error() == Some(libc::ENOBUFS),
        };
        // More than the socket holds, so that a flood cannot keep it here.
        (0..4096).take_while(is_news).count() > 0
    }
}

impl AsFd for Notices {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}
