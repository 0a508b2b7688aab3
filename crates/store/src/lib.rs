//! The job's log and directory: etcd, or embedded.
//!
//! Both are one thing underneath, a map whose keys are written once and which remembers the order
//! they were written in. The *log* is the part that every client follows in that order, and the
//! *directory* is the part that is looked up by name. Since nothing is ever overwritten, every request
//! can simply be repeated, and that is what a [`Client`] does when a connection fails.
//!
//! The store is not trusted to remember. Every client holds the log, and those that
//! [keep](Client::keep) it give it back to a store that returns with an old or empty disk.
//!
//! The ranks of a large job reach the store through one another: see [`Branch`].
//!
//! ```
//! use std::time::Duration;
//! use graywire_store::{Client, Server};
//!
//! let key = graywire_wire::Key([7; 16]);
//! let server = Server::start("127.0.0.1:0".parse()?, key, tempfile::tempfile()?)?;
//! let client = Client::connect(&server.address().to_string(), key, Box::new(drop))?;
//! let patience = Duration::from_secs(60);
//! assert_eq!(client.claim("rank/0", b"first", patience)?, b"first");
//! assert_eq!(client.claim("rank/0", b"second", patience)?, b"first");
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod address;
mod audience;
mod backend;
mod backoff;
mod client;
mod command;
mod dial;
mod embedded;
mod error;
mod etcd;
mod history;
mod relay;
mod replica;
mod resolver;
mod route;
mod seal;
mod session;
mod shelf;
mod silence;
mod tree;
mod worker;

pub use address::Address;
pub use client::{Access, Client, Position};
pub use embedded::{Census, Options, Server};
pub use error::{Error, MAX_ENTRY_BYTES};
pub use etcd::Credentials;
#[doc(hidden)]
pub use etcd::exercise as exercise_etcd;
pub use history::Notice;
pub use replica::Screen;
pub use tree::{Branch, Listen};
