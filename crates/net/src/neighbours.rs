//! Keeps datagrams that would wait for ARP out of a socket that all peers share.
//!
//! Linux holds such a datagram for 3 s, and counts it against its socket meanwhile. So a few addresses
//! that do not answer would stop the traffic to all that do. There are two kinds:
//!
//! - One for which the socket's interface has no route, as on another rail. The kernel *guesses* that it
//!   is on the link, and is right only if the rails share their switches. It gets nothing until ARP has found it.
//! - A neighbour that has gone. It gets nothing while its path is silent and the socket has a queue.
//!
//! ARP is still asked, by an empty datagram from a socket that is then closed. If that leaves no entry,
//! the address needs no ARP after all, as when a rule chooses its route by port.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use graywire_os::cables;
use graywire_wire::Time;
use rustc_hash::FxHashMap;

use super::socket::DatagramSocket;

/// For how long the routing table is believed of an address that is guessed at, or silent.
const ROUTE_LIFETIME: Duration = Duration::from_millis(100);
/// The same for its entry in the table of neighbours. It is also the time between guesses.
const ENTRY_LIFETIME: Duration = Duration::from_millis(250);
/// ARP has had its answer by then, if one comes.
const ANSWER_TIME: Duration = Duration::from_millis(10);
/// The kernel goes on asking for 3 s, once a second.
const ASKING_TIME: Duration = Duration::from_secs(3);
/// A socket with less in its queue has room for what waits.
const HARMLESS_BYTES: usize = 32 << 10;

/// What is known of the addresses that one socket sends to.
#[derive(Default)]
pub struct Neighbours {
    addresses: FxHashMap<Ipv4Addr, Address>,
    /// How many more guesses may be tried before `guesses_until`.
    guesses: usize,
    guesses_until: Time,
}

#[derive(Clone, Copy, Default)]
struct Address {
    is_guessed: bool,
    route_until: Time,
    /// Whether ARP has found it, if it has been asked to, and until when that is believed.
    entry: Option<bool>,
    entry_until: Time,
    asked_until: Time,
    was_found: bool,
    /// Whether a knock has left no entry, and none has been seen since.
    is_routed: bool,
}

impl Neighbours {
    /// Whether `socket` may be given a datagram `to` there. If not, that counts as lost.
    pub fn admit(
        &mut self,
        now: Time,
        socket: &DatagramSocket,
        to: SocketAddr,
        is_silent: bool,
    ) -> bool {
        let IpAddr::V4(ip) = to.ip() else { return true };
        let it = self.addresses.entry(ip).or_default();
        let is_in_doubt = is_silent || it.is_guessed && !it.was_found;
        if it.route_until == Time::ZERO || is_in_doubt && now >= it.route_until {
            let pin = socket.pin_index().zip(socket.address().ok());
            it.is_guessed = pin.is_some_and(|(by, own)| cables::lacks_route(own.ip(), ip, by));
            it.route_until = now + ROUTE_LIFETIME;
        }
        let mut it = *it;
        let is_harmless = match it.is_guessed {
            true => it.was_found && !is_silent,
            false => !is_silent || socket.unsent_bytes() < HARMLESS_BYTES,
        };
        if is_harmless {
            return true;
        }
        if now >= it.entry_until {
            (it.entry, it.entry_until) = (socket.arp_entry(ip), now + ENTRY_LIFETIME);
        }
        // One that needs no ARP, or is behind a router, has no entry.
        let entry = it.entry;
        it.is_routed &= entry.is_none();
        it.was_found = entry.unwrap_or(!it.is_guessed || it.is_routed);
        if !it.was_found && now >= it.asked_until && (!it.is_guessed || self.may_guess(now)) {
            if socket.knock(to).is_ok() && entry.is_none() {
                // The kernel makes an entry before the send returns.
                it.entry = socket.arp_entry(ip);
                it.is_routed = it.entry.is_none();
                it.was_found = it.is_routed;
            }
            it.asked_until = now + ASKING_TIME;
            if it.is_guessed {
                it.entry_until = it.entry_until.min(now + ANSWER_TIME);
            }
        }
        self.addresses.insert(ip, it);
        it.was_found
    }

    /// A wrong guess takes one of the kernel's 1,024 entries, and is broadcast. So each time there
    /// is one, and one more for each that has been right.
    fn may_guess(&mut self, now: Time) -> bool {
        if now >= self.guesses_until {
            let right = self.addresses.values().filter(|it| it.is_guessed && it.was_found);
            (self.guesses, self.guesses_until) = (1 + right.count(), now + ENTRY_LIFETIME);
        }
        self.guesses.checked_sub(1).inspect(|&left| self.guesses = left).is_some()
    }
}
