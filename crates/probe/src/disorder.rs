//! Tells payload that is lost from payload that is only out of order.
//!
//! A transport reports a gap at once, and the frames that fill it when they come. So on a link that
//! has lately reordered frames, a loss is held for a round, in which late frames cancel it (as
//! RACK's reordering window does, RFC 8985). Otherwise each would open a test, and hide real ones.

use std::collections::BTreeMap;
use std::time::Duration;

use graywire_transport::FrameCounts;
use graywire_wire::Time;

use crate::ledger::Peer;
use crate::tolerance::{DEADLINE, ROUND};

/// For how long a late frame shows that the link reorders.
const MEMORY: Duration = DEADLINE.saturating_mul(5);

/// That of one direction of a link.
#[derive(Default)]
pub(crate) struct Disorder {
    until: Time,
    /// The losses with each peer that late frames may yet cancel, and until when.
    held: BTreeMap<Peer, (FrameCounts, Time)>,
}

impl Disorder {
    /// Takes what became of some frames, and returns the part that is settled.
    pub fn settle(&mut self, now: Time, peer: Peer, counts: FrameCounts) -> FrameCounts {
        if counts.late > 0 {
            self.until = now + MEMORY;
        }
        if now >= self.until || counts.lost == 0 && counts.late == 0 {
            return counts;
        }
        let (mut held, due) = self.held.remove(&peer).unwrap_or((Default::default(), now + ROUND));
        held += FrameCounts { frames: 0, marked: 0, late: 0, ..counts };
        let cancelled = counts.late.min(held.lost);
        if cancelled < held.lost {
            self.held.insert(peer, (without(held, cancelled), due));
        }
        let FrameCounts { frames, marked, late, .. } = counts;
        FrameCounts { frames, marked, late: late - cancelled, ..FrameCounts::default() }
    }

    /// The next losses that nothing has cancelled in time.
    pub fn poll(&mut self, now: Time) -> Option<(Peer, FrameCounts)> {
        let peer = *self.held.iter().find(|it| now >= it.1.1)?.0;
        self.held.remove(&peer).map(|it| (peer, it.0))
    }
}

/// Takes so many `late` frames from the losses, and from their longest runs first.
fn without(counts: FrameCounts, late: u32) -> FrameCounts {
    let lost = counts.lost - late;
    let runs = counts.runs.min(lost);
    FrameCounts {
        lost,
        lost_bytes: counts.lost_bytes / counts.lost * lost,
        runs,
        long_runs: counts.long_runs.min(lost - runs),
        queueing: counts.queueing / counts.runs.max(1) * runs,
        ..counts
    }
}
