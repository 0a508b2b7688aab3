//! Ranks that a test starts by itself, and its own view of their part of the store.
#![allow(dead_code)]

use std::sync::Arc;

use graywire::{Key, Settings};
use graywire_store::{Access, Client};

/// Each test's key or store keeps its jobs from the others'.
pub const LAUNCH: &str = "test";

pub fn rank_of(rank: u32, size: u32) -> Settings {
    Settings { launch: Some(LAUNCH.into()), ..Settings::new(rank, size) }
}

/// The same settings, for a process that stands for a new one and not for its own next job.
pub fn anew(settings: Settings) -> Settings {
    graywire::Venue::forget(&settings);
    settings
}

pub fn follow(
    store: impl ToString,
    key: Key,
    on_entry: impl FnMut(Vec<u8>) + Send + 'static,
) -> Client {
    let access = Access { attempt: Some(LAUNCH.into()), ..Access::new(key) };
    Client::connect_from(&store.to_string(), access, Arc::new(|_| Vec::new()), Box::new(on_entry))
        .unwrap()
}

pub fn observe(store: impl ToString, key: Key) -> Client {
    follow(store, key, drop)
}
