//! What a flow sends only once it has a place in the window for [retries](crate::retries).

use graywire_wire::Time;

use super::Sender;
use crate::context::FlowContext;
use crate::retries::Kind;

/// What awaits a place, and its turn.
#[derive(Clone, Copy)]
pub(super) enum Retry {
    /// The first frame of a check. Any other message for the flow takes the check with it.
    Check(Time),
    /// The probe that a timeout has called for. Any other frame does as well.
    Probe(Time),
}

impl Sender {
    /// Its turn, if it awaits a place.
    pub fn retry_turn(&self) -> Option<Time> {
        self.progress.retry.map(|(Retry::Check(turn) | Retry::Probe(turn))| turn)
    }

    /// Has its next message await a place if that is a check, and no other message is behind it.
    pub(super) fn hold_check(&mut self, now: Time) {
        let is_next = self.has_only_checks && self.outbox.unbegun().is_some();
        match self.progress.retry {
            Some(Retry::Check(_)) if !is_next => self.progress.retry = None,
            None | Some(Retry::Probe(_)) if is_next => {
                self.progress.retry = Some(Retry::Check(now))
            }
            _ => {}
        }
    }

    /// The kind of place that its retries take.
    pub fn retry_kind(&self) -> Kind {
        if self.has_only_checks { Kind::Check } else { Kind::Probe }
    }

    /// The same, while it wants any.
    pub fn need(&self) -> Option<Kind> {
        self.outbox.oldest()?;
        (self.has_only_checks || self.progress.has_timed_out).then(|| self.retry_kind())
    }

    /// Takes that place.
    pub fn begin_retry(&mut self, now: Time, context: &mut FlowContext) {
        context.retries.take(now, self.retry_kind());
        context.counters.own_packets += 1;
        self.progress.retried_at.get_or_insert(now);
        if let Some(Retry::Check(_)) = self.progress.retry.take() {
            return;
        }
        context.detours.note_probe(self.id.peer);
        // A lost probe is likelier than a dead peer at first, unless this is one check of many.
        if self.progress.unanswered_probes > 0 || self.has_only_checks {
            let (peer, silence) = (self.id.peer, now - self.awaited_since);
            self.least_wait = context.backoff.next_wait(now, peer, silence, self.has_only_checks);
        }
        if self.progress.flight.is_exhausted() {
            self.restart(context);
        } else {
            self.probe_due = true;
        }
    }
}
