//! What the traffic says about the paths that it crossed.

use std::collections::BTreeMap;

use graywire_wire::Rank;

/// Signs of trouble between this NIC and one peer. They are grounds for a closer look, never proof.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Evidence {
    /// Frames from the peer that went missing with no sign of congestion.
    pub lost_inbound: u32,
    /// Frames to the peer that did.
    pub lost_outbound: u32,
    /// Times that the peer let a probe go unanswered.
    pub silences: u32,
}

/// Evidence that has not been collected. It holds one entry a peer at most.
#[derive(Default)]
pub(crate) struct Dossier(BTreeMap<Rank, Evidence>);

impl Dossier {
    pub fn note(&mut self, peer: Rank, field: fn(&mut Evidence) -> &mut u32, count: u32) {
        if count > 0 {
            let total = field(self.0.entry(peer).or_default());
            *total = total.saturating_add(count);
        }
    }

    pub fn take(&mut self) -> Option<(Rank, Evidence)> {
        self.0.pop_first()
    }
}
