//! What the job's own frames say of the link, and which probes that calls for.
//!
//! Payload clears a link by itself. It can also give nearly all of the evidence against one. But a
//! receiver cannot see how long a frame queued, and a job's peers may all be behind one faulty
//! leaf, so a few probes must bear that out.

use std::time::Duration;

use graywire_transport::FrameCounts;
use graywire_wire::{Direction, Time};

use crate::ledger::Ledger;
use crate::session::Counts;
use crate::signal::{Size, WAYS, covers};
use crate::tolerance::{DEADLINE, EXCESS, ROUND, TO_PASS, TOLERATED};

/// The most that payload may count for in a test of probes, as a log-likelihood ratio.
const MOST: f32 = 3.0;
/// A loss of large frames is outweighed by this many frames, so such losses add up only above 0.25%.
const FRAMES_PER_LOSS: u64 = 400;
/// A case of this height is a doubt, however many frames are to come.
pub(crate) const TO_DOUBT: u32 = 2;
/// A loss has a round's frames to make up for it, which another thread reports a round later.
pub(crate) const PATIENCE: Duration = ROUND.saturating_mul(2);

/// What has lately become of a link's payload.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Record {
    Clean,
    #[default]
    Unknown,
    Losing,
}

impl Record {
    pub const ALL: [Self; 3] = [Self::Clean, Self::Unknown, Self::Losing];
}

/// One direction of the link.
#[derive(Default)]
pub(crate) struct Way {
    pub ledger: Ledger,
    /// Since the ledger's case began, how many small probes in a row were not lost, and how many
    /// large ones were counted.
    pub probes: [f32; 2],
    /// Whether a queue has overflowed since then.
    pub has_overflowed: bool,
    /// The frames since the last loss.
    pub clean: u64,
    /// The frames of this round, and a moving average of earlier rounds'.
    frames: [f32; 2],
    /// The size of what was lost, and by when later frames are to make up for it.
    deferred: Option<(Size, Time)>,
    /// The server with which a frame was last lost.
    last: u32,
    /// By how many frames the losses of large ones have yet to be outweighed.
    large: u64,
    /// Whether those losses were with several servers, so that no other link would explain them.
    is_spread: bool,
}

impl Way {
    /// Takes what became of some frames, and says whether that calls for a test. A first loss does
    /// not, if the next round's frames should make up for it. Nor does a run of them that `has_queued`.
    pub fn add(
        &mut self,
        now: Time,
        server: u32,
        counts: FrameCounts,
        size: Size,
        has_queued: bool,
    ) -> bool {
        let FrameCounts { frames, lost, long_runs, late, .. } = counts;
        let is_overflow = has_queued && long_runs > 0;
        let excused = FrameCounts { frames, late, marked: lost, ..FrameCounts::default() };
        self.ledger.add(server.into(), if is_overflow { excused } else { counts });
        if !self.ledger.is_open() {
            (self.probes, self.has_overflowed) = Default::default();
        }
        self.frames[0] += frames as f32;
        self.large = self.large.saturating_sub(frames.into());
        self.clean = if lost > late { 0 } else { self.clean + u64::from(frames) };
        if lost <= late {
            return false;
        }
        self.note_loss(server, lost, size);
        let may_wait = self.frames[1] >= FRAMES_PER_LOSS as f32 && self.ledger.height() < TO_DOUBT;
        self.deferred = may_wait.then_some((size, now + PATIENCE));
        !may_wait && !is_overflow
    }

    /// Whether a gray link would lose its next frame of payload within about half a second.
    pub fn is_steady(&self) -> bool {
        self.frames[1] * 50.0 * (TOLERATED + EXCESS) >= 1.0
    }

