//! Notices when a server's ranks have been placed apart.
//!
//! The first processes fix who shares a server, and those ranks talk only by shared memory. A replacement that is
//! elsewhere is not refused, since the rest of its server may be about to follow it. Until then nobody can join.

use std::collections::BTreeMap;

use graywire_os::Process;
use graywire_wire::Rank;

pub struct Placement {
    own: Rank,
    /// This process's [network namespace](graywire_os::host::network_namespace).
    network: u64,
    /// The latest incarnation of each other rank of this server, and its namespace if that is known.
    neighbours: BTreeMap<Rank, Option<(u32, u64)>>,
}

impl Placement {
    pub fn new(own: Rank, network: u64, server: &[Rank]) -> Self {
        let neighbours = server.iter().filter(|&&it| it != own).map(|&it| (it, None)).collect();
        Self { own, network, neighbours }
    }

    pub fn handle_process(&mut self, process: Process, network: u64) {
        if let Some(latest) = self.neighbours.get_mut(&process.rank) {
            *latest = (*latest).max(Some((process.incarnation, network)));
        }
    }

    /// Says which neighbour is elsewhere, if any is.
    pub fn problem(&self) -> Option<String> {
        let is_apart = |it: &Option<(u32, u64)>| it.is_some_and(|(_, at)| at != self.network);
        let (own, (other, _)) = (self.own, self.neighbours.iter().find(|(_, it)| is_apart(it))?);
        Some(format!(
            "ranks {own} and {other} shared a server when the job began, and are now on different machines or in \
             different network namespaces; start a server's ranks again together"
        ))
    }
}
