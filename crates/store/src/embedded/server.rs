//! The embedded store's server.
//!
//! One thread serves every connection, and a second waits for the disk, so that a slow disk does not look like
//! a dead server. What arrives during one sync shares the next (group commit). A connection has only cursors
//! into the one table, so a client that stops reading costs no memory and delays nobody.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::ops::{Bound, Range};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use graywire_wire::Key;
use rustix::net::sockopt;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, Notify, watch};
use tokio::task::{spawn_blocking, spawn_local, yield_now};
use tokio::time::{sleep, timeout};

use super::channel::{self, ChannelWriter, FULL_BYTES};
use super::journal::Journal;
use super::{Identity, WireReply, WireRequest};
use crate::Error;
use crate::backend::StoreEntry;
use crate::worker::{Stop, Worker};

/// How long a connection may stay without proving that it holds the key.
const GREETING_PATIENCE: Duration = Duration::from_secs(10);
/// A client whose machine has answered nothing for about ten of these is no longer counted.
const KEEPALIVE: Duration = Duration::from_secs(60);

/// The embedded store, serving one job on a thread of its own until dropped.
pub struct Server {
    address: SocketAddr,
    /// Each connection that has proved itself holds a weak reference.
    connections: Arc<()>,
    _worker: Worker,
}

impl Server {
    /// Listens on `address`. Each write is synced to `file` before anyone learns of it, and what the
    /// file already holds is served again. If the file cannot be written, the server stops. Syncing the
    /// directory that holds a new file is left to whoever made it.
    ///
    /// Every client takes a descriptor, so this raises the process's soft limit on them to the hard.
    pub fn start(address: SocketAddr, key: Key, file: File) -> Result<Self, Error> {
        Self::serve(address, key, file, true)
    }

    /// Like [`start`](Self::start), but writes survive only the death of this process, not of its machine.
    pub fn start_unsynced(address: SocketAddr, key: Key, file: File) -> Result<Self, Error> {
        Self::serve(address, key, file, false)
    }

    fn serve(address: SocketAddr, key: Key, file: File, syncs: bool) -> Result<Self, Error> {
        let listener = listen(address)?;
        let address = listener.local_addr()?;
        let (journal, identity, entries) = Journal::recover(file, key, syncs)?;
        let connections = Arc::new(());
        let counted = connections.clone();
        let worker = Worker::start("graywire-stored", async move |stop| {
            let store = Rc::new(ServerState::new(key, identity, entries, counted));
            let ended = tokio::select! {
                Err(error) = accept(&store, listener) => Err(error),
                ended = store.commit(journal, stop) => ended,
            };
            if let Err(error) = ended {
                tracing::error!(%error, "the store has stopped");
            }
        })?;
        Ok(Self { address, connections, _worker: worker })
    }

    /// Where it listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// How many connections holders of the key have open.
    pub fn clients(&self) -> usize {
        Arc::weak_count(&self.connections)
    }
}

