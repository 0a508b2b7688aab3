//! What the driver says of itself to an operator.

use std::io;
use std::path::PathBuf;

use graywire_control::{EventCounts, LinkUse};
use graywire_engine::{NicCounters, NicLoad, Snapshot};
use graywire_wire::Verdict;

use super::Driver;
use crate::connections::session::Session;
use crate::now;

impl Driver {
    /// The state of this process's interfaces, which are numbered from 0.
    pub fn snapshot(&self) -> (Snapshot, EventCounts) {
        let loads = Vec::from_iter(self.remote_sessions().map(|it| it.multipath.loads(now())));
        let faulty = self.verdicts.values().filter(|it| it.verdict.fault.is_some());
        let faulty =
            faulty.map(|it| (Verdict { version: it.order, ..it.verdict }, it.since)).collect();
        let mut snapshot = Snapshot { faulty, ..self.retired.clone() };
        for (index, link) in (0..self.interfaces.len()).zip(0..) {
            snapshot.excluded.extend((!self.may_use(index)).then_some(link));
            let own = || loads.iter().map(|it| &it[index]);
            let measured = own().filter(|it| !it.delivery_time.is_zero());
            // A session cannot tell which end of a rail is slow.
            let is_slow =
                measured.map(|it| it.troubled_paths.iter().any(|path| !path.1)).min() == Some(true);
            snapshot.nics[index] = NicLoad {
                nic: link,
                recent_bytes: own().map(|it| it.recent_bytes).sum(),
                delivery_time: own().map(|it| it.delivery_time).max().unwrap_or_default(),
                troubled_paths: Vec::from_iter(is_slow.then_some((link, false))),
            };
        }
        self.peers.values().for_each(|it| snapshot.count(&it.session.counters()));
        let by_rdma = self
            .lent
            .counters()
            .map(|(transport, _)| NicCounters { transport, ..Default::default() });
        snapshot.count(&Vec::from_iter(by_rdma));
        (snapshot, self.recorder.tally.clone())
    }

    pub fn uses(&self) -> Vec<LinkUse> {
        let describe = |(index, interface): (usize, &graywire_net::interface::Interface)| {
            let needs = |session: &&Session| {
                let mut others = (0..self.interfaces.len()).filter(|&it| it != index);
                session.shares_rail(index) && !others.any(|it| session.has_clean_rail(it))
            };
            let objection = self.remote_sessions().find(needs).map(|it| {
                format!("that would leave it no clean rail in common with {}", it.route.peer)
            });
            let (interface, is_used) = (interface.name.clone(), self.may_use(index));
            LinkUse { interface, is_used, objection, through: None }
        };
        self.interfaces.iter().enumerate().map(describe).collect()
    }

    pub fn keeper(&self, link: usize) -> Option<impl FnOnce() -> io::Result<bool> + use<>> {
        self.machine.as_ref()?.keeper(link)
    }

    pub fn write_record(&self, report: impl FnOnce(io::Result<PathBuf>) + Send + 'static) {
        self.recorder.write_then(report);
    }

    fn may_use(&self, link: usize) -> bool {
        let is_kept = |it: &Session| it.multipath.health().is_in_service(it.rails[link].nic);
        !self.is_condemned(link)
            || self.remote_sessions().any(|it| is_kept(it) || it.is_emptying(link))
    }

    fn remote_sessions(&self) -> impl Iterator<Item = &Session> {
        let remote = self.peers.values().filter(|it| !self.pools[&it.pool].is_local);
        remote.map(|it| &it.session).filter(|it| it.is_in_use())
    }
}
