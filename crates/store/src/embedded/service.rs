//! What the embedded store does for its clients.
//!
//! One thread serves every connection. A connection has only cursors into the one table, so a client that stops
//! reading costs no memory and delays nobody.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::num::NonZeroU64;
use std::time::Duration;

use tokio::sync::{Mutex, Notify, watch};
use tokio::task::yield_now;
use tokio::time::{Instant, sleep_until, timeout};

use super::channel::{ChannelReader, ChannelWriter};
use super::disk::Disk;
use super::listener::Host;
use super::messages::{VISIT, WireReply, WireRequest};
use super::table::Table;
use crate::audience::{EVERYONE, Readers, concerns};
use crate::backend::{Batch, Purpose, Status, StoreEntry};
use crate::seal::tag_of;

/// What a [`Server`](super::Server) knows of its clients, and of itself.
#[derive(Clone, Debug)]
pub struct Census {
    /// How many connections holders of the key have open, but for [visitors](crate::Access::is_visitor).
    pub clients: usize,
    /// When one of them was last heard. A client that runs, and can reach the store, is heard every second.
    pub heard_at: std::time::Instant,
    /// Whether every client that has no connection was seen to close it. That is not known after a restart,
    /// or once a connection has timed out.
    pub is_complete: bool,
    /// What is wrong, though it serves.
    pub trouble: Option<String>,
    /// How many connections have proved the key so far.
    pub connections: usize,
    /// How much those have carried, both ways.
    pub bytes: usize,
}

pub struct Service {
    instance: NonZeroU64,
    table: RefCell<Table>,
    addresses: Vec<SocketAddr>,
    census: watch::Sender<Census>,
    grace: Duration,
    /// From when new entries are taken, if the store is known to have been restarted.
    opens_at: Cell<Option<Instant>>,
    grown: Notify,
    /// How many entries clients may hear of. The others are waiting for the disk.
    published: watch::Sender<usize>,
    /// Clients that only follow are told of new entries one at a time, in turn.
    turn: Mutex<()>,
}

struct Subscription {
    prefix: String,
    readers: Readers,
    after: usize,
    /// Whether the first batch, which is sent even if empty, is still to go.
    fresh: bool,
}

impl Host for Service {
    async fn serve(&self, reader: ChannelReader, writer: ChannelWriter) {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        self.census
            .send_modify(|it| (it.clients, it.connections) = (it.clients + 1, it.connections + 1));
        let mut is_visitor = false;
        let Err(error) = self.converse(reader, writer, &mut is_visitor).await;
        if is_visitor {
            return;
        }
        self.census.send_modify(|census| {
            census.clients -= 1;
            census.is_complete &=
                matches!(error.kind(), UnexpectedEof | ConnectionReset | BrokenPipe);
        });
    }

    fn handle_shortage(&self, limit: u64) {
        self.complain(Some(format!(
            "it has run out of descriptors, of which it may open {limit} (ulimit -Hn)"
        )));
    }
}

impl Service {
    pub fn new(
        instance: NonZeroU64,
        table: Table,
        addresses: Vec<SocketAddr>,
        grace: Duration,
        census: watch::Sender<Census>,
    ) -> Self {
        Self {
            instance,
            addresses,
            census,
            grace,
            opens_at: Cell::new((!table.entries.is_empty()).then(|| Instant::now() + grace)),
            grown: Notify::new(),
            published: watch::Sender::new(table.entries.len()),
            table: RefCell::new(table),
            turn: Mutex::new(()),
        }
    }