    fn note_loss(&mut self, server: u32, frames: u32, size: Size) {
        let is_elsewhere = std::mem::replace(&mut self.last, server) != server;
        if size == Size::Full {
            self.is_spread = self.large > 0 && (self.is_spread || is_elsewhere);
            self.large += u64::from(frames.min(4)) * FRAMES_PER_LOSS;
            self.large = self.large.min(8 * FRAMES_PER_LOSS);
        }
    }

    /// Learns that a test of this `size` has passed, and whether it `has_lost` probes. Small ones
    /// that lost none say nothing of payload.
    pub fn note_pass(&mut self, size: Size, has_lost: bool) {
        if size == Size::Full || has_lost {
            self.ledger = Ledger::default();
        }
    }

    /// What a test may take as shown already. One server's losses count as one, since its own link
    /// would explain them.
    pub fn credit(&self) -> f32 {
        let (mut all, mut most) = (Counts::default(), 0.0_f32);
        for (_, counts) in self.ledger.losses() {
            all += counts;
            most = most.max(counts.runs);
        }
        let losses = all.runs - (most - 1.0).max(0.0);
        (losses * (1.0 + EXCESS / TOLERATED).ln() - all.probes * EXCESS).clamp(0.0, MOST)
    }
}

#[derive(Default)]
pub(crate) struct TrafficEvidence {
    /// For each of [`WAYS`].
    pub ways: [Way; 2],
    pub ticked_at: Time,
    /// When a case was last high enough to doubt the link.
    doubted_at: Option<Time>,
    /// Whether enough frames in a row have ever crossed the link to pass a test.
    has_passed: bool,
}

impl TrafficEvidence {
    fn ways(&self, direction: Direction) -> impl Iterator<Item = &Way> {
        self.ways.iter().zip(WAYS).filter(move |it| covers(direction, it.1)).map(|it| it.0)
    }

    /// Ends a round. For each way, returns the size of a loss that has not been made up for in time.
    pub fn tick(&mut self, now: Time) -> [Option<Size>; 2] {
        let rounds = (now - self.ticked_at).div_duration_f32(ROUND);
        let is_losing = |it: &Way| it.frames[0] > 0.0 && it.ledger.height() >= TO_DOUBT;
        let doubted_at = self.doubted_at.filter(|&at| now - at < 2 * DEADLINE);
        self.doubted_at = self.ways.iter().any(is_losing).then_some(now).or(doubted_at);
        self.has_passed |= self.ways.iter().any(|it| it.clean as f32 * EXCESS >= TO_PASS);
        self.ticked_at = now;
        self.ways.each_mut().map(|way| {
            way.ledger.tick();
            way.frames = [0.0, (way.frames[0] + 2.0 * way.frames[1]) / (rounds + 2.0)];
            way.deferred.take_if(|it| now >= it.1).filter(|_| way.ledger.is_open()).map(|it| it.0)
        })
    }

    pub fn record(&self) -> Record {
        match (self.doubted_at, self.has_passed) {
            (Some(_), _) => Record::Losing,
            (None, true) if !self.ways.iter().any(|it| it.ledger.is_shared()) => Record::Clean,
            (None, _) => Record::Unknown,
        }
    }

    /// Whether large frames keep being lost, with one server or more.
    pub fn loses_large(&self, direction: Direction) -> bool {
        self.ways(direction).any(|it| it.large > 4 * FRAMES_PER_LOSS)
    }

    /// Whether far more of them are lost than a sound link may lose, and with several servers.
    pub fn blames_link(&self) -> bool {
        self.ways.iter().any(|it| it.large > 6 * FRAMES_PER_LOSS && it.is_spread)
    }

    /// Whether several servers share in a case that no queue explains, and that has this `height`.
    pub fn is_alarming(&self, direction: Direction, height: u32) -> bool {
        let is_shared = |it: &Ledger| it.evidence().filter(|it| it.1.runs > 0.0).count() > 1;
        direction != Direction::Both
            && self.ways(direction).any(|it| it.ledger.height() >= height && is_shared(&it.ledger))
    }
}
