//! Tells two other members how many calls this one has seen fail, in case its whole server dies before it next votes.
//!
//! The notices leave in the turn that fails the call, and nobody waits for them. They take one path, and begin no
//! search for another, since a member that is silent is often why the call has failed.

use super::Engine;
use crate::Error;
use crate::message::Message;

/// A caller that ignores its errors must not fill the queues, so it has notices under way for only so many calls.
const MOST_NOTICES: u64 = 16;

impl Engine {
    /// Whether a request that it has yet to hand over has failed. A driver should then send its frames first, if there is time.
    pub fn has_failures(&self) -> bool {
        self.effects.completions.iter().any(|it| matches!(it.result, Err(Error::Failed { .. })))
    }

    pub(super) fn send_failure_notices(&mut self) {
        for (id, calls) in std::mem::take(&mut self.effects.failures) {
            let Some(group) = self.groups.get(id) else { continue };
            let keepers = group.keepers(|rank| !self.has_exited(rank));
            let outdated = calls.saturating_sub(MOST_NOTICES);
            self.links.multipath.cancel_probes(|it| Message::tells_of(it, id, outdated));
            group.tell_of_failure(&keepers, calls, &mut self.effects);
        }
    }
}
