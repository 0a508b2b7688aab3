//! Lets a running job set aside what a backup has brought back to its part of the store.
//!
//! Entries are written once, and none can be deleted. So a job's part has numbered shelves, and a
//! shelf is given up by one last entry in its log. Each connection uses the first that is not. To
//! its callers that is just what an empty disk is, and so it is as safe as a store that forgets.

use std::io;
use std::num::NonZeroU64;
use std::ops::ControlFlow;
use std::rc::Rc;

use bytes::Bytes;
use graywire_wire::Key;
use tokio::net::TcpStream;
use tokio::sync::Notify;

use crate::audience::Readers;
use crate::backend::{Backend, Batch, Cursor, Purpose, Status, StoreEntry};
use crate::seal::Keyspace;

/// The [tag](Backend::tag_of) under this key is the shelf's number, even through a relay.
pub const NUMBER: &str = "shelf";

/// A connection that shows one shelf.
pub struct Shelved<B> {
    store: B,
    shelf: Shelf,
}

#[derive(Clone, Copy)]
struct Shelf {
    key: Key,
    number: u64,
}

/// The entry by which the job of this `key` gives up its present shelf.
pub fn last_entry(key: Key) -> StoreEntry {
    StoreEntry { key: Keyspace::log(key).key("set-aside"), value: Bytes::from_static(&[0; 8]) }
}

impl Shelf {
    fn next(self) -> Self {
        Self { number: self.number + 1, ..self }
    }

    /// Where the store has this `key`. Those that are not the job's own are on no shelf.
    fn place(self, key: &str) -> String {
        let is_in = |keyspace: fn(Key) -> Keyspace| keyspace(self.key).name(key).is_some();
        if self.number == 0 || !(is_in(Keyspace::log) || is_in(Keyspace::directory)) {
            return key.into();
        }
        let tag = self.key.tag("shelf", &[&self.number.to_le_bytes(), key.as_bytes()]);
        format!("{key}@{tag:016x}")
    }

    fn put_on(self, entry: &StoreEntry) -> StoreEntry {
        StoreEntry { key: self.place(&entry.key), value: entry.value.clone() }
    }

    /// `None` if it is another shelf's.
    fn take_off(self, entry: StoreEntry) -> Option<StoreEntry> {
        // A name may have an `@` too, but its tag follows that.
        let key = entry.key.rsplit_once('@').filter(|it| !it.1.contains('#'));
        let key = key.map_or(&entry.key[..], |it| it.0);
        (self.place(key) == entry.key).then(|| StoreEntry { key: key.into(), value: entry.value })
    }

    /// Turns the store's cursor into this shelf's and back, so that it is valid on no other.
    fn translate(self, cursor: Cursor) -> Cursor {
        Cursor { chain: cursor.chain ^ self.number, ..cursor }
    }

    fn serve(self, purpose: Purpose) -> (Self, Purpose) {
        if purpose == Purpose::NextShelf { (self.next(), Purpose::Refill) } else { (self, purpose) }
    }
}

impl<B: Backend> Backend for Shelved<B> {
    type Context = (Rc<B::Context>, Key);

    async fn open(
        stream: TcpStream,
        endpoint: &str,
        context: Rc<Self::Context>,
    ) -> io::Result<Self> {
        let store = B::open(stream, endpoint, context.0.clone()).await?;
        let mut shelf = Shelf { key: context.1, number: 0 };
        while store.tag_of(&shelf.place(&last_entry(shelf.key).key)).await?.is_some() {
            shelf = shelf.next();
        }
        Ok(Self { store, shelf })
    }

    fn arrivals(&self) -> &Notify {
        self.store.arrivals()
    }

    fn narrow(&self, readers: Readers) {
        self.store.narrow(readers);
    }

    async fn ping(&self) -> io::Result<Status> {
        self.store.ping().await
    }

    async fn tag_of(&self, key: &str) -> io::Result<Option<u64>> {
        match key {
            NUMBER => Ok(Some(self.shelf.number)),
            _ => self.store.tag_of(&self.shelf.place(key)).await,
        }
    }

    async fn put(&self, entry: &StoreEntry, purpose: Purpose) -> io::Result<Bytes> {
        let (shelf, purpose) = self.shelf.serve(purpose);
        self.store.put(&shelf.put_on(entry), purpose).await
    }

    async fn put_some(&self, entries: &[StoreEntry], purpose: Purpose) -> io::Result<usize> {
        let (shelf, purpose) = self.shelf.serve(purpose);
        self.store
            .put_some(&Vec::from_iter(entries.iter().map(|it| shelf.put_on(it))), purpose)
            .await
    }

    async fn watch(
        &self,
        prefix: &str,
        after: Cursor,
        mut sink: impl FnMut(Batch) -> ControlFlow<()>,
    ) -> io::Result<()> {
        let (shelf, last) = (self.shelf, last_entry(self.shelf.key).key);
        let mut ended = Ok(());
        let watch = self.store.watch(prefix, shelf.translate(after), |batch| {
            let entries =
                Vec::from_iter(batch.entries.into_iter().filter_map(|it| shelf.take_off(it)));
            if entries.iter().any(|it| it.key == last) {
                ended = Err(io::Error::other("the job has set these entries aside"));
                return ControlFlow::Break(());
            }
            // One process cannot forget, so each shelf must pass for another.
            let instance = batch.instance.and_then(|it| NonZeroU64::new(it.get() ^ shelf.number));
            sink(Batch { entries, reached: shelf.translate(batch.reached), instance, ..batch })
        });
        watch.await.and(ended)
    }
}
