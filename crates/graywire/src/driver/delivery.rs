//! Waiting for the messages that were sent OK to arrive, and cutting short the transfers that are under way.

use std::time::Duration;

use graywire_engine::{Delivery, GroupId};
use graywire_wire::Time;

use super::core::Core;
use super::{CompletionSlot, Driver, DriverInput};
use crate::{Error, now};

const POLL_PERIOD: Duration = Duration::from_millis(1);

impl Driver {
    /// Waits until every message has arrived, its deadline has passed or its receiver has exited, or gives `None` at
    /// `until`. One that has no deadline has until `latest`.
    pub fn flush(&self, latest: Time, until: Time) -> Option<Result<(), Error>> {
        let look = |core: &mut Core| {
            core.read_inbox(&self.inbox);
            core.engine().delivery(now(), latest)
        };
        let mut has_failed = false;
        loop {
            match self.with_core(look) {
                Ok(Delivery::Complete) => return Some(Ok(())),
                Err(stopped) => return Some(self.last_delivery(stopped)),
                Ok(Delivery::UnderWay) if now() >= until => return None,
                Ok(Delivery::UnderWay) => self.inbox.post(DriverInput::Nudge),
                Ok(Delivery::Failed(rank)) if has_failed => {
                    return Some(Err(Error::Undelivered(rank)));
                }
                // A receiver's last acknowledgement may be waiting behind the news of its exit.
                Ok(Delivery::Failed(_)) => {
                    has_failed = true;
                    let _ = self.with_core(|core| core.turn(&self.inbox, false));
                    self.inbox.post(DriverInput::Nudge);
                }
            }
            std::thread::sleep(POLL_PERIOD);
        }
    }

    /// A forked child has sent nothing.
    fn last_delivery(&self, stopped: Error) -> Result<(), Error> {
        match self.completions.last_delivery.get() {
            _ if self.is_inherited() => Ok(()),
            Some(Delivery::Complete) => Ok(()),
            Some(&Delivery::Failed(rank)) => Err(Error::Undelivered(rank)),
            Some(Delivery::UnderWay) | None => Err(stopped),
        }
    }

    /// See [`Engine::abandon`](graywire_engine::Engine::abandon). The requests have all ended when it returns.
    pub fn abandon(&self, group: GroupId) {
        // A result that is being copied out has to be finished first, and ordinary turns do that.
        let attempt = |core: &mut Core| {
            core.read_inbox(&self.inbox);
            (!core.engine().is_copying_out(group)).then(|| {
                core.engine().abandon(now(), group);
                let (slot, promise) = self.completions.promise();
                core.follow_ending(&promise);
                slot
            })
        };
        // A stopped engine has no unfinished calls.
        while let Ok(ended) = self.with_core(attempt) {
            self.inbox.post(DriverInput::Nudge);
            match ended {
                Some(slot) => return drop(self.wait(&slot, Time::NEVER)),
                None => std::thread::sleep(POLL_PERIOD),
            }
        }
    }

    /// Lets a send or a receive last `time` more at most.
    pub fn limit(&self, group: GroupId, slot: &CompletionSlot, time: Duration) {
        let limit = |core: &mut Core| {
            core.read_inbox(&self.inbox);
            if let Some(ticket) = core.ticket_of(slot) {
                core.engine().limit(group, Some(ticket), now() + time);
            }
        };
        if !slot.is_done() && self.with_core(limit).is_ok() {
            self.inbox.post(DriverInput::Nudge);
        }
    }
}
