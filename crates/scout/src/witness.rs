//! The probes sent to one other NIC, and what became of them.
//!
//! A probe is lost only if a later one is answered, so a witness that is paused or gone loses none.
//! A loss is held against the wire only if the next echo *vouches* for the path: it left soon after,
//! and met no long queue, so no queue can have been full just before it.

use std::collections::VecDeque;
use std::time::Duration;

use graywire_wire::{Rank, Time};

use crate::cadence::Cadence;
use crate::signal::{Echo, Size};

/// A witness that stays silent is remembered for this many probes.
const MOST_PENDING: usize = 4096;

/// What became of one probe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fate {
    /// It came back over short queues.
    Clean,
    /// The wire lost it or its echo.
    Lost {
        /// Whether it is the first of a run.
        gap: bool,
        /// Whether the probe was lost, as opposed to its echo.
        outbound: bool,
    },
    /// Congestion or a stall may have been at work, so it is no evidence either way.
    Doubtful,
}

#[derive(Clone, Copy)]
struct Answer {
    at: Time,
    heard: u16,
    marked: bool,
}

#[derive(Clone, Copy)]
struct Pending {
    sent: Time,
    size: Size,
    answer: Option<Answer>,
    /// Whether this host dropped frames while the echo was awaited.
    excused: bool,
}

/// One NIC that this one probes.
pub(crate) struct Witness {
    pub rank: Rank,
    pub excluded: bool,
    pending: VecDeque<Pending>,
    first_number: u32,
    /// How many of the last pending probes follow the last that was answered.
    unanswered: usize,
    /// Probes sent less probes heard, as of the last that was settled.
    deficit: u16,
    /// For each size, whether one has been lost since the last answer.
    in_gap: [bool; 2],
}

impl Witness {
    pub fn new(rank: Rank) -> Self {
        Self {
            rank,
            excluded: false,
            pending: VecDeque::new(),
            first_number: 0,
            unanswered: 0,
            deficit: 0,
            in_gap: [false; 2],
        }
    }

    pub fn unanswered(&self) -> usize {
        self.unanswered
    }

    /// Whether it has owed an answer for longer than any running process would.
    pub fn is_mute(&self, now: Time, cadence: &Cadence) -> bool {
        self.owed_for(now) > 2 * cadence.grace
    }

    /// Whether its echoes now take too long to vouch for anything.
    pub fn is_behind(&self, now: Time, cadence: &Cadence) -> bool {
        self.owed_for(now) > cadence.vouch_round_trip
    }

    fn owed_for(&self, now: Time) -> Duration {
        let oldest = self.pending.get(self.pending.len() - self.unanswered);
        oldest.map_or(Duration::ZERO, |probe| now - probe.sent)
    }

    /// Records a probe, and returns its number.
    pub fn send(&mut self, now: Time, size: Size) -> u32 {
        if self.pending.len() == MOST_PENDING {
            self.pop();
        }
        self.pending.push_back(Pending { sent: now, size, answer: None, excused: false });
        self.unanswered += 1;
        self.first_number.wrapping_add(self.pending.len() as u32 - 1)
    }

    /// Records an echo, and returns its round trip if it was awaited.
    pub fn hear(&mut self, now: Time, echo: &Echo, marked: bool) -> Option<Duration> {
        let index = echo.probe.number.wrapping_sub(self.first_number) as usize;
        let probe = self.pending.get_mut(index).filter(|it| it.answer.is_none())?;
        let round_trip = now - probe.sent;
        probe.answer = Some(Answer { at: now, heard: echo.heard, marked: marked || echo.marked });
        self.unanswered = self.unanswered.min(self.pending.len() - 1 - index);
        Some(round_trip)
    }

    /// Takes note that any echo still awaited may have reached this host and found no room.
    pub fn excuse(&mut self) {
        self.pending.iter_mut().for_each(|probe| probe.excused = true);
    }

    /// The fate of the oldest probe, once it is known.
    pub fn settle(&mut self, now: Time, cadence: &Cadence) -> Option<(Size, Fate)> {
        let answered = self.pending.range(..self.pending.len() - self.unanswered);
        let mut answered =
            answered.zip(0_u32..).filter_map(|(it, ahead)| Some((ahead, it.sent, it.answer?)));
        let (ahead, sent, answer) = answered.next()?;
        if ahead > 0 && now - answer.at < cadence.reordering {
            return None;
        }
        let deficit = (self.first_number.wrapping_add(ahead + 1) as u16).wrapping_sub(answer.heard);
        let probe = self.pop()?;
        let vouched = !answer.marked
            && !probe.excused
            && sent - probe.sent <= cadence.vouch_within
            && answer.at - sent <= cadence.vouch_round_trip;
        if ahead == 0 {
            (self.deficit, self.in_gap) = (deficit, [false; 2]);
        }
        let fate = match (vouched, ahead) {
            (false, _) => Fate::Doubtful,
            (true, 0) => Fate::Clean,
            (true, _) => Fate::Lost {
                gap: !std::mem::replace(&mut self.in_gap[probe.size as usize], true),
                outbound: deficit != self.deficit,
            },
        };
        Some((probe.size, fate))
    }

    fn pop(&mut self) -> Option<Pending> {
        let probe = self.pending.pop_front()?;
        self.first_number = self.first_number.wrapping_add(1);
        self.unanswered = self.unanswered.min(self.pending.len());
        Some(probe)
    }
}