    /// Hands entries to the disk as they come, and publishes them once it has them, or has had `patience`.
    /// A disk that is behind already is not waited for.
    pub async fn commit(&self, mut disk: Disk, patience: Duration) {
        let recovered = *self.published.borrow();
        let mut has_failed = false;
        loop {
            tokio::select! {
                () = self.grown.notified() => {}
                Ok(()) = disk.progress.changed() => {}
            }
            let before = *self.published.borrow();
            let batch = self.table.borrow().entries[before..].to_vec();
            if !batch.is_empty() {
                let after = before + batch.len();
                let is_behind = recovered + disk.progress.borrow().written < before;
                disk.write(batch);
                if !is_behind {
                    let written = disk.progress.wait_for(|it| recovered + it.written >= after);
                    let _ = timeout(patience, written).await;
                }
                self.published.send_replace(after);
            }
            let error = disk.progress.borrow().error.clone();
            if std::mem::replace(&mut has_failed, error.is_some()) != has_failed {
                self.complain(
                    error.map(|it| {
                        format!("it cannot write its file, and serves from memory: {it}")
                    }),
                );
            }
        }
    }

    fn complain(&self, trouble: Option<String>) {
        self.census.send_modify(|census| census.trouble = trouble);
    }

    async fn converse(
        &self,
        mut reader: ChannelReader,
        mut writer: ChannelWriter,
        is_visitor: &mut bool,
    ) -> io::Result<Infallible> {
        let mut committed = self.published.subscribe();
        let (mut held, mut puts, mut watches) = (Vec::new(), VecDeque::new(), BTreeMap::new());
        let mut readers = EVERYONE;
        loop {
            let news = async {
                let _ = committed.changed().await;
                if puts.is_empty() {
                    self.take_turn().await;
                }
            };
            let opening =
                async { sleep_until(self.opens_at.get().unwrap_or_else(Instant::now)).await };
            let read = tokio::select! {
                filled = reader.fill() => filled?,
                () = news => 0,
                () = opening, if !held.is_empty() => 0,
            };
            while let Some((number, request)) = reader.take::<(u64, WireRequest)>()? {
                match request {
                    WireRequest::Ping => {
                        writer.push(&(number, WireReply::Pong(self.status()))).await?
                    }
                    WireRequest::TagOf(key) => {
                        let tag = self.table.borrow().get(&key).map(|entry| tag_of(&entry.value));
                        writer.push(&(number, WireReply::Tag(tag))).await?;
                    }
                    WireRequest::Put(entry, purpose) => {
                        held.push((number, vec![entry], purpose, true))
                    }
                    WireRequest::PutAll(all, purpose) => held.push((number, all, purpose, false)),
                    WireRequest::Narrow(ranks) => readers = ranks,
                    WireRequest::Watch { prefix, after } => {
                        let after = self.table.borrow().count_before(after).unwrap_or(0);
                        let readers = readers.clone();
                        watches
                            .insert(number, Subscription { prefix, readers, after, fresh: true });
                    }
                    WireRequest::Cancel if number != VISIT => drop(watches.remove(&number)),
                    WireRequest::Cancel => {
                        let was_counted = !std::mem::replace(is_visitor, true);
                        self.census.send_modify(|it| it.clients -= usize::from(was_counted));
                    }
                }
                if !*is_visitor {
                    self.census.send_modify(|census| census.heard_at = std::time::Instant::now());
                }
            }
            if held.iter().any(|it| it.2 == Purpose::Refill) {
                self.handle_refill();
            }
            let is_open = self.opens_at.get().is_none_or(|at| at <= Instant::now());
            let due = held.extract_if(.., |it| is_open || it.2 != Purpose::New);
            puts.extend(due.map(|(number, entries, _, wants_value)| {
                (number, entries.into_iter().map(|it| self.put(it)).max(), wants_value)
            }));
            let published = *committed.borrow_and_update();
            for (&number, watch) in &mut watches {
                self.advance(number, watch, published, &mut writer).await?;
            }
            while let Some(&(number, last, wants_value)) =
                puts.front().filter(|it| it.1 < Some(published))
            {
                let value = |place: usize| self.table.borrow().entries[place].value.clone();
                let stored = last.filter(|_| wants_value).map(value);
                writer
                    .push(&(number, stored.map_or(WireReply::StoredAll, WireReply::Stored)))
                    .await?;
                puts.pop_front();
            }
            writer.flush().await?;
            self.census.send_modify(|it| it.bytes += read + std::mem::take(&mut writer.bytes));
        }
    }

