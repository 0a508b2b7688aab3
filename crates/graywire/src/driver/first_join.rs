//! Explains a process's first join, if that hangs.
//!
//! In direct mode every rank has reached the store, by TCP, before any joins. The join is then the job's first use
//! of UDP, and so it is where a firewall or a missing route shows.

use std::time::Duration;

use graywire_engine::{Engine, Error};
use graywire_wire::Time;

use super::log::Log;
use crate::net::SocketSet;
use crate::tuning::SHORT_PATIENCE;

/// Long enough for a busy machine to have started its engines.
const WARN_AFTER: Duration = Duration::from_secs(10);
const ADVICE: &str = "check firewalls and routes with `graywire doctor`";

pub struct FirstJoin {
    warn_at: Time,
    /// The last evidence, and when it was taken. An epoch that fails takes its messages with it.
    evidence: Option<String>,
    look_at: Time,
}

impl FirstJoin {
    pub fn new(now: Time) -> Self {
        Self { warn_at: now + WARN_AFTER, evidence: None, look_at: now }
    }

    /// Looks for a peer that acknowledges nothing, and tells of it long before the join times out.
    pub fn watch(&mut self, now: Time, engine: &Engine, sockets: &SocketSet, log: &Log) {
        if now < self.look_at {
            return;
        }
        self.look_at = now + SHORT_PATIENCE / 2;
        // A message that is younger may only be on its way.
        let oldest =
            engine.oldest_unacknowledged().filter(|&(_, since)| now - since >= SHORT_PATIENCE);
        self.evidence = oldest.map(|(rank, _)| {
            let addresses = Vec::from_iter(sockets.addresses_of(rank).map(|it| it.to_string()));
            format!(
                "rank {rank} reached the store, but has acknowledged no UDP datagram sent to {}",
                addresses.join(" or ")
            )
        });
        if now >= self.warn_at {
            self.warn(log);
        }
    }

    /// Adds what is known to the error of a request.
    pub fn explain(&mut self, error: Error, log: &Log) -> Error {
        let Error::TimedOut(after) = error else {
            self.warn(log);
            return error;
        };
        let unheard =
            "every rank reached the store, but some have not joined, or their UDP does not arrive";
        let evidence = self.evidence.as_deref().unwrap_or(unheard);
        Error::NotJoined(format!("timed out after {after:?}: {evidence}; {ADVICE}"))
    }

    fn warn(&mut self, log: &Log) {
        if let Some(evidence) = self.evidence.as_ref().filter(|_| self.warn_at != Time::NEVER) {
            log.unreachable(&format!("{evidence}; {ADVICE}"));
            self.warn_at = Time::NEVER;
        }
    }
}
