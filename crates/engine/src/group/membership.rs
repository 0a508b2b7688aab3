//! A communicator's members.

use std::ops::Deref;
use std::sync::Arc;

use graywire_datapath::Members;
use graywire_plan::Layout;
use graywire_wire::Rank;

use crate::entry::{LogEntry, LogRecord};
use crate::outcome::Tree;
use crate::relays::Relays;
use crate::{Cause, Config, FailedRank, GroupId};

/// Who is in a communicator, and where this rank stands among them.
#[derive(Clone)]
pub(crate) struct Membership {
    pub id: GroupId,
    shared: Arc<Shared>,
}

/// What the communicators of the same ranks share.
struct Shared {
    members: Arc<Members>,
    /// This process's.
    incarnation: u32,
    tree: Arc<Tree>,
    job: Arc<Layout>,
}

impl Deref for Membership {
    type Target = Arc<Members>;
    fn deref(&self) -> &Arc<Members> {
        &self.shared.members
    }
}

impl Membership {
    pub fn new(id: GroupId, members: Members, config: &Config) -> Self {
        let shared = Shared {
            tree: Arc::new(Tree::new(&members.layout, members.me)),
            members: Arc::new(members),
            incarnation: config.incarnation,
            job: Arc::clone(config.layout()),
        };
        Self { id, shared: Arc::new(shared) }
    }

    /// The same members, as another communicator.
    pub fn renamed(&self, id: GroupId) -> Self {
        Self { id, ..self.clone() }
    }

    /// This rank's place among the members, for votes.
    pub fn tree(&self) -> &Arc<Tree> {
        &self.shared.tree
    }

    /// Whether the members are too many for all to talk to one.
    pub fn has_relays(&self) -> bool {
        Relays::are_needed(self.size())
    }

    /// This communicator's number for one of the job's servers, if it has a member there.
    pub fn server_for(&self, job_server: u32) -> Option<u32> {
        let member =
            self.shared.job.members_of(job_server).iter().find_map(|&rank| self.member_of(rank));
        member.map(|member| self.layout.server_of(member))
    }

    /// This member's entry about an epoch.
    pub fn entry(&self, epoch: u32, log_record: LogRecord) -> LogEntry {
        let (by, incarnation) = (self.rank_of(self.me), self.shared.incarnation);
        LogEntry::LogRecord { group: self.id, epoch, by, incarnation, log_record }
    }

    /// Whether the rank that `cause` names, if any, is one of the job's, on that server.
    pub fn is_of_job(&self, cause: &Cause) -> bool {
        cause
            .culprit()
            .is_none_or(|it| it.rank < self.shared.job.size() && it == self.culprit(it.rank))
    }

    /// The job's number for one of this communicator's servers.
    pub fn job_server(&self, server: u32) -> Option<u32> {
        let member = (server < self.layout.servers()).then(|| self.layout.members_of(server)[0])?;
        Some(self.shared.job.server_of(self.rank_of(member)))
    }

    pub fn culprit(&self, rank: Rank) -> FailedRank {
        FailedRank { rank, server: self.shared.job.server_of(rank) }
    }
}
