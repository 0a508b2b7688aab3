//! How long the log takes to reach every client: `cargo bench -p graywire-store -- 1024 4096`.

#[path = "../tests/common/mod.rs"]
mod common;

use std::thread::sleep;
use std::time::{Duration, Instant};

use common::{Embedded, Etcd, Member, Relay, Store};

/// The members of a job, and how long their log has grown.
struct Job {
    members: Vec<Member>,
    entries: usize,
}

impl Job {
    /// The time until everyone has read what `writers` of them append at once.
    fn append(&mut self, writers: usize) -> Duration {
        let start = Instant::now();
        for member in &self.members[..writers] {
            self.entries += 1;
            member.say(&format!("entry {:024}", self.entries));
        }
        self.members.iter().map(|member| member.reached(self.entries)).max().unwrap() - start
    }

    fn report(&mut self, what: &str, writers: usize, rounds: usize, mut before: impl FnMut()) {
        let round = |_| {
            sleep(Duration::from_millis(300));
            before();
            self.append(writers)
        };
        let mut times: Vec<_> = (0..rounds).map(round).collect();
        times.sort();
        println!("  {what}: median {:.1?}, worst {:.1?}", times[rounds / 2], times[rounds - 1]);
    }
}

fn measure(store: &mut dyn Store, clients: usize) {
    let start = Instant::now();
    let members = (0..clients).map(|_| Member::join(&store.address())).collect();
    let mut job = Job { members, entries: 0 };
    job.append(1);
    println!("  all connected: {:.1?}", start.elapsed());
    job.report("one append", 1, 15, || {});
    job.report("64 appends at once", 64, 5, || {});
    job.report("one append after a crash", 1, 3, || store.crash());

    let relay = Relay::to(store.members()[0]);
    job.members = vec![Member::join(&store.address_of(&[relay.address]))];
    job.report("one client's append into a black hole", 1, 9, || relay.black_hole());
}

fn main() {
    let sizes: Vec<usize> = std::env::args().filter_map(|word| word.parse().ok()).collect();
    for clients in if sizes.is_empty() { vec![1024] } else { sizes } {
        println!("embedded, {clients} clients");
        measure(&mut Embedded::start().unwrap(), clients);
        if let Some(mut etcd) = Etcd::start() {
            println!("etcd, 3 members, {clients} clients");
            measure(&mut etcd, clients);
        }
    }
}
