//! Which faulty uplinks to hide from the routing daemon. It opens no socket and reads no clock.
//!
//! A router with no agent hears no warning, so only the daemons can stop it from sending by a faulty
//! link. But a link that is hidden no longer shows where it leads. So this is done only where no agent
//! answers, and only while every route keeps *most* of its ports: two leaves that each keep most of
//! the spines have one in common, though they choose at the same moment. At any doubt all are recalled.
//! That is cheap, since detours still keep this router's own traffic off them.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use super::choice::Link;
use crate::linux::routes::{Destination, Route};

/// After a recall, how long the daemons have to show where the links lead.
pub const SETTLING: Duration = Duration::from_secs(15);
/// The longest between recalls. Nothing else would find a destination that has appeared behind a link.
pub const TERM: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct Withdrawals {
    pub out: BTreeSet<u32>,
    /// The destinations that have had a route by another port since then.
    expected: BTreeSet<Destination>,
    term_ends: Duration,
    settled_at: Duration,
}

impl Withdrawals {
    pub fn review<'a>(
        &mut self,
        now: Duration,
        links: &[Link],
        routes: impl Iterator<Item = Route<'a>> + Clone,
    ) {
        let faulty = Vec::from_iter(links.iter().filter(|it| it.loss_ppm.is_some()));
        let mut candidates = faulty.clone();
        candidates.retain(|it| it.is_alone && it.has_carrier);
        candidates.sort_by_key(|it| Reverse(it.loss_ppm));
        let faulty = BTreeSet::from_iter(faulty.iter().map(|it| it.index));
        self.out.retain(|port| candidates.iter().any(|it| it.index == *port));
        // A route that is left with faulty ports alone may do better by one that is out.
        let is_sound = |it: &Route| it.ports.iter().any(|port| !faulty.contains(port));
        let reached =
            || BTreeSet::from_iter(routes.clone().filter(is_sound).map(|it| it.destination));
        if !self.out.is_empty() && (now >= self.term_ends || !self.expected.is_subset(&reached())) {
            self.out.clear();
            self.settled_at = now + SETTLING;
        }
        if self.out.is_empty() {
            self.term_ends = now + TERM;
        }
        for link in candidates.into_iter().filter(|_| now >= self.settled_at) {
            if !self.out.contains(&link.index)
                && self.can_spare(link.index, &faulty, routes.clone())
            {
                self.out.insert(link.index);
            }
        }
        self.expected = if self.out.is_empty() { BTreeSet::new() } else { reached() };
    }

    fn can_spare<'a>(
        &self,
        port: u32,
        faulty: &BTreeSet<u32>,
        routes: impl Iterator<Item = Route<'a>>,
    ) -> bool {
        let (mut all, mut shared, mut own_addresses) = (0, 0, [0; 2]);
        for Route { destination: Destination { address, length, .. }, ports } in routes {
            all += 1;
            let sound = ports.iter().filter(|it| !faulty.contains(it)).count();
            let hidden = self.out.iter().filter(|it| !ports.contains(it)).count();
            let is_address = length == if address.is_ipv4() { 32 } else { 128 };
            match ports {
                _ if !ports.contains(&port) => {}
                [_] if is_address => own_addresses[usize::from(address.is_ipv4())] += 1,
                _ if 2 * sound <= ports.len() + hidden => return false,
                // With only a default route, nothing would show that a leaf had been lost.
                _ => shared += usize::from(length > 0),
            }
        }
        // A spine has an address of its own, and leads nearly everywhere. A leaf or a host does not.
        let is_spine = own_addresses.iter().all(|it| *it <= 1) && 4 * shared >= 3 * all;
        shared > 0 && (own_addresses == [0; 2] || is_spine)
    }
}
