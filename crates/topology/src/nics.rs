//! Which rank can send by which NIC.
//!
//! An *endpoint* is one rank's use of one NIC, as in libfabric: a socket, say. Where the kernel shares a
//! NIC, every rank of the server has an endpoint on it. Where only one process can drive it, the others
//! must relay through that one.
//!
//! Every NIC has one *owner*, the rank that usually sends by it and that monitors its link. The owner's
//! endpoint has the NIC's own number, so with one NIC a rank, ranks, NICs and endpoints are numbered alike.

use std::sync::Arc;

use crate::{Layout, Member};

/// A NIC and its access link, numbered server by server.
pub type NicId = u32;
/// The address of one rank on one NIC.
pub type EndpointId = u32;

/// The NICs that one rank has opened.
#[derive(Clone, Debug)]
pub struct Interfaces<Name> {
    /// Ranks of a server that give the same name share that NIC. Servers list their rails in the same order.
    pub names: Vec<Name>,
    /// The index of the one that it prefers.
    pub preferred: usize,
}

/// A job's ranks, NICs and endpoints.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NicMap {
    ranks: Arc<Layout>,
    nics: Arc<Layout>,
    endpoints: Vec<(Member, NicId)>,
    /// Each rank's endpoints, in the order of its interfaces.
    by_rank: Vec<Vec<EndpointId>>,
    /// Each rank's preferred NIC, and then the others that it owns.
    homes: Vec<Vec<NicId>>,
}

impl NicMap {
    /// Every rank has one NIC, and has it to itself.
    pub fn one_each(ranks: Arc<Layout>) -> Self {
        let lists = || (0..ranks.size()).map(|rank| vec![rank]).collect();
        Self {
            nics: Arc::clone(&ranks),
            endpoints: (0..ranks.size()).map(|rank| (rank, rank)).collect(),
            by_rank: lists(),
            homes: lists(),
            ranks,
        }
    }

    /// Takes the interfaces of each of `ranks`, who must have at least one each.
    pub fn new<Name: PartialEq>(ranks: Arc<Layout>, interfaces: &[Interfaces<Name>]) -> Self {
        let mut opened = vec![Vec::new(); interfaces.len()];
        let mut places = Vec::new();
        for server in 0..ranks.servers() {
            let (first, mut names) = (places.len(), Vec::new());
            for &rank in ranks.members_of(server) {
                for name in &interfaces[rank as usize].names {
                    let rail = names.iter().position(|&known| known == name).unwrap_or_else(|| {
                        names.push(name);
                        places.push((server, ranks.leaf_group_of(server)));
                        names.len() - 1
                    });
                    opened[rank as usize].push((first + rail) as NicId);
                }
            }
        }
        let preferred = |(nics, own): (&Vec<NicId>, &Interfaces<Name>)| vec![nics[own.preferred]];
        let mut homes: Vec<_> = opened.iter().zip(interfaces).map(preferred).collect();
        let nics = Arc::new(Layout::new(places));

        let mut endpoints = Vec::new();
        for nic in 0..nics.size() {
            let users = ranks.members_of(nics.server_of(nic)).iter().map(|&rank| rank as usize);
            let owner = users
                .filter(|&rank| opened[rank].contains(&nic))
                .min_by_key(|&rank| (homes[rank][0] != nic, homes[rank].len()))
                .expect("a NIC is known only because some rank has opened it");
            if homes[owner][0] != nic {
                homes[owner].push(nic);
            }
            endpoints.push((owner as Member, nic));
        }
        let mut number = |rank, nic: NicId| {
            if endpoints[nic as usize].0 == rank {
                return nic;
            }
            endpoints.push((rank, nic));
            endpoints.len() as EndpointId - 1
        };
        let by_rank = (0..)
            .zip(&opened)
            .map(|(rank, nics)| nics.iter().map(|&nic| number(rank, nic)).collect())
            .collect();
        Self { ranks, nics, endpoints, by_rank, homes }
    }

    /// Has each rank use only the NIC that it prefers while all is well. Its others are standbys.
    pub fn with_standbys(mut self) -> Self {
        self.homes.iter_mut().for_each(|it| it.truncate(1));
        self
    }

    /// Where the ranks are.
    pub fn ranks(&self) -> &Arc<Layout> {
        &self.ranks
    }

    /// Where the NICs are. A NIC's place in its server is its rail.
    pub fn nics(&self) -> &Arc<Layout> {
        &self.nics
    }

    /// How many endpoints there are.
    pub fn endpoints(&self) -> u32 {
        self.endpoints.len() as u32
    }

    /// The rank that drives `endpoint`. Given a NIC, that is its owner.
    pub fn rank_of(&self, endpoint: EndpointId) -> Member {
        self.endpoints[endpoint as usize].0
    }

    /// The NIC that `endpoint` is on.
    pub fn nic_of(&self, endpoint: EndpointId) -> NicId {
        self.endpoints[endpoint as usize].1
    }

    /// `rank`'s endpoints, in the order of its interfaces.
    pub fn endpoints_of(&self, rank: Member) -> &[EndpointId] {
        &self.by_rank[rank as usize]
    }

    /// `rank`'s endpoint on `nic`, if it has one.
    pub fn endpoint_on(&self, rank: Member, nic: NicId) -> Option<EndpointId> {
        self.endpoints_of(rank).iter().copied().find(|&endpoint| self.nic_of(endpoint) == nic)
    }

    /// The NICs that `rank` uses while all is well: the one that it prefers, and any others that it owns.
    pub fn homes_of(&self, rank: Member) -> &[NicId] {
        &self.homes[rank as usize]
    }

    /// The name that operators know `nic` by, such as `s5.n3`.
    pub fn name_of(&self, nic: NicId) -> String {
        format!("s{}.n{}", self.nics.server_of(nic), self.nics.place_of(nic))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn two_servers(ranks: u32, names: &[&'static str]) -> NicMap {
        let of = |rank: u32| Interfaces {
            names: names.to_vec(),
            preferred: (rank % ranks) as usize % names.len(),
        };
        let interfaces: Vec<_> = (0..2 * ranks).map(of).collect();
        NicMap::new(Arc::new(Layout::uniform(2, ranks, 2)), &interfaces)
    }

    #[test]
    fn a_lone_rank_owns_all_its_servers_nics() {
        let map = two_servers(1, &["a", "b"]);
        assert_eq!((map.homes_of(1), map.endpoints_of(1)), (&[2, 3][..], &[2, 3][..]));
    }

    #[test]
    fn ranks_share_out_the_nics_that_nobody_prefers() {
        let map = two_servers(2, &["a", "b", "c", "d"]);
        assert_eq!((map.homes_of(0), map.homes_of(1)), (&[0, 2][..], &[1, 3][..]));
        assert_eq!((map.endpoints(), map.endpoint_on(1, 1)), (16, Some(1)));
        assert!(map.endpoint_on(1, 0).is_some_and(|it| it >= 8 && map.rank_of(it) == 1));
    }

    #[test]
    fn ranks_that_share_an_interface_share_a_link() {
        let map = two_servers(4, &["a"]);
        assert_eq!((map.nics().size(), map.homes_of(7), map.rank_of(1)), (2, &[1][..], 4));
    }
}
