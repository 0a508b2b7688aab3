//! Communicators of some of another's members: subgroups, and what is left after a shrink.

use std::sync::Arc;

use graywire_engine::{Done, Engine, Request, shrunk_name};
use graywire_os::tuning::SHORT_PATIENCE;
use graywire_plan::Member;
use graywire_wire::Rank;

use super::{Communicator, GroupGuard};
use crate::Error;

impl Communicator {
    /// The communicator of these `members` of this one, in that order, once they have all asked for
    /// it by the same `name`. The others need do nothing.
    pub fn subgroup(&self, name: &str, members: &[Member]) -> Result<Self, Error> {
        let group = self.open(name, members)?;
        group.recover()?;
        Ok(group)
    }

    /// Like [`subgroup`](Self::subgroup), but leaves the first [`recover`](Self::recover) to the caller.
    pub fn open(&self, name: &str, members: &[Member]) -> Result<Self, Error> {
        self.open_ranks(&format!("{:x}/{name}", self.group.0), self.ranks_of(members)?)
    }

    /// A communicator without these `servers`, as [`FailedRank`](crate::FailedRank) numbers them. Every
    /// member that remains must ask for the same. This one fails, if it had not.
    ///
    /// If members ask for different ones, one succeeds at most, and the others get [`Error::LeftOut`]. The count of
    /// calls goes on, and if members had made different numbers, those that are behind are fenced until all resync.
    ///
    /// Until the job is next whole, it is the same communicator whether the servers were left out at once or one
    /// after another. So a process that replaces a rank of a shrunk job calls [`connect`](Self::connect), and
    /// then this with all the servers that are out.
    pub fn shrink(&self, servers: &[u32]) -> Result<Self, Error> {
        let members = self.members_without(servers)?;
        self.shrunk(&members, self.run(self.shrink_request(&members)?)?)
    }

    /// The members that are on none of these `servers`.
    pub fn members_without(&self, servers: &[u32]) -> Result<Vec<Member>, Error> {
        if let Some(server) = servers.iter().find(|&&server| server >= self.layout().servers()) {
            return Err(Error::Invalid(format!("there is no server {server}")));
        }
        let stays = |&member: &Member| {
            !servers.contains(&self.layout().server_of(self.members[member as usize]))
        };
        Ok((0..self.size()).filter(stays).collect())
    }

    /// The request to [`shrink`](Self::shrink) to these `members`, for a caller that must not block.
    pub fn shrink_request(&self, members: &[Member]) -> Result<Request, Error> {
        let ranks = self.ranks_of(members)?;
        self.own_place(&ranks)?;
        Ok(Request::Shrink { origin: self.origin, ranks: ranks.to_vec() })
    }

    /// The communicator that such a request has made, once it is `done`.
    pub fn shrunk(&self, members: &[Member], done: Done) -> Result<Self, Error> {
        let Done::Shrunk { generation } = done else {
            return Err(Error::Invalid(format!("a shrink does not end as {done:?}")));
        };
        let shrunk =
            self.open_ranks(&shrunk_name(self.origin, generation), self.ranks_of(members)?)?;
        Ok(Self { origin: self.origin, ..shrunk })
    }

    fn ranks_of(&self, members: &[Member]) -> Result<Arc<[Rank]>, Error> {
        let rank_of = |&member: &Member| {
            let rank = self.members.get(member as usize).copied();
            rank.ok_or_else(|| Error::Invalid(format!("there is no member {member}")))
        };
        members.iter().map(rank_of).collect()
    }

    fn own_place(&self, ranks: &[Rank]) -> Result<Member, Error> {
        let own = self.settings().rank;
        let place = ranks.iter().position(|&rank| rank == own).map(|it| it as Member);
        place.ok_or_else(|| {
            Error::Invalid(format!("this rank, the job's {own}, is not among the members"))
        })
    }

    fn open_ranks(&self, name: &str, members: Arc<[Rank]>) -> Result<Self, Error> {
        let member = self.own_place(&members)?;
        let open = |engine: &mut Engine, now| engine.open_within(now, self.group, name, &members);
        let group = self.driver().command(open)??;
        self.driver().watch(&members, SHORT_PATIENCE);
        let _group_guard = Some(Arc::new(GroupGuard(self.driver().clone(), group)));
        Ok(Self { group, origin: group, _group_guard, members, member, ..self.clone() })
    }
}
