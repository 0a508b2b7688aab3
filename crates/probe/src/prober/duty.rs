//! One prober of a machine is *on duty* for each link, and the others stand by.
//!
//! Each endpoint of each job has a prober. One that stands by echoes, relays liveness checks and
//! serves as a control, but begins no test and gives no verdict. The losses that it sees go as
//! *clues* to the prober on duty. Unless its driver says otherwise, the NIC's owner is on duty.
//!
//! The duty goes to the best [`Claim`]. A job of two servers cannot tell which end of a path is
//! faulty, so its claim falls as soon as it doubts the path. Another job that reaches other servers
//! then takes over, and the link is blamed only if that job finds it faulty too.

use graywire_wire::{Direction, LinkFault, Time};
use serde::{Deserialize, Serialize};

use super::Prober;
use super::schedule::ROUND;
use crate::session::Session;
use crate::signal::{Size, WAYS, covers};
use crate::targets::TARGETS;

/// More losses than this in one round say nothing new.
const MOST_CLUES: usize = 16;

/// How well a prober can judge its link. The greater is the better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Claim {
    /// Whether its rank owns the NIC, which spreads the work over a server's ranks.
    pub is_owner: bool,
    /// Whether any reflector's word counts.
    pub has_view: bool,
    /// Whether it would probe at the full rate.
    pub is_watchful: bool,
    /// Whether reflectors of several servers are running.
    pub has_witnesses: bool,
    /// How many servers it knows, up to as many as a test hears.
    pub servers: u8,
}

/// What a prober that stands by has lately seen of its link.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Clues {
    /// Frames of payload in each of [`WAYS`].
    pub(super) frames: [u64; 2],
    losses: Vec<Clue>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Clue {
    pub direction: Direction,
    pub size: Size,
    /// If it was payload that was lost, with which server and how many frames.
    pub payload: Option<(u32, u32)>,
}

impl Prober {
    /// Puts it on duty, or has it stand by. The link may have gone unwatched, and so is tested.
    pub fn set_duty(&mut self, now: Time, is_on_duty: bool) {
        if !std::mem::replace(&mut self.judge.is_on_duty, is_on_duty) && is_on_duty {
            self.judge.siblings.repeat();
            self.resume_rounds(now);
            self.take_precautions(now);
        }
    }

    /// Whether it looks for faults and gives verdicts.
    pub fn is_on_duty(&self) -> bool {
        self.judge.is_on_duty
    }

    /// When another prober should take over, if this one has not run by then. On a crowded machine
    /// it allows for the usual wait for a core, which no other process would be spared.
    pub fn overdue_at(&self, now: Time) -> Time {
        match self.is_on_duty() {
            true => self.round_at.max(now) + 2 * ROUND.max(self.silences[0].stall(now)),
            false => Time::NEVER,
        }
    }

    /// Its claim to the duty, unless it has nobody to probe.
    pub fn claim(&self, now: Time) -> Option<Claim> {
        self.judge.sessions.first()?;
        let servers = |counts: &dyn Fn(&Session) -> bool| {
            let sessions = self.judge.sessions.iter().filter(|it| !it.is_last_resort && counts(it));
            std::collections::BTreeSet::from_iter(sessions.map(|it| it.server)).len()
        };
        let is_sighted = |it: &Session| self.silences.iter().any(|one| one.has_sighted(it.nic));
        let running = servers(&|it| !it.is_excluded && (!it.is_mute(now) || is_sighted(it)));
        let has_doubts = self.judge.has_doubts() || self.judge.sessions.iter().any(is_sighted);
        Some(Claim {
            is_owner: self.nic == self.config.rank,
            has_view: running > usize::from(has_doubts),
            is_watchful: !self.activity.is_resting(now),
            has_witnesses: running > 1,
            servers: servers(&|_| true).min(TARGETS) as u8,
        })
    }

    /// The same, if it may have changed since the last call.
    pub fn poll_claim(&mut self, now: Time) -> Option<Claim> {
        std::mem::take(&mut self.has_stirred).then(|| self.claim(now))?
    }

    /// Begins from the machine's verdict, where it would have lifted whatever a predecessor had said.
    pub fn begin_from(&mut self, version: u64, fault: Option<LinkFault>) {
        self.judge.forget_version();
        self.adopt(version, fault);
    }

    /// Takes the machine's verdict on the link for its own, unless that is the older one.
    pub fn adopt(&mut self, version: u64, fault: Option<LinkFault>) {
        self.judge.adopt(version, fault);
        self.has_stirred = true;
    }

    /// What to pass to the prober on duty, at most once in a round.
    pub fn poll_clues(&mut self, now: Time) -> Option<Clues> {
        (!self.clues.losses.is_empty() && now >= self.clues_at).then(|| {
            self.clues_at = now + ROUND;
            std::mem::take(&mut self.clues)
        })
    }

    /// Takes what another prober of this link gave out by [`poll_clues`](Self::poll_clues).
    pub fn handle_clues(&mut self, now: Time, clues: Clues) {
        if self.is_on_duty() {
            WAYS.into_iter().zip(clues.frames).for_each(|(way, it)| self.note_frames(way, it));
            clues.losses.into_iter().for_each(|clue| self.note_clue(now, clue));
        }
    }

    #[inline]
    pub(super) fn note_frames(&mut self, direction: Direction, frames: u64) {
        match self.is_on_duty() {
            true => self.judge.traffic.note_frames(direction, frames),
            false => self.clues.frames[usize::from(direction == WAYS[1])] += frames,
        }
    }

    pub(super) fn note_clue(&mut self, now: Time, clue @ Clue { direction, size, payload }: Clue) {
        if !self.is_on_duty() {
            return self
                .clues
                .losses
                .extend((self.clues.losses.len() < MOST_CLUES).then_some(clue));
        }
        let Some((server, frames)) = payload else { return self.suspect(now, size, direction) };
        self.judge.traffic.note_loss(server, direction, frames, size);
        // Background probes are small, so the ration goes first to what only this can find.
        let is_large = size == Size::Full;
        if self.judge.traffic.loses_large(direction)
            || is_large && self.budget.has_cheap_large() && !self.judge.is_routine(now, size)
        {
            self.suspect(now, Size::Full, direction);
        }
        // A test of small probes goes first, so one after another would keep the large ones
        // waiting.
        let is_cleared = self.judge.is_routine(now, Size::Small) && self.budget.has_cheap_large();
        if !(is_large
            && is_cleared
            && self.judge.focus(size).is_some_and(|it| covers(it, direction)))
        {
            self.suspect(now, Size::Small, direction);
        }
    }
}
