//! Whom a canvass reaches, and by way of whom.

use graywire_wire::Rank;
use serde::{Deserialize, Serialize};

use crate::relays::Relays;
use crate::runs::Runs;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Audience {
    /// The ranks that are expected to be running. They relay for each other.
    members: Runs,
    /// The ranks that may well be lost. One member asks each, and nobody waits for its answer.
    others: Runs,
}

/// One rank's part in a canvass.
pub(super) struct Post {
    /// Where answers go.
    pub parents: Vec<Rank>,
    pub children: Vec<Rank>,
    pub others: Vec<Rank>,
    /// How many levels there are from this rank's down.
    pub height: u32,
}

impl Audience {
    /// `None` if the members are so few that they need no relays.
    pub fn new(members: &[Rank], others: impl IntoIterator<Item = Rank>) -> Option<Self> {
        Relays::are_needed(members.len() as u32).then(|| {
            let members = Runs::of(members.iter().copied());
            let others = Runs::of(others.into_iter().filter(|&it| !members.contains(it)));
            Self { members, others }
        })
    }

    pub(super) fn fits(&self, ranks: u32) -> bool {
        Runs::fit([&self.members, &self.others], ranks)
    }

    /// `None` if `rank` has no part in that canvass of the `asker`'s.
    pub(super) fn post_of(&self, rank: Rank, asker: Rank, serial: u64) -> Option<Post> {
        let members = Vec::from_iter(self.members.ranks());
        let relays = Relays::of(members.len() as u32)?;
        let rank_of = |member: u32| members[member as usize];
        // Ranks of one server are asked from one server, which then makes one search for them all.
        let delegates = members.iter().rev().cycle().skip(serial as usize % members.len());
        let mut pairs = delegates.copied().zip(self.others.ranks());
        let mut post = Post { parents: vec![], children: vec![], others: vec![], height: 1 };
        if let Some(me) = members.iter().position(|&it| it == rank).map(|it| it as u32) {
            post.parents =
                relays.parents(me, 0).map_or(vec![asker], |it| it.map(rank_of).collect());
            post.children.extend(relays.children(me).map(rank_of));
            post.others.extend(pairs.filter(|it| it.0 == rank).map(|it| it.1));
            post.height = relays.height(me);
        } else if rank != asker {
            post.parents.push(pairs.find(|it| it.1 == rank)?.0);
        }
        if rank == asker {
            post.children.extend(relays.top().map(rank_of));
        }
        Some(post)
    }
}
