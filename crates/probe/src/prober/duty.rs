//! One prober of a machine is *on duty* for each link, and the others stand by.
//!
//! Each endpoint of each job has a prober. One that stands by echoes, relays liveness checks and
//! serves as a control, but begins no test and gives no verdict. What becomes of its frames goes as
//! *clues* to the prober on duty. Unless its driver says otherwise, the NIC's owner is on duty.
//!
//! The duty goes to the best [`Claim`]. A job of two servers cannot tell which end of a path is
//! faulty, so its claim falls as soon as it doubts the path. Another job that reaches other servers
//! then takes over, and the link is blamed only if that job finds it faulty too.

use graywire_transport::FrameCounts;
use graywire_wire::{Direction, LinkFault, Time};
use serde::{Deserialize, Serialize};

use super::Prober;
use crate::session::Session;
use crate::signal::{Size, way_of};
use crate::targets::TARGETS;
use crate::tolerance::ROUND;

/// So many fit in one message.
const MOST_CLUES: usize = 128;
/// Fewer frames than this, if none was lost, are not worth a message.
const LEAST_FRAMES: u64 = 256;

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
pub struct Clues(Vec<Clue>);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) enum Clue {
    Payload {
        server: u32,
        direction: Direction,
        counts: FrameCounts,
    },
    /// Grounds for a test, and no evidence.
    Hint {
        direction: Direction,
        size: Size,
    },
}

impl Clues {
    fn add(&mut self, clue: Clue) {
        if let Clue::Payload { server, direction, counts } = clue {
            for earlier in &mut self.0 {
                if let Clue::Payload { server: its_server, direction: way, counts: sum } = earlier
                    && (*its_server, *way) == (server, direction)
                {
                    return *sum += counts;
                }
            }
        }
        self.0.extend((self.0.len() < MOST_CLUES).then_some(clue));
    }

    /// How many rounds after the last ones they are worth passing on, if at all.
    fn patience(&self) -> Option<u32> {
        let mut frames = 0;
        for clue in &self.0 {
            match clue {
                Clue::Payload { counts, .. } if counts.lost == 0 => {
                    frames += u64::from(counts.frames);
                }
                _ => return Some(1),
            }
        }
        (frames >= LEAST_FRAMES).then_some(4)
    }
}

impl Prober {
    /// Puts it on duty, or has it stand by. The link may have gone unwatched, and so is tested.
    pub fn set_duty(&mut self, now: Time, is_on_duty: bool) {
        let was_on_duty = std::mem::replace(&mut self.judge.is_on_duty, is_on_duty);
        if was_on_duty && !is_on_duty {
            Size::BOTH.into_iter().for_each(|it| self.judge.drop_suspicion(it, Direction::Both));
        } else if is_on_duty && !was_on_duty {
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
            is_watchful: self.activity.is_at_work(now),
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
    #[inline]
    pub fn poll_clues(&mut self, now: Time) -> Option<Clues> {
        let clues = Some(&self.clues).filter(|_| now >= self.clues_at + ROUND);
        let patience = clues?.patience()?;
        // The frames that follow a loss may make up for it.
        (self.has_told_loss || now >= self.clues_at + ROUND * patience).then(|| {
            (self.clues_at, self.has_told_loss) = (now, patience == 1);
            std::mem::take(&mut self.clues)
        })
    }

    /// Takes what another prober of this link gave out by [`poll_clues`](Self::poll_clues).
    pub fn handle_clues(&mut self, now: Time, clues: Clues) {
        for clue in clues.0.into_iter().take(if self.is_on_duty() { MOST_CLUES } else { 0 }) {
            if let Clue::Payload { direction, counts, .. } = clue {
                self.cover(now, direction, counts.frames);
            }
            self.note_clue(now, clue);
        }
    }

    pub(super) fn note_clue(&mut self, now: Time, clue: Clue) {
        if let Clue::Payload { counts, .. } = clue {
            self.judge.budget.earn(counts.frames);
            self.judge.allowance.note_payload(now, counts.frames);
        }
        match clue {
            _ if !self.is_on_duty() => self.clues.add(clue),
            Clue::Hint { direction, size } => self.suspect(now, size, direction),
            Clue::Payload { server, direction, counts } => {
                let counts = self.disorders[way_of(direction)].settle(now, server.into(), counts);
                self.weigh_payload(now, server, direction, counts);
            }
        }
    }
}
