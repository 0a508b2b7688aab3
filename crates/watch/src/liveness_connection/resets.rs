//! Decides whether a connection that was reset shows an exit.
//!
//! A kernel resets the connections of a process that dies with something unread. But it also does for a
//! living one, if an operator destroys its sockets, as `ss -K` does, or if its keepalives lapse. So the
//! process is dialled again. Its kernel accepts that even while it is paused, and refuses once it has ended.

use std::io::ErrorKind;

use graywire_os::inbox::Inbox;
use graywire_os::tuning::PATIENCE;
use graywire_os::{Exit, Process, now};
use graywire_wire::Time;

use super::sockets::has_icmp_error;
use super::{LivenessConnections, Target};
use crate::Sighting;
use crate::handshake::{ANOTHER_PROCESS, Connection, ConnectionStage};

/// An exit that only a reset has shown. A new handshake with its process disproves it.
pub struct Reset {
    exit: Exit,
    grace_ends: Time,
    /// Whether its port has since been found closed, or in the hands of another process.
    is_borne_out: bool,
}

impl Reset {
    pub fn counts_at(&self, peer: Process, connections: &[Connection]) -> Option<Time> {
        self.is_borne_out.then(|| believed_at(peer, self.grace_ends, connections))
    }
}

impl LivenessConnections {
    pub(super) fn handle_reset(
        &mut self,
        peer: Process,
        exit: Exit,
        inbox: &Inbox<impl From<Sighting>>,
    ) {
        if self.resets.contains_key(&peer) {
            return;
        }
        let grace_ends = now() + self.reset_grace;
        self.resets.insert(peer, Reset { exit, grace_ends, is_borne_out: false });
        match self.watched.get_mut(&peer) {
            Some(targets) => targets.iter_mut().for_each(|it| *it = Target::new(it.address)),
            None => inbox.post(Sighting::Reset(peer)),
        }
    }

    /// Takes the end of a dial to `peer`. Silence, a handshake that is lost and a firewall's refusal prove nothing.
    pub(super) fn check_reset(&mut self, peer: Process, dialled: &Connection, how: ErrorKind) {
        if let Some(reset) = self.resets.get_mut(&peer) {
            let is_closed = how == ErrorKind::ConnectionRefused && !has_icmp_error(&dialled.socket);
            reset.is_borne_out |= is_closed || how == ANOTHER_PROCESS;
        }
    }

    pub(super) fn report_resets(&mut self, inbox: &Inbox<impl From<Sighting>>) {
        let is_due = |&peer: &_, it: &mut Reset| {
            it.counts_at(peer, &self.connections).is_some_and(|at| at <= now())
        };
        for (peer, reset) in self.resets.extract_if(.., is_due) {
            inbox.post(Sighting::Exit(peer, reset.exit));
        }
    }
}

/// When a reset counts as `peer`'s exit. A handshake that it has answered is given longer, since the first signed
/// segment often comes too soon, and is repeated only after 200 ms.
pub fn believed_at(peer: Process, grace_ends: Time, connections: &[Connection]) -> Time {
    let has_answered = connections.iter().any(|it| {
        matches!(it.stage, ConnectionStage::Proving { peer: it, .. } | ConnectionStage::Confirming(it) if it == peer)
    });
    if has_answered { grace_ends + PATIENCE } else { grace_ends }
}
