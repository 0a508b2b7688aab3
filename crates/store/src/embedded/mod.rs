//! The embedded store: one process, one file, and a small protocol of its own.

mod channel;
mod connection;
mod disk;
mod journal;
mod listener;
mod messages;
mod server;
mod service;
mod table;

use std::num::NonZeroU64;

pub use channel::{ChannelReader, ChannelWriter};
pub use connection::{Caller, EmbeddedConnection};
pub use listener::{Host, Listener, Post, PostSlot};
pub use messages::{WireReply, WireRequest};
pub use server::{Options, Server};
pub use service::Census;
pub use table::Table;

pub fn random() -> std::io::Result<[u8; 16]> {
    let mut bytes = [0; 16];
    getrandom::fill(&mut bytes)?;
    Ok(bytes)
}

/// Names a server for as long as it runs, and so has forgotten nothing.
fn new_instance() -> std::io::Result<NonZeroU64> {
    Ok(NonZeroU64::MIN | getrandom::u64()?)
}

fn invalid(what: &str) -> std::io::Error {
    std::io::Error::new(std::io::ErrorKind::InvalidData, what)
}