fn listen(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    let listener = std::net::TcpListener::bind(address)?;
    // A whole job connects at once. The kernel caps this at what it allows.
    rustix::net::listen(&listener, i32::from(i16::MAX))?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

async fn accept(
    store: &Rc<ServerState>,
    listener: std::net::TcpListener,
) -> io::Result<Infallible> {
    let listener = TcpListener::from_std(listener)?;
    loop {
        match listener.accept().await {
            Ok((stream, _)) => drop(spawn_local(serve(store.clone(), stream))),
            // Most likely out of descriptors, which those that close will free.
            Err(_) => sleep(Duration::from_millis(10)).await,
        }
    }
}

/// Every entry, durable or not yet.
#[derive(Default)]
struct Table {
    entries: Vec<StoreEntry>,
    places: BTreeMap<String, usize>,
}

impl Table {
    /// Adds `entry` unless its key is taken, and returns the place of the one that stands.
    fn put(&mut self, entry: StoreEntry) -> usize {
        *self.places.entry(entry.key.clone()).or_insert_with(|| {
            self.entries.push(entry);
            self.entries.len() - 1
        })
    }

    /// The places in `span` whose keys begin with `prefix`, in order.
    fn find(&self, prefix: &str, span: Range<usize>) -> Vec<usize> {
        // The index wins unless the prefix has more entries than the span, which trying it shows.
        let from = self.places.range::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        let mut under =
            from.take_while(|(key, _)| key.starts_with(prefix)).map(|(_, &place)| place);
        let mut places: Vec<_> = under.by_ref().take(span.len()).collect();
        if under.next().is_some() {
            return span.filter(|&place| self.entries[place].key.starts_with(prefix)).collect();
        }
        places.retain(|place| span.contains(place));
        places.sort_unstable();
        places
    }
}

struct ServerState {
    key: Key,
    identity: Identity,
    table: RefCell<Table>,
    connections: Arc<()>,
    grown: Notify,
    /// How many entries are on disk. No client hears of the others.
    durable: watch::Sender<usize>,
    /// Clients that only follow are told of new entries one at a time, in turn.
    turn: Mutex<()>,
}

impl ServerState {
    fn new(key: Key, identity: Identity, entries: Vec<StoreEntry>, connections: Arc<()>) -> Self {
        let mut table = Table::default();
        for entry in entries {
            table.put(entry);
        }
        let durable = watch::Sender::new(table.entries.len());
        Self {
            key,
            identity,
            table: RefCell::new(table),
            connections,
            grown: Notify::new(),
            durable,
            turn: Mutex::new(()),
        }
    }

    /// Waits for a follower's turn. Requests and the disk are served between turns, so a writer never waits
    /// for everybody to be told, and what it writes next still reaches most of them in the same message.
    async fn take_turn(&self) {
        let _turn = self.turn.lock().await;
        yield_now().await;
    }

    /// Syncs entries as they come. It stops only between writes, since another server may be given the
    /// file as soon as this one is gone.
    async fn commit(&self, mut journal: Journal, mut stop: Stop) -> io::Result<()> {
        loop {
            tokio::select! {
                biased;
                _ = &mut stop => return Ok(()),
                () = self.grown.notified() => {}
            }
            let batch = self.table.borrow().entries[*self.durable.borrow()..].to_vec();
            let count = batch.len();
            if count > 0 {
                journal =
                    spawn_blocking(move || journal.append(&batch).map(|()| journal)).await??;
                self.durable.send_modify(|durable| *durable += count);
            }
        }
    }
}

struct Subscription {
    prefix: String,
    after: usize,
    /// Whether the first batch, which is sent even if empty, is still to go.
    fresh: bool,
}

async fn serve(store: Rc<ServerState>, stream: TcpStream) -> io::Result<Infallible> {
    stream.set_nodelay(true)?;
    sockopt::set_socket_keepalive(&stream, true)?;
    sockopt::set_tcp_keepidle(&stream, KEEPALIVE)?;
    sockopt::set_tcp_keepintvl(&stream, KEEPALIVE)?;
    let admitted = channel::admit(stream, store.key, store.identity);
    let (mut reader, mut writer) = timeout(GREETING_PATIENCE, admitted).await??;
    let _counted = Arc::downgrade(&store.connections);
    let mut committed = store.durable.subscribe();
    let (mut puts, mut watches) = (VecDeque::new(), BTreeMap::new());
    loop {
        let news = async {
            let _ = committed.changed().await;
            if puts.is_empty() {
                store.take_turn().await;
            }
        };
        tokio::select! {
            filled = reader.fill() => filled?,
            () = news => {}
        }
        while let Some((number, request)) = reader.take::<(u64, WireRequest)>()? {
            match request {
                WireRequest::Ping => writer.push(&(number, WireReply::Pong)).await?,
                WireRequest::Put(entry) => {
                    puts.push_back((number, store.table.borrow_mut().put(entry)));
                    store.grown.notify_one();
                }
                WireRequest::Watch { prefix, after } => {
                    watches.insert(
                        number,
                        Subscription { prefix, after: after as usize, fresh: true },
                    );
                }
                WireRequest::Cancel => drop(watches.remove(&number)),
            }
        }
        let durable = *committed.borrow_and_update();
        for (&number, watch) in &mut watches {
            advance(&store.table, number, watch, durable, &mut writer).await?;
        }
        while let Some(&(number, place)) = puts.front().filter(|&&(_, place)| place < durable) {
            let stored = store.table.borrow().entries[place].value.clone();
            writer.push(&(number, WireReply::Stored(stored))).await?;
            puts.pop_front();
        }
        writer.flush().await?;
    }
}

/// Sends a watch what it lacks of the first `durable` entries.
async fn advance(
    table: &RefCell<Table>,
    number: u64,
    watch: &mut Subscription,
    durable: usize,
    writer: &mut ChannelWriter,
) -> io::Result<()> {
    let places = table.borrow().find(&watch.prefix, watch.after..durable);
    watch.after = watch.after.max(durable);
    if !std::mem::take(&mut watch.fresh) && places.is_empty() {
        return Ok(());
    }
    let (mut entries, mut bytes) = (Vec::new(), 0);
    for place in places {
        let entry = table.borrow().entries[place].clone();
        bytes += entry.key.len() + entry.value.len();
        entries.push(entry);
        if bytes >= FULL_BYTES {
            writer.push(&(number, WireReply::Entries { entries, reached: None })).await?;
            (entries, bytes) = (Vec::new(), 0);
        }
    }
    writer.push(&(number, WireReply::Entries { entries, reached: Some(watch.after as u64) })).await
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use tokio::task::LocalSet;

    use super::*;

    /// The clients share the server's thread, so what each has been sent by some moment is no matter of timing.
    #[tokio::test]
    async fn a_writer_is_answered_before_most_followers_are_told() {
        let (key, listener) = (Key([1; 16]), listen(([127, 0, 0, 1], 0).into()).unwrap());
        let address = listener.local_addr().unwrap();
        let store = Rc::new(ServerState::new(key, [0; 16], Vec::new(), Arc::new(())));
        let clients = async {
            let mut clients = Vec::new();
            for _ in 0..200 {
                let stream = TcpStream::connect(address).await.unwrap();
                stream.set_nodelay(true).unwrap();
                let (mut reader, mut writer, _) = channel::greet(stream, key).await.unwrap();
                let watch = WireRequest::Watch { prefix: String::new(), after: 0 };
                writer.push(&(0_u64, watch)).await.unwrap();
                writer.flush().await.unwrap();
                reader.fill().await.unwrap();
                clients.push((reader, writer));
            }
            let (mut reader, mut writer) = clients.pop().unwrap();
            let entry = StoreEntry { key: "close".into(), value: Default::default() };
            writer.push(&(1_u64, WireRequest::Put(entry))).await.unwrap();
            writer.flush().await.unwrap();
            store.grown.notified().await;
            store.durable.send_replace(1);
            reader.fill().await.unwrap();
            clients.iter_mut().filter_map(|(reader, _)| reader.fill().now_or_never()).count()
        };
        let test = async {
            tokio::select! {
                Err(error) = accept(&store, listener) => panic!("{error}"),
                told = clients => assert!(told < 20, "{told} were told first"),
            }
        };
        LocalSet::new().run_until(test).await;
    }
}
