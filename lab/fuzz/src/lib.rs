//! Feeds hostile input to everything that parses.
//!
//! Each target is a function of some bytes that panics if Graywire misbehaves. `scripts/fuzz` searches
//! for such bytes with libFuzzer, and `cargo test` replays what is kept in `fuzz/corpus`.
//!
//! Random bytes never get past a checksum, let alone a tag. So [`stranger`] and [`insider`] run a
//! whole job, alter the messages that it really sends, and make the checksums right again. The
//! insider has the key, and makes the tags right too.

mod agent;
mod forge;
mod job;
mod machine;
mod meddler;
mod parsers;
mod rdma;
mod same_process;
mod status;
mod store;
mod switches;
mod tape;
mod trains;
mod views;

pub use agent::agent;
use forge::KEY;
pub use graywire::connections::exercise as session;
pub use graywire_agent::exercise_netlink as netlink;
pub use graywire_store::exercise_etcd as etcd;
pub use job::{insider, stranger};
pub use machine::machine;
pub use parsers::{
    control, datagram, doctor, flight, history, liveness, offer, partial, report, roster, scenario,
    scrape, settings,
};
pub use rdma::{queue_pairs, rendezvous};
pub use status::status;
pub use store::{relay, store};
pub use switches::{gnmi, port_map};
pub use trains::trains;
pub use views::views;