    fn status(&self) -> Status {
        Status { addresses: self.addresses.clone(), trouble: self.census.borrow().trouble.clone() }
    }

    fn put(&self, entry: StoreEntry) -> usize {
        self.grown.notify_one();
        self.table.borrow_mut().put(entry)
    }

    /// A store that began empty learns only now that it had a past.
    fn handle_refill(&self) {
        self.opens_at.set(self.opens_at.get().or_else(|| Some(Instant::now() + self.grace)));
        self.census.send_modify(|census| census.is_complete = false);
    }

    /// Waits for a follower's turn. Requests and the disk are served between turns, so a writer never waits
    /// for everybody to be told, and what it writes next still reaches most of them in the same message.
    async fn take_turn(&self) {
        let _turn = self.turn.lock().await;
        yield_now().await;
    }

    /// Sends a watch what it lacks of the first `published` entries.
    async fn advance(
        &self,
        number: u64,
        watch: &mut Subscription,
        published: usize,
        writer: &mut ChannelWriter,
    ) -> io::Result<()> {
        let batch = {
            let table = self.table.borrow();
            let places = table.find(&watch.prefix, watch.after..published).into_iter();
            let entries = places.map(|it| &table.entries[it]);
            let entries = entries.filter(|it| concerns(&it.key, &watch.readers)).cloned().collect();
            let is_from_start = watch.fresh && watch.after == 0;
            watch.after = watch.after.max(published);
            let (reached, instance) = (table.cursor(watch.after), Some(self.instance));
            Batch { entries, is_from_start, reached, instance }
        };
        if std::mem::take(&mut watch.fresh) || !batch.entries.is_empty() {
            for part in WireReply::parts_of(batch) {
                writer.push(&(number, part)).await?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use graywire_wire::Key;
    use tokio::net::TcpStream;
    use tokio::task::LocalSet;

    use super::super::channel;
    use super::super::listener::{Listener, Post, listen};
    use super::*;

    /// The clients share the server's thread, so what each has been sent by some moment is no matter of timing.
    #[tokio::test]
    async fn a_writer_is_answered_before_most_followers_are_told() {
        let (key, listener) = (Key([1; 16]), listen(([127, 0, 0, 1], 0).into()).unwrap());
        let address = listener.local_addr().unwrap();
        let heard_at = std::time::Instant::now();
        let census = watch::Sender::new(Census {
            clients: 0,
            heard_at,
            is_complete: true,
            trouble: None,
            connections: 0,
            bytes: 0,
        });
        let table = Table::new(key, Vec::new());
        let store = std::rc::Rc::new(Service::new(
            NonZeroU64::MIN,
            table,
            Vec::new(),
            Duration::ZERO,
            census,
        ));
        let clients = async {
            let mut clients = Vec::new();
            for _ in 0..200 {
                let stream = TcpStream::connect(address).await.unwrap();
                stream.set_nodelay(true).unwrap();
                let (mut reader, mut writer) = channel::greet(stream, key).await.unwrap();
                let watch = WireRequest::Watch { prefix: String::new(), after: Default::default() };
                writer.push(&(0_u64, watch)).await.unwrap();
                writer.flush().await.unwrap();
                reader.fill().await.unwrap();
                clients.push((reader, writer));
            }
            let (mut reader, mut writer) = clients.pop().unwrap();
            let entry = StoreEntry { key: "close".into(), value: Default::default() };
            writer.push(&(1_u64, WireRequest::Put(entry, Purpose::New))).await.unwrap();
            writer.flush().await.unwrap();
            store.grown.notified().await;
            store.published.send_replace(1);
            reader.fill().await.unwrap();
            clients.iter_mut().filter_map(|(reader, _)| reader.fill().now_or_never()).count()
        };
        let test = async {
            let post = Post { key, listeners: Listener::all(vec![listener]).unwrap() };
            tokio::select! {
                _ = post.accept(&store, 200) => {}
                told = clients => assert!(told < 20, "{told} were told first"),
            }
        };
        LocalSet::new().run_until(test).await;
    }
}
