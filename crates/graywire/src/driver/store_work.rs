//! What the engine's thread wants of the store, and cannot wait for.

use std::sync::Arc;
use std::time::Duration;

use graywire_engine::Event;
use graywire_store::Client;
use graywire_wire::Rank;

use super::core::Observer;
use super::{DriverInbox, DriverInput};
use crate::background::Background;
use crate::join::attempts::JOINED;
use crate::join::{self, Countdown, Process};

/// The emulated fabric has no list of the job's first processes, so there each is looked up when it is to be watched.
pub fn look_up_in(
    store: &Arc<Client>,
    inbox: Arc<DriverInbox>,
    timeout: Duration,
) -> Box<dyn Fn(Rank) + Send> {
    let (store, background) =
        (Arc::downgrade(store), Background::new("graywire-lookup", usize::MAX));
    Box::new(move |rank| {
        let (store, inbox) = (store.clone(), inbox.clone());
        let first = Process { rank, incarnation: 0 };
        background.add(|| {
            move || {
                if let Some(Ok(contact)) =
                    store.upgrade().map(|it| join::contact_of(&it, first, timeout))
                {
                    inbox.post(DriverInput::Arrival(first, contact));
                }
            }
        });
    })
}

/// Has the store list this attempt as the latest once its ranks have joined, as they do if its name is used again.
pub fn promote_once_joined(store: &Arc<Client>, attempt: String, timeout: Duration) -> Observer {
    let mut work = Some((Arc::downgrade(store), attempt));
    Box::new(move |_, event| {
        let Some((store, attempt)) = work.take_if(|_| matches!(event, Event::Joined { .. })) else {
            return;
        };
        let promote = move |store: Arc<Client>| {
            join::attempts::promote(&store, &attempt, Countdown::start(timeout))
        };
        Background::new("graywire-lookup", 1).add(|| move || drop(store.upgrade().map(promote)));
    })
}

/// Tells the ranks of the launcher's [next](join::attempts::NEXT) start that this attempt is not theirs.
pub fn tell_once_joined(store: &Arc<Client>) -> Observer {
    let mut store = Some(Arc::downgrade(store));
    Box::new(move |_, event| {
        let store = store.take_if(|_| matches!(event, Event::Joined { .. }));
        if let Some(store) = store.and_then(|it| it.upgrade()) {
            store.append(JOINED.into(), JOINED.into());
        }
    })
}
