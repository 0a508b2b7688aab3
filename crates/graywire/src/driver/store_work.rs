//! What the engine's thread wants of the store, and cannot wait for.

use std::sync::Arc;
use std::time::Duration;

use graywire_os::Process;
use graywire_os::background::Background;
use graywire_store::Client;
use graywire_wire::Rank;

use super::{DriverInbox, DriverInput};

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
                    store.upgrade().map(|it| graywire_join::contact_of(&it, first, timeout))
                {
                    inbox.post(DriverInput::Arrival(first, contact));
                }
            }
        });
    })
}
