//! How a session starts. The listener's *handle* reaches the other process by some means of its caller's. That process
//! sends a greeting to every address in it until one is answered, and each side then knows the other's sockets.
//! A side whose sockets have moved greets the other again, in the same way.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use graywire_engine::{Config, Detection, Interfaces, Network, NicMap, Policy};
use graywire_join::membership;
use graywire_net::interface::same_subnet;
use graywire_os::host;
use graywire_plan::Layout;
use graywire_rdma::rendezvous::PeerId;
use graywire_wire::{Key, Rank};
use serde::{Deserialize, Serialize};

use crate::{CarrierKind, Error};

/// The size of a handle, which is NCCL's limit.
pub const HANDLE_BYTES: usize = 128;
/// The two ranks of a session.
pub(super) const SENDER: Rank = 0;
pub(super) const RECEIVER: Rank = 1;
const MOST_NICS: usize = 64;
/// What a link of IPv4's least MTU carries, in round numbers.
const LEAST_DATAGRAM_BYTES: usize = 512;

/// The rail that a session keeps to while that is healthy. With none, it uses them all alike.
pub(super) type Near = Option<u8>;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Handle {
    /// It is first, and of a fixed size, so that every build can read it.
    pub build: [u8; 8],
    /// The listening process's own, from which the keys of its sessions are derived.
    pub secret: [u8; 16],
    pub connection: u64,
    pub near: Near,
    pub port: u16,
    /// As many of its addresses as fit: 16 of IPv4, or 5 of IPv6. A session uses all its NICs nonetheless.
    pub addresses: Vec<IpAddr>,
}

/// A listener to connect to, and the traffic class to do it in.
#[derive(Clone)]
pub(super) struct Target {
    pub handle: Handle,
    pub class: u8,
}

impl Target {
    /// What the connections of one session have in common.
    pub fn session(&self) -> ([u8; 16], u8, Near) {
        (self.handle.secret, self.class, self.handle.near)
    }
}

fn own_build() -> [u8; 8] {
    host::digest(graywire_join::BUILD.as_bytes()).to_le_bytes()
}

impl Handle {
    pub fn new(secret: Key, port: u16, addresses: Vec<IpAddr>) -> Self {
        Self { build: own_build(), secret: secret.0, connection: 0, near: None, port, addresses }
    }

    pub fn encode(mut self) -> [u8; HANDLE_BYTES] {
        let mut bytes = [0; HANDLE_BYTES];
        while postcard::to_slice(&self, &mut bytes).is_err() && self.addresses.pop().is_some() {}
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Error> {
        let handle = postcard::from_bytes::<Self>(bytes).ok();
        handle.filter(|it| it.build == own_build() && !it.addresses.is_empty()).ok_or_else(|| {
            Error::Start(format!(
                "the peer does not run this build, which is {}",
                graywire_join::BUILD
            ))
        })
    }

    /// The key of greetings to this listener. A handle travels in the clear, so a job's key is mixed in if it has one.
    pub fn key(&self, job_key: Option<Key>) -> Key {
        derive(Key(self.secret), &job_key.map_or([0; 16], |key| key.0))
    }
}

fn derive(key: Key, label: &[u8]) -> Key {
    let [low, high] = [0, 1].map(|half| u128::from(key.tag("session", &[&[half], label])));
    Key((high << 64 | low).to_le_bytes())
}

/// What one side says of itself.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Greeting {
    /// Names the session. Its lowest bit is the rank that speaks.
    pub token: u64,
    /// What the session's datagrams to this side are to bear.
    pub number: PeerId,
    pub nics: Vec<SocketAddr>,
    /// How often those have changed. Only a greeting with 0 proposes a session.
    pub moves: u32,
    /// The `moves` of the greeting that this one answers. One that is no answer asks for one.
    pub answers: Option<u32>,
    /// Where it is greeted, at each NIC's address.
    pub port: u16,
    /// The length of its subnets' prefix.
    pub prefix_bits: u32,
    pub datagram_bytes: u16,
    pub queue_bytes: u32,
    /// The sender's is the one that counts, but either side may ask for payload to be authenticated.
    pub policy: Policy,
    /// The sender's, which the receiver takes too.
    pub traffic_class: u8,
    pub near: Near,
}

