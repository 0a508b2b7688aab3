//! Lets a launcher follow its ranks' progress, whatever program they run.
//!
//! If `GRAYWIRE_FEED` holds an address, a rank sends its engine's events there, one to a datagram
//! and under the job's key. It never waits, so a launcher that falls far behind misses some.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};

use graywire_engine::Event;
use graywire_os::tuning::QUEUE_BYTES;
use graywire_wire::{Key, Rank, Time, datagram};
use nix::sys::socket::{setsockopt, sockopt};

const VARIABLE: &str = "GRAYWIRE_FEED";
const PURPOSE: &str = "feed";

/// A launcher's end of the feed. It listens on loopback, on a thread of its own, until dropped.
#[derive(Debug)]
pub struct Feed {
    socket: UdpSocket,
    address: SocketAddr,
}

impl Feed {
    /// Gives `on_event` each authentic event, with its rank and its time by [`now`](crate::now).
    pub fn listen(
        key: Key,
        mut on_event: impl FnMut(Rank, Time, Event) + Send + 'static,
    ) -> io::Result<Self> {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        setsockopt(&socket, sockopt::RcvBuf, &QUEUE_BYTES)?;
        let (address, receiver) = (socket.local_addr()?, socket.try_clone()?);
        std::thread::spawn(move || {
            let mut buffer = vec![0; datagram::MAX_BYTES];
            while let Ok((length, from)) = receiver.recv_from(&mut buffer) {
                if from == address {
                    return;
                }
                if let Some((tag, body)) = buffer[..length].split_first_chunk()
                    && u64::from_le_bytes(*tag) == key.tag(PURPOSE, &[body])
                    && let Ok((rank, at, event)) = postcard::from_bytes(body)
                {
                    on_event(rank, at, event);
                }
            }
        });
        Ok(Self { socket, address })
    }

    /// The variable that makes a rank send here.
    pub fn variable(&self) -> (&'static str, String) {
        (VARIABLE, self.address.to_string())
    }
}

impl Drop for Feed {
    /// A datagram from the socket to itself ends the thread.
    fn drop(&mut self) {
        let _ = self.socket.send_to(&[], self.address);
    }
}

/// An observer that feeds the launcher, if it asked. A rank does as well without.
pub(crate) fn observer(rank: Rank, key: Option<Key>) -> Option<impl FnMut(Time, &Event) + Send> {
    let launcher: SocketAddr = std::env::var(VARIABLE).ok()?.parse().ok()?;
    let key = key?;
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).ok()?;
    socket.set_nonblocking(true).ok()?;
    Some(move |at: Time, event: &Event| {
        if !matches!(event, Event::Held { .. })
            && let Ok(body) = postcard::to_allocvec(&(rank, at, event))
        {
            let tag = key.tag(PURPOSE, &[&body]).to_le_bytes();
            let _ = socket.send_to(&[&tag[..], &body].concat(), launcher);
        }
    })
}
