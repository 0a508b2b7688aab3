//! Brings into step ranks that are each started again whenever their start times out.
//!
//! A join needs every rank at one moment. Once such ranks' timeouts are spread evenly, one of them is always being
//! restarted, and the job never starts. So they synchronise as pulse-coupled oscillators do (Mirollo and Strogatz, 1990). A
//! process whose start times out says so in the log, and if it was a retry, the other retries then give up too. All come back
//! one restart later, and the ranks that were away meanwhile are waiting for them, if a restart takes less than the timeout.
//!
//! That happens once in a timeout. If first tries were followed too, each would use up another of a rank's restarts.
//!
//! If a restart takes longer than the timeout, a rank may never be there with rank 0, and so neither follows the other. A retry
//! that sees this in the log stays for only a quarter of its time, unless rank 0 comes. It is then earlier each time, until they overlap.
//! A restart that is steadily slower could cancel that, so it does so only in every other run of tries, each twice as long as the last.

use std::collections::BTreeSet;
use std::time::Duration;

use graywire_engine::{Error, Ticket};
use graywire_join::parts;
use graywire_os::Process;
use graywire_wire::{Rank, Time};
use serde::{Deserialize, Serialize};

/// A process's word that its first join has failed for want of the others, and that it is leaving.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GaveUp {
    pub process: Process,
    /// The timeout that ran out, if others are to follow. None follows a follower, or they might chase each other for good.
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
    missed: Missed,
    /// Whether rank 0 has given up, and is not back.
    is_first_rank_away: bool,
    /// When it is to leave, if rank 0 is still away.
    leave_at: Time,
    stage: Stage,
    /// Whether its job is in a later [part](graywire_join::parts) of the store.
    is_closed: bool,
    /// Whether the log has announced another process with its incarnation.
    has_double: bool,
}

/// What happened between the end of this rank's last process and the arrival of this one.
#[derive(Default)]
struct Missed {
    arrivals: BTreeSet<Rank>,
    /// Whether one of those ran out its timeout too, which shows that a restart takes longer than that.
    has_whole_try: bool,
}

#[derive(Clone, Copy)]
enum Stage {
    Starting,
    Joining(Ticket),
    Following(Ticket, Rank),
    Ended(Option<GaveUp>),
    /// These two are ends of the first join too.
    Moving,
    Superseded,
}

impl Restarts {
    pub fn new(own: Process, timeout: Duration) -> Self {
        let (is_retry, has_arrived, leader, missed, is_first_rank_away) = Default::default();
        let (leave_at, stage) = (Time::NEVER, Stage::Starting);
        Self {
            own,
            timeout,
            is_retry,
            has_arrived,
            leader,
            missed,
            is_first_rank_away,
            leave_at,
            stage,
            is_closed: false,
            has_double: false,
        }
    }

    /// A first process that does not fit the next job is only slow to hear that this one has begun.
    pub fn handle_closing(&mut self, fits: bool) {
        self.is_closed |= fits || self.own.incarnation > 0;
    }

    /// Whether the start must begin again. `None` if the log may yet show that it must.
    ///
    /// Two processes have one incarnation only if the store had gone back, and nobody had refilled
    /// it yet. What this one took for its successor may then be its predecessor.
    pub fn must_start_again(&self) -> Option<bool> {
        match self.stage {
            Stage::Superseded => self.has_double.then_some(true),
            stage => Some(matches!(stage, Stage::Moving)),
        }
    }

    /// Takes the log's announcement of a process.
    pub fn handle_arrival(&mut self, process: Process) {
        self.is_first_rank_away &= process.rank != 0;
        if process.rank == self.own.rank {
            self.has_double |= self.has_arrived && process == self.own;
            self.has_arrived |= process == self.own;
            self.is_retry &= self.has_arrived;
            if !self.has_arrived {
                self.missed = Missed::default();
            }
        } else if self.is_retry && !self.has_arrived {
            self.missed.arrivals.insert(process.rank);
        }
    }

    /// A shorter timeout than its own is not followed, since this process might need the rest.
    pub fn handle_gave_up(&mut self, GaveUp { process, timeout }: GaveUp) {
        self.is_first_rank_away |= process.rank == 0;
        if process.rank == self.own.rank {
            self.is_retry |= !self.has_arrived;
        } else if self.is_retry && self.has_arrived && timeout >= Some(self.timeout) {
            self.leader = Some(process.rank);
        } else if !self.has_arrived && self.missed.arrivals.contains(&process.rank) {
            self.missed.has_whole_try |= timeout >= Some(self.timeout);
        }
    }

    /// Takes a request to join the job, or to shrink it.
    pub fn handle_join(&mut self, ticket: Ticket, called_at: Time, timeout: Duration) {
        if let Stage::Starting = self.stage {
            self.stage = Stage::Joining(ticket);
            if self.own.incarnation.leading_zeros().is_multiple_of(2) {
                self.leave_at = called_at + timeout / 4;
            }
        }
    }

    /// Says, once, that the first join is to be abandoned.
    pub fn poll_abandon(&mut self, now: Time) -> bool {
        let leader = self.leader.or((self.is_closed || self.next_wake() <= now).then_some(0));
        let (Stage::Joining(ticket), Some(leader)) = (self.stage, leader) else { return false };
        self.stage = Stage::Following(ticket, leader);
        true
    }

    /// When it leaves early, so as to come nearer to rank 0's tries.
    pub fn next_wake(&self) -> Time {
        let is_apart = self.missed.has_whole_try && self.is_first_rank_away;
        match self.stage {
            Stage::Joining(_) if is_apart && self.has_arrived => self.leave_at,
            _ => Time::NEVER,
        }
    }

