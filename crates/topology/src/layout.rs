//! Groups members into servers, and servers into leaf groups.

use std::collections::BTreeMap;

/// A member of a communicator, numbered from 0.
pub type Member = u32;

/// Where the leaves are not known, a group's size; and the most servers for which two hops fewer are worth more.
const SERVERS_PER_GROUP: u32 = 8;
const MOST_UNGROUPED_SERVERS: u32 = 16;

/// Where a communicator's members sit: which share a server, and which servers share leaves.
///
/// Servers are numbered from 0 in the order of their first members.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Layout {
    /// Each member's server, and its place among that server's members.
    places: Vec<(u32, u32)>,
    members: Vec<Vec<Member>>,
    leaf_groups: Vec<u32>,
}

impl Layout {
    /// Takes each member's `(server, leaf group)`, by any labels.
    pub fn new(places: impl IntoIterator<Item = (u32, u32)>) -> Self {
        let mut layout = Self { places: Vec::new(), members: Vec::new(), leaf_groups: Vec::new() };
        let mut numbers = BTreeMap::new();
        for (member, (label, leaf_group)) in (0..).zip(places) {
            let server = *numbers.entry(label).or_insert_with(|| {
                layout.members.push(Vec::new());
                layout.leaf_groups.push(leaf_group);
                layout.members.len() - 1
            });
            layout.places.push((server as u32, layout.members[server].len() as u32));
            layout.members[server].push(member);
        }
        layout
    }

    /// Like servers with consecutive members, `servers_per_leaf` to a leaf group.
    pub fn uniform(servers: u32, nics: u32, servers_per_leaf: u32) -> Self {
        Self::new((0..servers * nics).map(|rank| (rank / nics, rank / nics / servers_per_leaf)))
    }

    /// Takes each member's server, numbered from 0, where the leaves are not known. Servers in a row are then
    /// grouped only to bound how many peers each has: the more flows share a NIC, the smaller and less steady
    /// their windows are. So a rank sums with seven others at each level of the trees, unless one level will do.
    pub fn with_unknown_leaves(servers: impl Iterator<Item = u32> + Clone) -> Self {
        let is_flat = servers.clone().all(|server| server < MOST_UNGROUPED_SERVERS);
        let group_of = |server| if is_flat { 0 } else { server / SERVERS_PER_GROUP };
        Self::new(servers.map(|server| (server, group_of(server))))
    }

    /// The layout of some of the members, renumbered in the order given.
    pub fn subset(&self, members: &[Member]) -> Self {
        let servers = members.iter().map(|&member| self.server_of(member));
        Self::new(servers.map(|server| (server, self.leaf_group_of(server))))
    }

    /// How many members there are.
    pub fn size(&self) -> u32 {
        self.places.len() as u32
    }

    /// How many servers there are.
    pub fn servers(&self) -> u32 {
        self.members.len() as u32
    }

    /// The server that `member` is in.
    pub fn server_of(&self, member: Member) -> u32 {
        self.places[member as usize].0
    }

    /// `member`'s place among the members of its server.
    pub fn place_of(&self, member: Member) -> usize {
        self.places[member as usize].1 as usize
    }

    /// The members in `server`, ascending.
    pub fn members_of(&self, server: u32) -> &[Member] {
        &self.members[server as usize]
    }

    /// The label of the group of servers whose leaves `server` shares.
    pub fn leaf_group_of(&self, server: u32) -> u32 {
        self.leaf_groups[server as usize]
    }
}
