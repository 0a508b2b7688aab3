//! Compares what one end of a link sent with what the other received, when nobody knows just when
//! either count was read.
//!
//! Each count of the switch's own port is set between two of the far end's: one that was surely read
//! before it, and one surely after. That bounds the *deficit*, the frames sent and never received.
//! A loss is proved once the lower bound has passed an earlier upper bound, the *anchor*, by more
//! than a healthy link may lose meanwhile. The next proof starts from a new anchor, so no frame is
//! held against the link twice, and a single leap of a counter is a single proof.

use std::collections::VecDeque;
use std::time::Duration;

/// A link may lose one frame in so many, as for the emulated switch. Otherwise a trickle would hide
/// between the bounds for hours, and show all at once when the traffic paused.
pub const FRAMES_PER_TOLERATED_LOSS: i128 = 1000;
/// One end's counts pile up while the other end has none.
const MAX_COUNTS: usize = 256;

/// A count was read at some time in this span.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    pub earliest: Duration,
    pub latest: Duration,
}

/// One end's totals for one direction.
#[derive(Clone, Copy, Debug)]
pub struct Count {
    pub frames: u64,
    /// Frames that may be missing through no fault of the link's, such as a queue's drops.
    pub excused: u64,
    pub window: Window,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    Own,
    Far,
}

pub enum Outcome {
    /// About `lost` of `frames` went missing, and surely more than are tolerated.
    Loss { frames: u64, lost: u64 },
    /// Earlier losses no longer count: more frames arrived than were sent, or a counter began
    /// again, or so many have crossed since that a healthy link could have lost those.
    Dismissal,
}

/// One end's counts, for as long as they keep growing.
#[derive(Debug, Default)]
struct Series {
    fresh: VecDeque<Count>,
    last: Option<Count>,
    changed_at: Option<Duration>,
}

#[derive(Clone, Copy, Debug)]
struct Bounds {
    least: i128,
    most: i128,
    /// The frames sent, at the least and at the most.
    sent: [i128; 2],
}

#[derive(Debug)]
pub struct Comparison {
    sender: End,
    own: Series,
    far: Series,
    anchor: Option<Bounds>,
    /// The clean frames that would dismiss the last loss.
    owed: i128,
    has_restarted: bool,
    /// How many of the switch's own counts have been judged.
    pub samples: u64,
}

impl Series {
    /// Returns whether `count` continues the series.
    fn add(&mut self, count: Count, interval: Duration) -> bool {
        let now = count.window.latest;
        let Some(last) = self.last.replace(count) else { return true };
        let has_kept_up = now < self.changed_at.unwrap_or(last.window.latest) + interval * 5 / 2;
        if count.frames != last.frames {
            self.changed_at = Some(now);
        }
        // A count that stands still may have stopped, or be from a cache of any age.
        if self.changed_at.is_some_and(|at| now < at + interval / 2) {
            self.fresh.drain(..usize::from(self.fresh.len() == MAX_COUNTS));
            self.fresh.push_back(count);
        }
        has_kept_up && last.frames <= count.frames && last.excused <= count.excused
    }
}

impl Comparison {
    pub fn new(sender: End) -> Self {
        let (own, far) = Default::default();
        Self { sender, own, far, anchor: None, owed: 0, has_restarted: true, samples: 0 }
    }

    pub fn restart(&mut self) {
        *self = Self::new(self.sender);
    }

    /// `interval` is from one of the switch's samples to the next.
    pub fn add(&mut self, end: End, count: Count, interval: Duration) {
        let series = if end == End::Own { &mut self.own } else { &mut self.far };
        if !series.add(count, interval) {
            self.restart();
        }
    }

    pub fn poll(&mut self) -> Option<Outcome> {
        if std::mem::take(&mut self.has_restarted) {
            return Some(Outcome::Dismissal);
        }
        loop {
            let (own, far) = (*self.own.fresh.front()?, &mut self.far.fresh);
            let after = *far.iter().find(|it| it.window.earliest >= own.window.latest)?;
            self.own.fresh.pop_front();
            self.samples += 1;
            let before = far.iter().rposition(|it| it.window.latest <= own.window.earliest);
            let Some(place) = before else { continue };
            far.drain(..place);
            let far = [far[0], after];
            let bounds = match self.sender {
                End::Own => Bounds::between([own; 2], far),
                End::Far => Bounds::between(far, [own; 2]),
            };
            if let Some(outcome) = self.judge(bounds) {
                return Some(outcome);
            }
        }
    }

    fn judge(&mut self, new: Bounds) -> Option<Outcome> {
        let anchor = self.anchor.replace(new)?;
        let tolerated = (new.sent[1] - anchor.sent[0]) / FRAMES_PER_TOLERATED_LOSS;
        let frames = new.sent[1] - anchor.sent[1];
        if new.most < anchor.least {
            return Some(Outcome::Dismissal);
        }
        let proved = new.least - anchor.most;
        if proved > tolerated {
            // What is proved says little of the rate. Each bound has risen by about the true loss.
            let lost = (new.least - anchor.least).min(new.most - anchor.most);
            self.owed = proved * FRAMES_PER_TOLERATED_LOSS;
            return Some(Outcome::Loss { frames: frames as u64, lost: lost as u64 });
        }
        if new.most - anchor.most > frames / FRAMES_PER_TOLERATED_LOSS {
            self.anchor = Some(anchor);
            return None;
        }
        self.owed -= frames;
        (self.owed < 0).then_some(Outcome::Dismissal)
    }
}

impl Bounds {
    /// Each end's counts from no later, and no earlier, than one instant.
    fn between(sender: [Count; 2], receiver: [Count; 2]) -> Self {
        let sent = sender.map(|it| i128::from(it.frames));
        let accounted = |at: usize| {
            let counts = [sender[at].excused, receiver[at].frames, receiver[at].excused];
            counts.into_iter().map(i128::from).sum::<i128>()
        };
        Self { least: sent[0] - accounted(1), most: sent[1] - accounted(0), sent }
    }
}
