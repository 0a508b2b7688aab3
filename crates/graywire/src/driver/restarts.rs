//! Brings into step ranks that are each started again whenever their start times out.
//!
//! A join needs every rank at one moment. Once such ranks' timeouts are spread evenly, one of them is always being
//! restarted, and the job never starts. So they synchronise as pulse-coupled oscillators do (Mirollo and Strogatz, 1990). A
//! process whose start times out says so in the log, and those that are retries themselves then give up too. All come back
//! one restart later, and the ranks that were away meanwhile are waiting for them, if a restart takes less than the timeout.

use std::time::Duration;

use graywire_engine::{Error, Ticket};
use graywire_wire::Rank;
use serde::{Deserialize, Serialize};

use crate::join::Process;

/// A process's word that its first join has failed for want of the others, and that it is leaving.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GaveUp {
    pub process: Process,
    /// The timeout that ran out. It is `None` if the process only followed another, or they might chase each other for good.
    timeout: Option<Duration>,
}

pub struct Restarts {
    own: Process,
    timeout: Duration,
    /// Whether the last process of this rank gave up.
    is_retry: bool,
    /// Whether the log has come to this process.
    has_arrived: bool,
    /// The rank with which this one is to give up.
    leader: Option<Rank>,
    stage: Stage,
}

#[derive(Clone, Copy)]
enum Stage {
    Starting,
    Joining(Ticket),
    Following(Ticket, Rank),
    Ended(Option<GaveUp>),
}

impl Restarts {
    pub fn new(own: Process, timeout: Duration) -> Self {
        let (is_retry, has_arrived, leader) = Default::default();
        Self { own, timeout, is_retry, has_arrived, leader, stage: Stage::Starting }
    }

    /// Takes the log's announcement of a process of this rank.
    pub fn handle_arrival(&mut self, process: Process) {
        self.has_arrived |= process == self.own;
        self.is_retry &= self.has_arrived;
    }

    /// A shorter timeout than its own is not followed, since this process might need the rest.
    pub fn handle_gave_up(&mut self, GaveUp { process, timeout }: GaveUp) {
        if process.rank == self.own.rank {
            self.is_retry |= !self.has_arrived;
        } else if self.is_retry && self.has_arrived && timeout >= Some(self.timeout) {
            self.leader = Some(process.rank);
        }
    }

    /// Takes a request to join the job, or to shrink it.
    pub fn handle_join(&mut self, ticket: Ticket) {
        if let Stage::Starting = self.stage {
            self.stage = Stage::Joining(ticket);
        }
    }

    /// Says, once, that the first join is to be abandoned.
    pub fn poll_abandon(&mut self) -> bool {
        let (Stage::Joining(ticket), Some(leader)) = (self.stage, self.leader) else {
            return false;
        };
        self.stage = Stage::Following(ticket, leader);
        true
    }

    /// Takes the end of any request, and gives the reason if it was abandoned here.
    pub fn handle_completion<T>(&mut self, ended: Ticket, result: &mut Result<T, Error>) {
        let gave_up = |timeout| Some(GaveUp { process: self.own, timeout });
        self.stage = Stage::Ended(match (self.stage, &result) {
            (Stage::Joining(it) | Stage::Following(it, _), _) if it != ended => return,
            (Stage::Starting | Stage::Ended(_), _) => return,
            (Stage::Following(_, leader), Err(Error::Fenced { .. })) => {
                *result = Err(Error::NotJoined(format!(
                    "timed out with rank {leader}, so that both are started again together"
                )));
                gave_up(None)
            }
            (_, Err(Error::TimedOut(_))) => gave_up(Some(self.timeout)),
            _ => None,
        });
    }

    /// What to tell the job, if this process now leaves.
    pub fn last_word(&self) -> Option<GaveUp> {
        if let Stage::Ended(word) = self.stage { word } else { None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(10);

    #[derive(Clone, Copy)]
    enum Logged {
        Arrival(u32),
        GaveUp(Rank, Option<Duration>),
    }

    /// Whether rank 0's third process abandons its first join after reading this.
    fn follows(log: &[Logged]) -> bool {
        let mut restarts = Restarts::new(Process { rank: 0, incarnation: 2 }, TIMEOUT);
        for &entry in log {
            match entry {
                Logged::Arrival(incarnation) => {
                    restarts.handle_arrival(Process { rank: 0, incarnation })
                }
                Logged::GaveUp(rank, timeout) => restarts
                    .handle_gave_up(GaveUp { process: Process { rank, incarnation: 0 }, timeout }),
            }
        }
        restarts.handle_join(Ticket(0));
        restarts.poll_abandon()
    }

    #[test]
    fn only_a_retry_follows_and_only_a_whole_timeout_that_ran_out_since_it_came() {
        let (own, other) = (Logged::GaveUp(0, None), Logged::GaveUp(1, Some(TIMEOUT)));
        let [earlier, arrival] = [1, 2].map(Logged::Arrival);
        assert!(follows(&[earlier, own, arrival, other]));
        assert!(!follows(&[earlier, arrival, other]));
        assert!(!follows(&[own, earlier, arrival, other]));
        assert!(!follows(&[earlier, own, other, arrival]));
        assert!(!follows(&[earlier, own, arrival, Logged::GaveUp(1, None)]));
        assert!(!follows(&[earlier, own, arrival, Logged::GaveUp(1, Some(TIMEOUT / 2))]));
    }
}
