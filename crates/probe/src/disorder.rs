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
use crate::tolerance::ROUND;

/// For how long a late frame shows that the link reorders.
const MEMORY: Duration = Duration::from_secs(10);

/// That of one direction of a link.
#[derive(Default)]
pub(crate) struct Disorder {
    until: Time,
    /// For each peer, the frames since a loss that late ones may yet cancel, and until when.
    held: BTreeMap<Peer, (FrameCounts, Time)>,
}

impl Disorder {
    /// Takes what became of some frames, and returns the part that is settled.
    pub fn settle(&mut self, now: Time, peer: Peer, counts: FrameCounts) -> FrameCounts {
        if counts.late > 0 {
            self.until = now + MEMORY;
        }
        if now >= self.until || counts.lost == 0 && !self.held.contains_key(&peer) {
            return counts;
        }
        let (mut held, due) = self.held.remove(&peer).unwrap_or((Default::default(), now + ROUND));
        held += counts;
        let cancelled = held.late.min(held.lost);
        let held = without(held, cancelled);
        if held.lost == 0 {
            return held;
        }
        self.held.insert(peer, (held, due));
        FrameCounts::default()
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
        lost_bytes: counts.lost_bytes / counts.lost.max(1) * lost,
        runs,
        late: counts.late - late,
        long_runs: counts.long_runs.min(lost - runs),
        queueing: counts.queueing / counts.runs.max(1) * runs,
        ..counts
    }
}

#[test]
fn late_frames_cancel_a_run_and_leave_the_lone_loss_beside_it() {
    let (mut disorder, now, none) = (Disorder::default(), Time::ZERO, FrameCounts::default());
    let gaps = FrameCounts { frames: 50, lost: 9, runs: 2, long_runs: 1, ..none };
    assert_eq!(disorder.settle(now, 1, gaps), gaps, "nothing has been late yet");
    disorder.settle(now, 1, FrameCounts { late: 9, ..none });
    assert_eq!(disorder.settle(now, 1, gaps), none);
    assert_eq!(disorder.settle(now, 1, FrameCounts { frames: 10, late: 8, ..none }), none);
    assert_eq!(disorder.poll(now), None);
    let lone = FrameCounts { frames: 60, lost: 1, runs: 1, ..none };
    assert_eq!(disorder.poll(now + ROUND), Some((1, lone)));
}