impl Greeting {
    /// The [session](Target::session) that it proposes to the process of this `secret`.
    pub fn session(&self, secret: [u8; 16]) -> ([u8; 16], u8, Near) {
        (secret, self.traffic_class, self.near)
    }

    pub fn rank(&self) -> Rank {
        (self.token & 1) as Rank
    }

    pub fn seal(&self, key: Key) -> Vec<u8> {
        let body = postcard::to_allocvec(self).unwrap_or_default();
        [&key.tag("greeting", &[&body]).to_le_bytes()[..], &body].concat()
    }

    /// Reads a datagram, if it is genuine under the key that `key_of` gives for its token.
    pub fn open(datagram: &[u8], key_of: impl FnOnce(u64) -> Option<Key>) -> Option<Self> {
        let (tag, body) = datagram.split_first_chunk()?;
        let greeting: Self = postcard::from_bytes(body).ok()?;
        let is_sound = (1..=MOST_NICS).contains(&greeting.nics.len())
            && usize::from(greeting.datagram_bytes) >= LEAST_DATAGRAM_BYTES;
        let expected = key_of(greeting.token)?.tag("greeting", &[body]);
        (is_sound && expected == u64::from_le_bytes(*tag)).then_some(greeting)
    }
}

/// What both sides work out alike from the two greetings.
pub(super) struct Terms {
    pub config: Config,
    /// Whether what goes by RDMA has tags. Frames always do.
    pub authenticate_data: bool,
    /// Whether it has none, and both sides have RDMA NICs.
    pub grants_early: bool,
    pub datagram_bytes: usize,
    /// Each endpoint's.
    pub addresses: Vec<SocketAddr>,
    /// The rail that it keeps to, which both sides have.
    pub near: Option<usize>,
}

impl Terms {
    pub fn agree(own: &Greeting, other: &Greeting, key: Key) -> Self {
        let both @ [sender, receiver] =
            if own.rank() == SENDER { [own, other] } else { [other, own] };
        let rails = sender.nics.len().min(receiver.nics.len());
        let near = sender.near.map(|it| usize::from(it) % rails);
        let interfaces = both.map(|it| Interfaces {
            names: Vec::from_iter(0..it.nics.len()),
            preferred: near.unwrap_or(0),
        });
        let map = NicMap::new(Arc::new(Layout::uniform(2, 1, 2)), &interfaces);
        let map = Arc::new(if near.is_some() { map.with_standbys() } else { map });
        let addresses = [&sender.nics[..], &receiver.nics].concat();
        let queue_bytes = sender.queue_bytes.min(receiver.queue_bytes) as usize;
        let queue_bytes = queue_bytes.max(membership::MIN_QUEUE_FRAMES * LEAST_DATAGRAM_BYTES);
        let datagram_bytes = usize::from(sender.datagram_bytes.min(receiver.datagram_bytes))
            .min(queue_bytes / membership::MIN_QUEUE_FRAMES);
        let mut known = addresses.iter().map(SocketAddr::ip).filter(|it| !it.is_unspecified());
        let cross_rail = (known.next())
            .is_some_and(|first| known.all(|it| same_subnet(it, first, sender.prefix_bits)));
        let network = Network {
            fabric: None,
            rate: None,
            link_delay: membership::LINK_DELAY,
            frame_bytes: graywire_net::frame_bytes(datagram_bytes),
            queue_bytes,
            cross_rail,
            uplinks: Default::default(),
            has_wires: true,
            scale: Default::default(),
        };
        let authenticate_data = both.iter().any(|it| it.policy.authenticate_data);
        let has_rdma = both.iter().all(|it| it.policy.carrier == CarrierKind::Verbs);
        // A session cannot tell whose link is at fault, so the process judges them for all.
        let (key, policy) = (
            derive(key, &sender.token.to_le_bytes()),
            graywire_net::direct_policy(Policy { detection: Detection::Off, ..sender.policy }),
        );
        let config = Config::first(own.rank(), map, key, policy, network);
        let grants_early = has_rdma && !authenticate_data;
        Self { config, authenticate_data, grants_early, datagram_bytes, addresses, near }
    }
}
