//! Tests each RDMA rail: that its ports open, that bytes cross it, and that its NICs' fences hold.
//!
//! On each rail the servers form a ring, and each sends to the next. So no queue builds, and a gap
//! in what arrives is the wire's doing.

use std::thread;

use graywire_net::interface::Interface;
use graywire_net::rdma;
use graywire_os::Error;
use graywire_os::error::During;
use graywire_rdma::Address;
use graywire_settings::Settings;
use graywire_shm::heap::SharedHeap;
use graywire_verbs::trial::Trial;
use serde::{Deserialize, Serialize};

/// Any will do, since the queue pairs are new and few.
const PSN: u32 = 0x51_7e57;

/// For each of a server's rails, where its two queue pairs are, if its port has opened.
pub type Addresses = Vec<Option<[Address; 2]>>;

/// What became of one NIC, or why its port did not open.
pub type NicResult = Result<Tested, String>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tested {
    pub device: String,
    /// The server that sent to it.
    pub from: usize,
    /// How many gaps there were, among how many packets.
    pub arrival: Result<(u64, u64), String>,
    pub fences_hold: Result<bool, String>,
}

/// Tests server `own`'s NICs. `swap` returns all servers' addresses, and `barrier` waits for them all.
pub fn all(
    settings: &Settings,
    interfaces: &[Interface],
    own: usize,
    swap: impl FnOnce(&Addresses) -> Result<Vec<Addresses>, Error>,
    barrier: impl Fn(&str) -> Result<(), Error>,
) -> Result<Vec<NicResult>, Error> {
    let (heap, _) = SharedHeap::create(1).during("reserving memory")?;
    let bytes = settings.rdma.registered_bytes().max(Trial::LEAST_BYTES);
    let open = |it| Trial::open(rdma::rail(it, settings), rdma::memory(&heap, bytes)?);
    let trials = Vec::from_iter(interfaces.iter().map(|it| open(it).map_err(text)));
    let all = swap(&trials.iter().map(|it| it.as_ref().ok().map(Trial::addresses)).collect())?;

    let connected = on_each(trials, |rail, mut trial| {
        let servers = (1..=all.len()).map(|step| (own + step) % all.len());
        let ring = Vec::from_iter(servers.filter_map(|it| Some((it, (*all[it].get(rail)?)?))));
        // The ring ends with this server. One that is alone in it sends to itself.
        let at = |index: usize| ring.get(index).copied().unwrap_or((own, trial.addresses()));
        let ((_, [_, next]), (from, [last, _])) = (at(0), at(ring.len().saturating_sub(2)));
        let connection = trial.connect(next, last, PSN);
        (trial, from, connection)
    });
    barrier("rdma-connected")?;
    let exchanged = on_each(connected, |_, (mut trial, from, connection)| {
        trial.send();
        let arrival = connection.and_then(|()| trial.receive()).map_err(text);
        (trial, from, arrival)
    });
    barrier("rdma-exchanged")?;
    Ok(on_each(exchanged, |_, (trial, from, arrival)| {
        let device = trial.device().into();
        Tested { device, from, arrival, fences_hold: trial.fences_hold().map_err(text) }
    }))
}

fn text(error: std::io::Error) -> String {
    error.to_string()
}

/// Takes one step on all rails at once, since a dead one takes seconds over each.
fn on_each<A: Send, B: Send>(
    rails: Vec<Result<A, String>>,
    step: impl Fn(usize, A) -> B + Sync,
) -> Vec<Result<B, String>> {
    let step = &step;
    thread::scope(|scope| {
        let start = |(rail, state): (usize, Result<A, String>)| {
            let state = state?;
            thread::Builder::new().spawn_scoped(scope, move || step(rail, state)).map_err(text)
        };
        let threads = Vec::from_iter(rails.into_iter().enumerate().map(start));
        threads.into_iter().map(|it| it?.join().map_err(|_| "its test panicked".into())).collect()
    })
}
