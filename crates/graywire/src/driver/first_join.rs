//! Explains a process's first join, if that hangs.
//!
//! In direct mode every rank has reached the store, by TCP, before any joins. The join is then the job's first use
//! of UDP, and so it is where a firewall or a missing route shows.

use std::time::Duration;

use graywire_engine::{Engine, Error, Event};
use graywire_net::SocketSet;
use graywire_os::tuning::SHORT_PATIENCE;
use graywire_wire::Time;

use super::log::Log;

/// Long enough for a busy machine to have started its engines.
const WARN_AFTER: Duration = Duration::from_secs(10);
const ADVICE: &str = "check firewalls and routes with `graywire doctor`";

/// A join withdraws up to 2 s before its timeout, and the epoch that it ends takes its messages with it.
const KEEP_EVIDENCE: Duration = Duration::from_secs(3);

pub struct FirstJoin {
    warn_at: Time,
    /// The last evidence, and when it was taken.
    evidence: Option<(String, Time)>,
    look_at: Time,
    /// A rank that hears no UDP may still learn from the store that it has joined, and its first call then fails.
    has_joined: bool,
}

impl FirstJoin {
    pub fn new(now: Time) -> Self {
        Self { warn_at: now + WARN_AFTER, evidence: None, look_at: now, has_joined: false }
    }

    /// Takes an event, and says whether there is nothing left to explain.
    pub fn is_over(&mut self, event: &Event) -> bool {
        self.has_joined |= matches!(event, Event::Joined { .. });
        self.has_joined && (self.evidence.is_none() || matches!(event, Event::Returned { .. }))
    }

    /// Looks for a peer that acknowledges nothing, and tells of it long before the join times out.
    pub fn watch(&mut self, now: Time, engine: &Engine, sockets: &SocketSet, log: &Log) {
        self.evidence.take_if(|(_, at)| now - *at > KEEP_EVIDENCE);
        if now < self.look_at || self.has_joined {
            return;
        }
        self.look_at = now + SHORT_PATIENCE / 2;
        // A message that is younger may only be on its way.
        let oldest =
            engine.oldest_unacknowledged().filter(|&(_, since)| now - since >= SHORT_PATIENCE);
        let Some((rank, _)) = oldest else { return };
        let addresses = Vec::from_iter(sockets.addresses_of(rank).map(|it| it.to_string()));
        let evidence = format!(
            "rank {rank} reached the store, but has acknowledged no UDP datagram sent to {}",
            addresses.join(" or ")
        );
        self.evidence = Some((evidence, now));
        if now >= self.warn_at {
            self.warn(log);
        }
    }

    /// Adds what is known to the error of a request.
    pub fn explain(&mut self, error: Error, log: &Log) -> Error {
        let (Error::TimedOut(after), false) = (&error, self.has_joined) else {
            self.warn(log);
            return error;
        };
        let unheard =
            "every rank reached the store, but some have not joined, or their UDP does not arrive";
        let evidence = self.evidence.as_ref().map_or(unheard, |(evidence, _)| evidence);
        Error::NotJoined(format!("timed out after {after:?}: {evidence}; {ADVICE}"))
    }

    fn warn(&mut self, log: &Log) {
        if let Some((evidence, _)) = self.evidence.as_ref().filter(|_| self.warn_at != Time::NEVER)
        {
            log.unreachable(&format!("{evidence}; {ADVICE}"));
            self.warn_at = Time::NEVER;
        }
    }
}
