//! Datagrams over libfabric (OpenFabrics Interfaces), which is loaded at run time.
//!
//! This uses a reliable unconnected endpoint (`FI_EP_RDM`) of a provider that has IP addresses, such as `tcp`.
//! It promises only what UDP does, since a provider may take minutes to give up on a dead path, and cannot be made to let
//! go of a buffer sooner. So every datagram is in memory of the endpoint's own, each peer has a bounded queue, and what
//! does not fit or cannot be sent is dropped. Acknowledgements and failover are left to the layers above.

// It calls a C library.
#![allow(unsafe_code)]

mod abi;
mod imports;
mod raw;
mod signing;
mod tcp;

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, Instant};

use graywire_transport::{Block, Heap};
use raw::RawEndpoint;
use rustc_hash::FxHashMap;
use tcp::TcpSockets;

/// The largest datagram.
pub const MAX_BYTES: usize = 64 << 10;
/// How much may be on its way to one peer.
pub const QUEUE_BYTES: usize = 4 << 20;
/// How many datagrams of one peer the provider is given at once, so that dead ones cannot fill its queue.
const POSTED_SENDS: usize = 16;
/// Besides one for each peer, whose path may die in mid-datagram. The provider then keeps that buffer for minutes.
const POSTED_RECEIVES: usize = 16;
/// `ofi_rxm`'s default, and room for the header that its older versions count in that.
const RXM_BUFFER_BYTES: usize = 16 << 10;
const RXM_HEADER_BYTES: usize = 128;
/// Datagrams that have waited this long are dropped. Each try dials their peer again, which may have gone for good.
const MOST_WAIT: Duration = Duration::from_secs(1);

/// One NIC's endpoint.
pub struct Endpoint {
    tcp: Option<TcpSockets>,
    /// It is dropped after `tcp`, and before the buffers that it may be using.
    raw: RawEndpoint,
    peers: FxHashMap<SocketAddr, Peer>,
    /// The peers that have datagrams waiting.
    backlogged: BTreeSet<SocketAddr>,
    /// What the provider has, by context.
    posted: FxHashMap<usize, Posted>,
    receives: usize,
    /// Never zero, which is the context of an error that belongs to no operation.
    next_context: usize,
}

enum Posted {
    Send(SocketAddr, Vec<u8>),
    Receive(Box<dyn Block>),
}

struct Peer {
    number: Option<u64>,
    waiting: VecDeque<Vec<u8>>,
    /// Since when the provider has taken none of them.
    refused_since: Option<Instant>,
    posted: usize,
    /// The size of all those that are waiting or posted.
    bytes: usize,
}

impl Endpoint {
    /// Listens on `address`, whose port may be zero.
    pub fn open(provider: &str, address: SocketAddr) -> io::Result<Self> {
        let raw = RawEndpoint::open(provider, address)?;
        Ok(Self {
            tcp: TcpSockets::of(raw.address()?)?,
            raw,
            peers: FxHashMap::default(),
            backlogged: BTreeSet::new(),
            posted: FxHashMap::default(),
            receives: 0,
            next_context: 1,
        })
    }

    /// From now on, talks only to endpoints that have been given the same `secret`. Call it before anything else, and
    /// again to change the secret. `false` if the provider does not use TCP, and so cannot be closed to strangers.
    pub fn require(&mut self, secret: [u8; 16]) -> io::Result<bool> {
        self.tcp.iter_mut().try_for_each(|it| it.require(secret))?;
        Ok(self.tcp.is_some())
    }

    /// Where it listens.
    pub fn address(&self) -> io::Result<SocketAddr> {
        self.raw.address()
    }

    /// The largest datagram that the provider sends as one message, which callers should keep to. `ofi_rxm` cuts
    /// up longer ones, and in libfabric 1.17 it then crashes if it is closed while a part has yet to come.
    pub fn whole_bytes(&self) -> usize {
        let asked = std::env::var("FI_OFI_RXM_BUFFER_SIZE").ok().and_then(|it| it.parse().ok());
        let rxm_bytes = asked.unwrap_or(RXM_BUFFER_BYTES).saturating_sub(RXM_HEADER_BYTES);
        if self.raw.is_rxm { rxm_bytes.clamp(1 << 10, MAX_BYTES) } else { MAX_BYTES }
    }

