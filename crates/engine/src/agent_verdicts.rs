//! Passes on to the job what this machine's agent says of its links.
//!
//! One rank speaks for each link: its owner, or once that has exited, the server's first running rank that has it too.
//! The speaker corrects whatever else the job believes of the agent, so it withdraws what an earlier one left.

use std::collections::BTreeMap;

use graywire_multipath::Multipath;
use graywire_wire::{LinkFault, Time, Verdict, VerdictSource};

use crate::{Config, NicId, RailCarrier};

#[derive(Default)]
pub(crate) struct AgentVerdicts {
    faults: BTreeMap<NicId, LinkFault>,
    /// The least version to use. It comes of a clock, and so is unlikely to be one that another process has used.
    version: u64,
}

impl AgentVerdicts {
    pub fn note(&mut self, link: NicId, fault: Option<LinkFault>, version: u64) {
        self.version = version;
        match fault {
            Some(fault) => self.faults.insert(link, fault),
            None => self.faults.remove(&link),
        };
    }

    /// Call it when the agent has spoken, and when the job's verdicts or ranks have changed.
    pub fn pass_on(
        &self,
        now: Time,
        config: &Config,
        multipath: &mut Multipath<Box<dyn RailCarrier>>,
    ) {
        let (map, judge) = (&config.map, VerdictSource::Agent);
        let members = map.ranks().members_of(map.ranks().server_of(config.rank));
        for link in map.endpoints_of(config.rank).iter().map(|&it| map.nic_of(it)) {
            let (health, fault) = (multipath.health(), self.faults.get(&link).copied());
            let others = members.iter().copied().filter(|&it| map.endpoint_on(it, link).is_some());
            let mut ranks = std::iter::once(map.rank_of(link)).chain(others);
            let speaker = ranks.find(|it| !health.exited().contains(it));
            let last = health.verdict_of(link, judge);
            if speaker == Some(config.rank) && last.and_then(|it| it.fault) != fault {
                let version = last.map_or(0, |it| it.version.saturating_add(1)).max(self.version);
                multipath.handle_verdict(now, Verdict { link, judge, version, fault });
            }
        }
    }
}
