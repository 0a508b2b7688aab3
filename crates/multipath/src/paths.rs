//! The path manager, in multipath TCP's terms: the paths by which one rank can reach another, in order of
//! preference.
//!
//! A *rail* is the NICs at the same place in each server. Rails are the shortest paths, and in many networks
//! the only ones: where each is a subnet of its own, no frame crosses from one to another.

use std::collections::BTreeSet;
use std::sync::Arc;

use graywire_topology::{NicId, NicMap};
use graywire_wire::Rank;

use crate::health::Health;
use crate::health::Path;

/// The kinds of path, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Tier {
    Rail,
    CrossRail,
    /// To a third server, which shares a rail with each of the two.
    Forwarded,
    /// By a link that is out of service, which may only be serving its hold-down.
    Excluded,
}

/// How many paths of each kind, besides the rails, one round of checks takes.
const EACH_ROUND: usize = 4;

/// As many of `paths` as one `round` of checks takes of the rails, which is all of them in a server of eight NICs.
pub(crate) fn in_turn(mut paths: Vec<Path>, round: usize) -> Vec<Path> {
    let count = paths.len().max(1);
    paths.rotate_left(round * 2 * EACH_ROUND % count);
    paths.truncate(2 * EACH_ROUND);
    paths
}

pub(crate) struct Paths {
    pub rank: Rank,
    pub map: Arc<NicMap>,
    pub cross_rail: bool,
    /// Whether each server begins its list of rails elsewhere, so that they do not all pick the same one.
    pub is_staggered: bool,
}

impl Paths {
    /// The path from one of this rank's own NICs that is used while all is well.
    pub fn home(&self, near: NicId, to: Rank) -> Path {
        let (rail, theirs) = (self.map.nics().place_of(near), self.map.homes_of(to));
        let (ours, server) = (self.server_of(self.rank), self.server_of(to));
        if !self.cross_rail {
            let rail = rail % self.rail_count(ours, server);
            return self.between(self.on_rail(rail, ours), self.on_rail(rail, server), to);
        }
        let on_rail = Some(self.on_rail(rail, server)).filter(|nic| theirs.contains(nic));
        let far = on_rail.unwrap_or(theirs[rail % theirs.len()]);
        self.between(near, far, to)
    }

    /// The paths to `to` that are trusted without a check: the rails that are in service, starting after this rank's
    /// own, or if there is none, the pairs of NICs that are expected to reach each other.
    pub fn trusted(&self, to: Rank, health: &Health) -> Vec<Path> {
        let server = self.server_of(to);
        let usable =
            |(near, far)| Some(self.between(near, far, to)).filter(|&it| health.is_usable(it));
        let mut paths = Vec::from_iter(self.rails(server).filter_map(usable));
        if paths.is_empty() && self.cross_rail {
            paths.extend(self.pairs(server).filter_map(usable));
        }
        paths
    }

    /// Every path to `to`'s server whose NICs are expected to reach each other, whatever the verdicts say.
    pub fn direct(&self, to: Rank) -> Vec<Path> {
        let (server, path) = (self.server_of(to), |(near, far)| self.between(near, far, to));
        match self.cross_rail {
            true => self.pairs(server).map(path).collect(),
            false => self.rails(server).map(path).collect(),
        }
    }

    /// The paths to check in one `round` of a search: the rails, a few others that the verdicts favour, and a few that
    /// change with the round, so that every path has its turn whatever the verdicts say.
    pub fn candidates(&self, to: Rank, round: usize, health: &Health) -> Vec<Path> {
        let (own, server) = (self.server_of(self.rank), self.server_of(to));
        let path = |(near, far)| self.between(near, far, to);
        let is_favoured = |&it: &Path| self.tier_of(it, to, health) < Tier::Excluded;
        let mut paths = in_turn(self.rails(server).map(path).collect(), round);
        let (servers, ours) = (self.map.nics().servers(), self.map.nics().members_of(own));
        let thirds = (1..servers).map(|step| (own + step) % servers).filter(|&it| it != server);

        let is_crossing = |&it: &Path| self.tier_of(it, to, health) == Tier::CrossRail;
        paths.extend(self.pairs(server).map(path).filter(is_crossing).take(EACH_ROUND / 2));
        let first_hop = |third| self.rails(third).map(path).find(is_favoured);
        paths.extend(thirds.clone().filter_map(first_hop).take(EACH_ROUND / 2));

        // These count through every pair of NICs, one rail's distance at a time.
        let nth_pair = |server, turn: usize| {
            let (theirs, rail) = (self.map.nics().members_of(server), turn % ours.len());
            path((ours[rail], theirs[(rail + turn / ours.len()) % theirs.len()]))
        };
        let count = servers.saturating_sub(2) as usize;
        for turn in round * EACH_ROUND..(round + 1) * EACH_ROUND {
            paths.push(nth_pair(server, ours.len() + turn));
            if let Some(third) = thirds.clone().nth(turn / ours.len() % count.max(1)) {
                let distance = turn / ours.len() / count;
                paths.push(nth_pair(third, distance * ours.len() + turn % ours.len()));
            }
        }

        let mut seen = BTreeSet::new();
        paths.retain(|&it| health.is_attended(it) && seen.insert(it));
        paths
    }