    /// Queues a datagram, or drops it. [`flush`](Self::flush) must follow.
    pub fn send(&mut self, to: SocketAddr, datagram: Vec<u8>) {
        let peer = self.peers.entry(to).or_insert_with(|| Peer {
            number: self.raw.insert(to),
            waiting: VecDeque::new(),
            refused_since: None,
            posted: 0,
            bytes: 0,
        });
        if datagram.len() <= MAX_BYTES && peer.bytes + datagram.capacity() <= QUEUE_BYTES {
            peer.bytes += datagram.capacity();
            peer.waiting.push_back(datagram);
            self.backlogged.insert(to);
        }
    }

    /// Gives the provider what it will take. It takes nothing for a peer to which it is still connecting.
    pub fn flush(&mut self) {
        let Self { raw, tcp, peers, backlogged, posted, next_context, .. } = self;
        backlogged.retain(|to| {
            let Some(peer) = peers.get_mut(to) else { return false };
            while peer.posted < POSTED_SENDS
                && let Some(datagram) = peer.waiting.pop_front()
            {
                // SAFETY: if the provider takes it, it is kept in `posted`, untouched, until it completes.
                let send = |to| unsafe { raw.send(&datagram, to, *next_context) };
                match TcpSockets::cover(tcp, || peer.number.map(send)) {
                    Some(0) => {
                        peer.refused_since = None;
                        posted.insert(*next_context, Posted::Send(*to, datagram));
                        (*next_context, peer.posted) = (*next_context + 1, peer.posted + 1);
                    }
                    Some(abi::AGAIN) => {
                        peer.waiting.push_front(datagram);
                        if peer.refused_since.get_or_insert_with(Instant::now).elapsed() > MOST_WAIT
                        {
                            peer.bytes -=
                                peer.waiting.drain(..).map(|it| it.capacity()).sum::<usize>();
                            peer.refused_since = None;
                        }
                        break;
                    }
                    _ => peer.bytes -= datagram.capacity(),
                }
            }
            !peer.waiting.is_empty()
        });
    }

    /// Gives `take` a few of the datagrams that have arrived, each at the start of its own block of `heap`, and says
    /// whether there may be more.
    pub fn receive(
        &mut self,
        heap: &dyn Heap,
        mut take: impl FnMut(Box<dyn Block>, usize),
    ) -> bool {
        while self.receives < POSTED_RECEIVES + self.peers.len() {
            let mut block = heap.allocate(MAX_BYTES);
            // SAFETY: if the provider takes it, it is kept in `posted`, untouched, until it completes.
            if unsafe { self.raw.post_receive((*block).as_mut(), self.next_context) } != 0 {
                break;
            }
            self.posted.insert(self.next_context, Posted::Receive(block));
            (self.next_context, self.receives) = (self.next_context + 1, self.receives + 1);
        }
        let mut ended = Default::default();
        let count = TcpSockets::cover(&mut self.tcp, || self.raw.poll(&mut ended));
        for &abi::Completion { context, bytes, .. } in &ended[..count] {
            match self.posted.remove(&context) {
                Some(Posted::Receive(block)) => {
                    self.receives -= 1;
                    if (1..=MAX_BYTES).contains(&bytes) {
                        take(block, bytes);
                    }
                }
                Some(Posted::Send(to, datagram)) => {
                    if let Some(peer) = self.peers.get_mut(&to) {
                        (peer.posted, peer.bytes) =
                            (peer.posted - 1, peer.bytes - datagram.capacity());
                    }
                }
                None => {}
            }
        }
        count > 0
    }

    /// Whether it is safe to sleep until the descriptor is readable.
    pub fn may_sleep(&mut self) -> bool {
        self.receives >= POSTED_RECEIVES && self.raw.try_wait()
    }
}

impl AsFd for Endpoint {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.raw.as_fd()
    }
}

#[cfg(test)]
mod tests;
