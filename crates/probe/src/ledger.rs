//! What the job's own frames say of one direction of a link.
//!
//! A host sees whole paths, so the frames of all peers go into one [`Score`], which is the agent's
//! CUSUM. While that has no open case the link is sound, and nothing need be probed. A case is the
//! link's own if it stands with the worst peer left out, nearly all busy peers share in it, and its
//! losses fall as chance would have them. A queue drops frames in runs, in spells, and after a wait.

use std::collections::BTreeMap;

use graywire_detect::{Sample, Score};
use graywire_transport::FrameCounts;

use crate::session::Counts;
use crate::tolerance::MANAGED_QUEUE;

/// The height of a case that fails a link. On one that loses 0.1%, one loss in 50,000 opens such a
/// case. At 0.5% it takes about 14 losses, beside the worst peer's.
pub(crate) const TO_FAIL: u32 = 7;
/// A shorter case cannot show that its losses are steady.
const LEAST_TICKS: u32 = 4;
/// A case's losses are compared between ticks, which are merged until they hold so many frames or
/// runs. In a tick of two frames, one loss would look like a queue's spell.
const TICK_FRAMES: u32 = 128;
const TICK_RUNS: u32 = 3;
/// A case that has had so many runs, and is still not the link's, starts again.
const MOST_RUNS: u32 = 250;

/// Any name for a peer's server.
pub type Peer = u64;

#[derive(Default)]
pub(crate) struct Ledger {
    score: Score,
    ticks: u32,
    /// Each peer's part in the open case, and their sum.
    peers: BTreeMap<Peer, FrameCounts>,
    total: FrameCounts,
    /// The part of that sum which is of earlier ticks.
    ticked: FrameCounts,
    /// How many ticks of the case had frames, and the sum of their runs squared over their frames.
    spells: (u32, f32),
}

impl Ledger {
    pub fn add(&mut self, peer: Peer, counts: FrameCounts) {
        self.score.add(sample(counts));
        if counts.late > 0 {
            let lost = -(counts.late.min(u16::MAX.into()) as i32);
            self.score.add(Sample { lost, ..Sample::default() });
        }
        if self.is_open() {
            *self.peers.entry(peer).or_default() += counts;
            self.total += counts;
        } else if self.total.frames > 0 {
            *self = Self { score: self.score, ticks: self.ticks, ..Self::default() };
        }
    }

    /// Ends an interval of a few milliseconds.
    pub fn tick(&mut self) {
        self.ticks = self.ticks.wrapping_add(1);
        self.score.tick(self.ticks, u8::MAX);
        let (frames, runs) =
            (self.total.frames - self.ticked.frames, self.total.runs - self.ticked.runs);
        if frames >= TICK_FRAMES || runs >= TICK_RUNS {
            let square = (runs as f32).powi(2) / frames.max(runs) as f32;
            (self.ticked, self.spells) = (self.total, (self.spells.0 + 1, self.spells.1 + square));
        }
        // A case that is not the link's would hide the next.
        let is_explained = self.height() >= TO_FAIL && self.is_a_queues()
            || self.total.runs > MOST_RUNS && self.loss_ppm(1, TO_FAIL).is_none();
        if is_explained && self.spells.0 >= LEAST_TICKS {
            *self = Self::default();
        }
    }

    /// Whether frames have been lost that later ones have not yet made up for.
    pub fn is_open(&self) -> bool {
        self.score.gaps() > 0
    }

    /// How far the open case has come, in losses that nothing has made up for.
    pub fn height(&self) -> u32 {
        self.score.height()
    }

    /// The open case, which has no frames if there is none.
    pub fn case(&self) -> FrameCounts {
        self.total
    }

    /// Each peer's part in the open case, unless a queue may explain that.
    pub fn evidence(&self) -> impl Iterator<Item = (Peer, Counts)> {
        self.losses().take(if self.is_a_queues() { 0 } else { usize::MAX })
    }

    /// The same however long its frames queued, for a test whose probes rule out a managed queue.
    pub fn losses(&self) -> impl Iterator<Item = (Peer, Counts)> {
        let peers = self.peers.iter().take(if self.is_bunched() { 0 } else { usize::MAX });
        peers.map(|(&peer, it)| {
            let runs = it.runs.min(it.lost.saturating_sub(it.late)) as f32;
            (peer, Counts { probes: it.frames as f32, lost: runs, runs })
        })
    }

    /// Whether it has several losses that no queue explains, with peers that had most of its frames.
    pub fn is_shared(&self) -> bool {
        let mut lossy = Counts::default();
        self.evidence().filter(|it| it.1.runs > 0.0).for_each(|it| lossy += it.1);
        lossy.runs >= 2.0 && 2.0 * lossy.probes > self.total.frames as f32
    }

    /// How many peers have lost frames in it.
    pub fn losers(&self) -> usize {
        self.peers.values().filter(|it| it.lost > it.late).count()
    }

    /// If the link is to blame by a case of this `height`, and at least so many `peers` have lost
    /// frames, the share that it loses in millionths.
    pub fn loss_ppm(&self, peers: usize, height: u32) -> Option<u32> {
        let losers = self.peers.values().filter(|it| it.lost > it.late);
        let shared_frames: u64 = losers.map(|it| u64::from(it.frames)).sum();
        let is_blamed = self.height() >= height
            && self.spells.0 >= LEAST_TICKS
            && self.losers() >= peers
            && 5 * shared_frames >= 4 * u64::from(self.total.frames)
            && self.height_without_worst() >= height
            && !self.is_a_queues();
        is_blamed.then(|| (share(self.total.lost, self.total) * 1e6) as u32)
    }

    fn height_without_worst(&self) -> u32 {
        let worst = self.peers.iter().max_by_key(|it| it.1.runs).filter(|_| self.peers.len() > 1);
        let (mut rest, mut score) = (FrameCounts::default(), Score::default());
        let others = self.peers.iter().filter(|it| Some(it.0) != worst.map(|it| it.0));
        others.for_each(|it| rest += *it.1);
        score.add(sample(FrameCounts { lost: rest.lost.saturating_sub(rest.late), ..rest }));
        score.height()
    }

    /// Whether a queue, or frames that were only out of order, may explain the case.
    fn is_a_queues(&self) -> bool {
        self.is_bunched() || self.total.queueing > MANAGED_QUEUE.saturating_mul(self.total.runs)
    }

    /// The same, whatever the delay.
    fn is_bunched(&self) -> bool {
        let FrameCounts { lost, runs, long_runs, late, marked, .. } = self.total;
        let by_chance = (2.0 * share(lost, self.total) + 0.1) * runs as f32;
        // Pearson's statistic, against three standard deviations over its mean.
        let (ticks, squares) = (self.spells.0 as f32, self.spells.1);
        let unevenness = squares / share(self.ticked.runs, self.ticked) - self.ticked.runs as f32;
        // One pair may be chance, however few the runs.
        long_runs as f32 > by_chance && (long_runs > 1 || lost > runs + 1)
            || unevenness > ticks + 3.0 * (2.0 * ticks).sqrt()
            || late.saturating_add(marked) > lost / 4
    }
}

/// What share `part` is of these frames.
pub(crate) fn share(part: u32, of: FrameCounts) -> f32 {
    part as f32 / of.frames.max(part).max(1) as f32
}

fn sample(FrameCounts { frames, lost, runs, .. }: FrameCounts) -> Sample {
    let (lost, gaps) = (lost.min(u16::MAX.into()), runs.try_into().unwrap_or(u16::MAX));
    Sample { frames: frames.max(lost), lost: lost as i32, gaps }
}
