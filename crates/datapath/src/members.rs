//! The translation between a communicator's members and the job's ranks.

use std::sync::Arc;

use graywire_plan::{Layout, Member};
use graywire_wire::Rank;
use rustc_hash::FxHashMap;

use crate::config::Config;

/// Who is in a communicator.
pub struct Members {
    /// This rank.
    pub me: Member,
    /// Where the members sit.
    pub layout: Arc<Layout>,
    /// `None` for the whole job, whose members are its ranks.
    subset: Option<(Vec<Rank>, FxHashMap<Rank, Member>)>,
}

impl Members {
    /// All the job's ranks.
    pub fn world(config: &Config) -> Self {
        Self { me: config.rank, layout: Arc::clone(config.layout()), subset: None }
    }

    /// These `ranks`, in this order. They must be the job's, differ, and include this rank.
    pub fn subset(ranks: &[Rank], config: &Config) -> Result<Self, String> {
        let (rank, job) = (config.rank, config.layout());
        if let Some(stranger) = ranks.iter().find(|&&rank| rank >= job.size()) {
            return Err(format!("the job has no rank {stranger}"));
        }
        let members: FxHashMap<Rank, Member> = ranks.iter().copied().zip(0..).collect();
        if members.len() < ranks.len() {
            return Err("a rank is listed twice".into());
        }
        let me = *members.get(&rank).ok_or(format!("rank {rank} is not among the members"))?;
        let layout = Arc::new(job.subset(ranks));
        Ok(Self { me, layout, subset: Some((ranks.to_vec(), members)) })
    }

    /// How many there are.
    pub fn size(&self) -> u32 {
        self.layout.size()
    }

    /// A member's rank in the job.
    pub fn rank_of(&self, member: Member) -> Rank {
        self.subset.as_ref().map_or(member, |(ranks, _)| ranks[member as usize])
    }

    /// `None` if the rank is no member.
    pub fn member_of(&self, rank: Rank) -> Option<Member> {
        match self.subset.as_ref() {
            Some((_, members)) => members.get(&rank).copied(),
            None => (rank < self.size()).then_some(rank),
        }
    }

    /// Whether `member` is on this rank's server.
    pub fn is_local(&self, member: Member) -> bool {
        self.layout.server_of(member) == self.layout.server_of(self.me)
    }

    /// Those on this rank's server, itself included.
    pub fn local(&self) -> &[Member] {
        self.layout.members_of(self.layout.server_of(self.me))
    }
}