    /// A path through each of a few more third servers, and others in each `round`. The [`candidates`](Self::candidates)
    /// try every rail of one before they go on to the next.
    pub fn more_thirds(&self, to: Rank, round: usize, health: &Health) -> Vec<Path> {
        let (own, servers) = (self.server_of(self.rank), self.map.nics().servers());
        let turns = (round * EACH_ROUND..).skip(EACH_ROUND / 2).take(EACH_ROUND);
        let thirds = turns.map(|turn| (own + 1 + turn as u32) % servers);
        let is_favoured =
            |&it: &Path| self.tier_of(it, to, health) == Tier::Forwarded && health.is_attended(it);
        let path = |(near, far)| self.between(near, far, to);
        let first_hop = |third| self.rails(third).map(path).find(is_favoured);
        thirds.filter(|&it| it != own).filter_map(first_hop).collect()
    }

    /// The first two of `paths` of each [`Tier`], and only one that crosses rails.
    pub fn sample(&self, mut paths: Vec<Path>, to: Rank, health: &Health) -> Vec<Path> {
        let (mut room, mut seen) = ([2, 1, 2, 2_u32], BTreeSet::new());
        paths.retain(|&path| {
            let left = &mut room[self.tier_of(path, to, health) as usize];
            seen.insert(path) && std::mem::replace(left, left.saturating_sub(1)) > 0
        });
        paths
    }

    /// What kind of way to `to` a path is, by the verdicts.
    pub fn tier_of(&self, path: Path, to: Rank, health: &Health) -> Tier {
        let (nics, [near, far]) =
            (self.map.nics(), [path.near, path.far].map(|it| self.map.nic_of(it)));
        let is_clean = |(near, far)| health.is_in_service(near) && health.is_in_service(far);
        let mut onward = self.rails_between(nics.server_of(far), self.server_of(to), 0);
        let is_rail = || {
            nics.place_of(near) == nics.place_of(far)
                || self.rails(self.server_of(to)).any(|it| it == (near, far))
        };
        match self.reaches(path, to) {
            _ if !is_clean((near, far)) => Tier::Excluded,
            true if is_rail() => Tier::Rail,
            true => Tier::CrossRail,
            false if onward.any(is_clean) => Tier::Forwarded,
            false => Tier::Excluded,
        }
    }

    /// If just one end of the home path to `to` is out of service, the paths that keep the other.
    pub fn keeping_an_end(&self, to: Rank, health: &Health) -> Vec<Path> {
        let &[own] = self.map.homes_of(self.rank) else { return Vec::new() };
        let (home, works) = (self.home(own, to), |end| health.is_in_service(self.map.nic_of(end)));
        if !self.cross_rail || works(home.near) == works(home.far) {
            return Vec::new();
        }
        let keep = |kept, other| if works(kept) { kept } else { other };
        let rails = self.rails(self.server_of(to)).map(|(near, far)| self.between(near, far, to));
        let paths =
            rails.map(|it| Path { near: keep(home.near, it.near), far: keep(home.far, it.far) });
        paths.filter(|&path| health.is_usable(path)).collect()
    }

    /// Each rail's two NICs, this server's and `server`'s. One with fewer NICs may use some twice.
    pub fn rails(&self, server: u32) -> impl Iterator<Item = (NicId, NicId)> {
        let own = self.map.nics().place_of(self.map.homes_of(self.rank)[0]);
        self.rails_between(self.server_of(self.rank), server, own)
    }

    /// The path between two NICs, by the two ranks' own endpoints where they have any, and else the owners'.
    pub fn between(&self, near: NicId, far: NicId, to: Rank) -> Path {
        let end = |rank, nic| self.map.endpoint_on(rank, nic).unwrap_or(nic);
        Path { near: end(self.rank, near), far: end(to, far) }
    }

    /// Whether `path` ends in `to`'s server.
    pub fn reaches(&self, path: Path, to: Rank) -> bool {
        self.server_of(self.map.rank_of(path.far)) == self.server_of(to)
    }

    pub fn is_local(&self, rank: Rank) -> bool {
        self.server_of(rank) == self.server_of(self.rank)
    }

    pub fn server_of(&self, rank: Rank) -> u32 {
        self.map.ranks().server_of(rank)
    }

    /// Every NIC of this server with every NIC of `server`.
    fn pairs(&self, server: u32) -> impl Iterator<Item = (NicId, NicId)> {
        let rails = move || self.rails(server);
        rails().flat_map(move |(near, _)| rails().map(move |(_, far)| (near, far)))
    }

    /// All the rails, with rail `last` at the end.
    fn rails_between(&self, a: u32, b: u32, last: usize) -> impl Iterator<Item = (NicId, NicId)> {
        let others = self.rail_count(a, b) - 1;
        let skipped = if self.is_staggered { a as usize } else { 0 };
        let rails = (0..others).map(move |turn| last + 1 + (skipped + turn) % others).chain([last]);
        rails
            .map(move |rail| rail % (others + 1))
            .map(move |rail| (self.on_rail(rail, a), self.on_rail(rail, b)))
    }

    /// A NIC with no counterpart in the other server has a rail only if it can reach the others.
    fn rail_count(&self, a: u32, b: u32) -> usize {
        let [a, b] = [a, b].map(|server| self.map.nics().members_of(server).len());
        if self.cross_rail { a.max(b) } else { a.min(b) }
    }

    fn on_rail(&self, rail: usize, server: u32) -> NicId {
        let nics = self.map.nics().members_of(server);
        nics[rail % nics.len()]
    }
}
