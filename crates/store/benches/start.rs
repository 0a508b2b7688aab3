//! A whole job's start at the embedded store: `benchmarks/machines/dials 2048` runs this behind a
//! slow queue.
//!
//! The clients, eight to a server, begin a second before the store does. Each makes a claim, and
//! waits for a roster.

#[path = "../tests/common/mod.rs"]
mod common;

use std::sync::Arc;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use common::{FOREVER, KEY};
use graywire_store::{Access, Client, Server};

/// What a roster holds of a rank with two NICs.
const CONTACT: [u8; 48] = [1; 48];

/// How many connections this network namespace has dialled.
fn dials() -> u64 {
    let table = std::fs::read_to_string("/proc/net/snmp").unwrap();
    let rows = Vec::from_iter(table.lines().filter(|it| it.starts_with("Tcp:")));
    let mut cells = rows[0].split(' ').zip(rows[1].split(' '));
    cells.find(|it| it.0 == "ActiveOpens").unwrap().1.parse().unwrap()
}

fn main() {
    let clients = std::env::args().find_map(|word| word.parse().ok()).unwrap_or(1024_usize);
    let (address, dials_before) = (common::free_address(), dials());
    let join = |rank: usize| {
        let (access, sources) =
            (Access { clients, ..common::access(rank as u32) }, Arc::new(|_| Vec::new()));
        let client = Client::connect_from(&address.to_string(), access, sources, Box::new(drop))?;
        client.claim(&format!("rank/{rank}"), &CONTACT, FOREVER)?;
        if rank == 0 {
            client.wait_all("rank/", clients, FOREVER)?;
            client.claim("roster", &CONTACT.repeat(clients), FOREVER)?;
        }
        client.wait("roster", FOREVER).map(|_| client)
    };
    scope(|scope| {
        let ranks = Vec::from_iter((0..clients).map(|rank| scope.spawn(move || join(rank))));
        sleep(Duration::from_secs(1));
        let _server = Server::start(address, KEY, tempfile::tempfile().unwrap()).unwrap();
        let began = Instant::now();
        let joined = Vec::from_iter(ranks.into_iter().flat_map(|it| it.join().unwrap()));
        let (count, took, dials) = (joined.len(), began.elapsed(), dials() - dials_before);
        println!("{count} of {clients} clients had the roster after {took:.1?}, and {dials} dials");
    });
}
