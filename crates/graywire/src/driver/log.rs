//! One line for each verdict, re-plan and failure: from the rank that saw it first-hand, or from one
//! rank of each server, and never from all 4,096.

use std::collections::BTreeMap;

use graywire_engine::Event;
use graywire_plan::Layout;
use graywire_wire::Rank;

pub struct Log {
    rank: Rank,
    server: u32,
    /// Whether each lower rank of this server is alive. The lowest that is speaks for the server.
    elders: BTreeMap<Rank, bool>,
}

impl Log {
    pub fn new(rank: Rank, layout: &Layout) -> Self {
        let server = layout.server_of(rank);
        let elders = layout
            .members_of(server)
            .iter()
            .filter(|&&other| other < rank);
        Self {
            rank,
            server,
            elders: elders.map(|&other| (other, true)).collect(),
        }
    }

    pub fn present(&mut self, rank: Rank, is_alive: bool) {
        self.elders
            .entry(rank)
            .and_modify(|known| *known = is_alive);
    }

    pub fn write(&self, event: &Event) {
        let Self { rank, server, .. } = *self;
        let speaks = || !self.elders.values().any(|&is_alive| is_alive);
        match event {
            Event::Verdict {
                verdict,
                firsthand: true,
            } => tracing::warn!(rank, server, ?verdict, "verdict"),
            Event::Replanned { group, seq, weak } if speaks() => {
                tracing::info!(rank, server, group = group.0, seq, ?weak, "re-planned");
            }
            Event::Failed {
                group,
                epoch,
                committed,
                cause,
            } if speaks() => {
                tracing::error!(rank, server, group = group.0, epoch, committed, %cause, "step failed");
            }
            Event::Fenced { group, epoch } => {
                tracing::error!(rank, server, group = group.0, epoch, "fenced")
            }
            Event::NoCleanPath { server: weak } if *weak == server && speaks() => {
                tracing::warn!(rank, server, "no clean link is left; using the least sick");
            }
            _ => {}
        }
    }
}