    /// Takes the end of any request, and gives the reason if it was abandoned here.
    pub fn handle_completion<T>(&mut self, ended: Ticket, result: &mut Result<T, Error>) {
        let gave_up = |timeout| Stage::Ended(Some(GaveUp { process: self.own, timeout }));
        if !matches!(self.stage, Stage::Joining(it) | Stage::Following(it, _) if it == ended) {
            return;
        }
        self.stage = match (self.stage, &result) {
            (_, Err(Error::Superseded)) => Stage::Superseded,
            (_, Err(Error::Fenced { .. })) if self.is_closed => Stage::Moving,
            (Stage::Following(_, leader), Err(Error::Fenced { .. })) => {
                *result = Err(Error::NotJoined(format!(
                    "timed out with rank {leader}, so that both are started again together"
                )));
                gave_up(None)
            }
            (_, Err(Error::TimedOut(_))) => gave_up(self.is_retry.then_some(self.timeout)),
            _ => Stage::Ended(None),
        };
        if let Stage::Moving = self.stage {
            *result = Err(Error::NotJoined(format!("{}; connect again", parts::closed())));
        }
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

    fn at(seconds: u64) -> Time {
        Time::ZERO + Duration::from_secs(seconds)
    }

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
        restarts.handle_join(Ticket(0), at(0), TIMEOUT);
        restarts.poll_abandon(at(0))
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

    /// Ranks come at these seconds, and `restart` seconds after each try. Says how many each had begun when they met.
    fn meet(comes_at: Vec<u64>, restart: u64) -> Option<Vec<u32>> {
        meet_with(comes_at, |_, now, _| now + 1 + restart)
    }

    /// The same, where `back_at` is told whose try ends and when, and when each rank came or will.
    fn meet_with(
        mut comes_at: Vec<u64>,
        back_at: impl Fn(usize, u64, &[u64]) -> u64,
    ) -> Option<Vec<u32>> {
        let mut processes = Vec::from_iter(comes_at.iter().map(|_| None));
        let (mut tries, mut log) = (vec![0; comes_at.len()], Vec::new());
        let read = |process: &mut Restarts, entry| match entry {
            Ok(arrival) => process.handle_arrival(arrival),
            Err(word) => process.handle_gave_up(word),
        };
        for now in 0..100 * TIMEOUT.as_secs() {
            for rank in (0..comes_at.len()).filter(|&rank| comes_at[rank] == now) {
                let own = Process { rank: rank as Rank, incarnation: tries[rank] };
                processes.iter_mut().flatten().for_each(|it| read(it, Ok(own)));
                log.push(Ok(own));
                let process = processes[rank].insert(Restarts::new(own, TIMEOUT));
                log.iter().for_each(|&entry| read(process, entry));
                process.handle_join(Ticket(0), at(now), TIMEOUT);
                tries[rank] += 1;
            }
            if processes.iter().all(Option::is_some) {
                return Some(tries);
            }
            for rank in 0..comes_at.len() {
                let Some(process) = &mut processes[rank] else { continue };
                let error = match process.poll_abandon(at(now)) {
                    true => Error::Fenced { step: 0 },
                    false if now + 1 == comes_at[rank] + TIMEOUT.as_secs() => {
                        Error::TimedOut(TIMEOUT)
                    }
                    false => continue,
                };
                process.handle_completion::<()>(Ticket(0), &mut Err(error));
                let word = process.last_word().unwrap();
                (processes[rank], comes_at[rank]) = (None, back_at(rank, now, &comes_at));
                log.push(Err(word));
                processes.iter_mut().flatten().for_each(|it| it.handle_gave_up(word));
            }
        }
        None
    }

    #[test]
    fn ranks_meet_from_any_phases_if_a_restart_takes_less_than_the_timeout() {
        for (restart, code) in (0..9).flat_map(|it| (0..8000).map(move |code| (it, code))) {
            let phases = vec![0, code % 20, code / 20 % 20, code / 400];
            let tries = meet(phases.clone(), restart);
            assert!(tries.is_some_and(|it| it.iter().all(|&it| it <= 6)), "{phases:?} {restart}");
        }
    }

    #[test]
    fn three_tries_outwait_a_rank_that_is_two_timeouts_late() {
        assert_eq!(meet(vec![0, 2, 4, 6, 8, 20], 0), Some(vec![3, 3, 3, 3, 3, 1]));
    }

    #[test]
    fn they_meet_too_if_their_restarts_are_longer_and_alike() {
        meet(vec![0, 11], 12).expect("they never met");
        for restart in [9, 10, 11, 12, 15, 20, 30] {
            for code in (0..8000).step_by(7) {
                let phases = [0, code % 20, code / 20 % 20, code / 400].map(|it| 2 * it + code % 3);
                let tries = meet(phases.to_vec(), restart);
                assert!(tries.is_some(), "{phases:?} {restart}");
            }
        }
    }

    #[test]
    fn and_if_one_restart_is_steadily_slower() {
        for (slower, phase) in (0..10).flat_map(|it| (0..35).map(move |phase| (it, phase))) {
            let back_at = |rank, now, _: &[u64]| now + 26 + rank as u64 * slower;
            assert!(meet_with(vec![0, phase], back_at).is_some(), "{slower} {phase}");
        }
    }

    /// Each comes back just as the other's time has run out, and no rank can stay longer than that.
    #[test]
    #[should_panic(expected = "they never met")]
    fn known_issue_restarts_that_differ_by_more_than_the_timeout_can_keep_ranks_apart() {
        let back_at = |_, _, comes_at: &[u64]| comes_at[0].max(comes_at[1]) + TIMEOUT.as_secs();
        meet_with(vec![0, 10], back_at).expect("they never met");
    }
}
