//! A communicator's members.

use std::ops::Deref;
use std::sync::Arc;

use graywire_plan::{Layout, Member};
use graywire_wire::Rank;
use rustc_hash::FxHashMap;

use crate::entry::{LogEntry, LogRecord};
use crate::outcome::Tree;
use crate::relays::Relays;
use crate::{Cause, Config, FailedRank, GroupId};

/// Who is in a communicator: the translation between its members and the job's ranks.
#[derive(Clone)]
pub(crate) struct Membership {
    pub id: GroupId,
    members: Arc<Members>,
}

/// What the communicators of the same ranks share.
pub(crate) struct Members {
    /// This rank.
    pub me: Member,
    /// This process's.
    incarnation: u32,
    /// Where the members sit.
    pub layout: Arc<Layout>,
    /// This rank's place among them, for votes.
    pub tree: Arc<Tree>,
    job: Arc<Layout>,
    /// `None` for the whole job, whose members are its ranks.
    subset: Option<Subset>,
}

type Subset = (Vec<Rank>, FxHashMap<Rank, Member>);

impl Deref for Membership {
    type Target = Members;
    fn deref(&self) -> &Members {
        &self.members
    }
}

impl Membership {
    pub fn world(config: &Config) -> Self {
        let (&Config { rank, incarnation, .. }, job) = (config, config.layout());
        let (layout, job) = (Arc::clone(job), Arc::clone(job));
        let tree = Arc::new(Tree::new(&layout, rank));
        let members = Members { me: rank, incarnation, layout, tree, job, subset: None };
        Self { id: GroupId::WORLD, members: Arc::new(members) }
    }

    pub fn subset(id: GroupId, ranks: &[Rank], config: &Config) -> Result<Self, String> {
        let (&Config { rank, incarnation, .. }, job) = (config, config.layout());
        if let Some(stranger) = ranks.iter().find(|&&rank| rank >= job.size()) {
            return Err(format!("the job has no rank {stranger}"));
        }
        let members: FxHashMap<Rank, Member> = ranks.iter().copied().zip(0..).collect();
        if members.len() < ranks.len() {
            return Err("a rank is listed twice".into());
        }
        let me = *members.get(&rank).ok_or(format!("rank {rank} is not among the members"))?;
        let layout = Arc::new(job.subset(ranks));
        let members = Members {
            me,
            incarnation,
            tree: Arc::new(Tree::new(&layout, me)),
            layout,
            job: Arc::clone(job),
            subset: Some((ranks.to_vec(), members)),
        };
        Ok(Self { id, members: Arc::new(members) })
    }

    /// The same members, as another communicator.
    pub fn renamed(&self, id: GroupId) -> Self {
        Self { id, ..self.clone() }
    }

    pub fn size(&self) -> u32 {
        self.layout.size()
    }

    /// Whether the members are too many for all to talk to one.
    pub fn has_relays(&self) -> bool {
        Relays::are_needed(self.size())
    }

    pub fn rank_of(&self, member: Member) -> Rank {
        self.subset.as_ref().map_or(member, |(ranks, _)| ranks[member as usize])
    }

    pub fn member_of(&self, rank: Rank) -> Option<Member> {
        match self.subset.as_ref() {
            Some((_, members)) => members.get(&rank).copied(),
            None => (rank < self.size()).then_some(rank),
        }
    }

    pub fn is_local(&self, member: Member) -> bool {
        self.layout.server_of(member) == self.layout.server_of(self.me)
    }

    /// This communicator's number for one of the job's servers, if it has a member there.
    pub fn server_for(&self, job_server: u32) -> Option<u32> {
        let member = self.job.members_of(job_server).iter().find_map(|&rank| self.member_of(rank));
        member.map(|member| self.layout.server_of(member))
    }

    /// This member's entry about an epoch.
    pub fn entry(&self, epoch: u32, log_record: LogRecord) -> LogEntry {
        let (by, incarnation) = (self.rank_of(self.me), self.incarnation);
        LogEntry::LogRecord { group: self.id, epoch, by, incarnation, log_record }
    }

    /// Whether the rank that `cause` names, if any, is one of the job's, on that server.
    pub fn is_of_job(&self, cause: &Cause) -> bool {
        cause.culprit().is_none_or(|it| it.rank < self.job.size() && it == self.culprit(it.rank))
    }

    /// The job's number for one of this communicator's servers.
    pub fn job_server(&self, server: u32) -> Option<u32> {
        let member = (server < self.layout.servers()).then(|| self.layout.members_of(server)[0])?;
        Some(self.job.server_of(self.rank_of(member)))
    }

    pub fn culprit(&self, rank: Rank) -> FailedRank {
        FailedRank { rank, server: self.job.server_of(rank) }
    }
}
