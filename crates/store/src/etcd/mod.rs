//! The store as one prefix of an etcd cluster. A write is a transaction that puts a key if it is absent.
//!
//! A job's keys lie under `graywire/ID/`, where the ID is derived from the job's key. Entries are ordered by
//! the revision that created them, and then by the first byte of the value, which is their place in their
//! transaction. Nothing is read from etcd's history, so compaction does no harm. A launch's keys have one lease,
//! which its clients renew, so etcd deletes them a day after the last client has gone.

mod channel;
mod messages;

use std::cell::{Cell, RefCell};
use std::collections::HashSet;
use std::io;
use std::ops::ControlFlow;
use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use graywire_wire::Key;
use prost::Message;
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::MAX_ENTRY_BYTES;
use crate::backend::{Backend, Batch, Cursor, Purpose, Status, StoreEntry};
use crate::seal::tag_of;
pub use channel::Credentials;
use channel::{Channel, explain};
use messages::*;

/// A member forwards a write to its leader, and if that has just died says nothing for seven seconds.
/// So a write is repeated this often, and the first answer counts.
const PUT_INTERVAL: Duration = Duration::from_millis(250);
/// The most entries in one transaction. By default etcd takes 128 operations, nested ones included.
const MOST_PUTS: usize = 64;
/// A cluster that has answered no connection for this long may have been restored as another. Each pings it every second.
const CLUSTER_PATIENCE: Duration = Duration::from_secs(3);

/// How long a launch's keys outlive its clients. Any that were only paused or cut off then give them back.
const LEASE: Duration = Duration::from_secs(24 * 3600);
const RENEWAL: Duration = Duration::from_secs(600);
/// etcd's own words.
const NO_LEASE: &str = "requested lease not found";
const NO_SPACE: &str = "database space exceeded";

/// What a job's connections have in common.
#[derive(Default)]
pub struct Root {
    /// What all of the job's keys begin with.
    prefix: String,
    credentials: Credentials,
    /// The cluster to which connections are open.
    cluster: RefCell<Weak<u64>>,
    /// When it last answered a ping or a greeting.
    answered_at: Cell<Option<Instant>>,
    lease: u64,
    renewed_at: Cell<Option<Instant>>,
    /// Whether the latest write was refused for want of space.
    is_full: Cell<bool>,
}

impl Root {
    /// Fails at once for credentials that cannot be read.
    pub fn new(key: Key, launch: Key, credentials: Credentials) -> io::Result<Self> {
        credentials.tls()?;
        let prefix = format!("graywire/{:016x}/", key.tag("store root", &[]));
        // An id is a signed number, and 0 stands for none.
        let lease = launch.tag("lease", &[]) >> 1 | 1;
        Ok(Self { prefix, credentials, lease, ..Self::default() })
    }

    /// Admits a connection to the cluster of this `id`, unless another is in use and still answers.
    fn admit(&self, id: u64) -> io::Result<Arc<u64>> {
        let is_alive = self.answered_at.get().is_some_and(|it| it.elapsed() < CLUSTER_PATIENCE);
        let present = self.cluster.borrow().upgrade().filter(|it| **it == id || is_alive);
        let cluster = present.unwrap_or_else(|| Arc::new(id));
        self.cluster.replace(Arc::downgrade(&cluster));
        self.note_answer(id).map(|()| cluster)
    }

    /// Fails for any cluster but the present one.
    fn note_answer(&self, id: u64) -> io::Result<()> {
        if self.cluster.borrow().upgrade().is_none_or(|it| *it != id) {
            return Err(io::Error::other("it is of another cluster than the other members given"));
        }
        self.answered_at.set(Some(Instant::now()));
        Ok(())
    }

    /// The entries among `pairs` that were created beyond `revision`, in order. Moves `revision` past them.
    fn fresh(&self, mut pairs: Vec<KeyValue>, revision: &mut u64) -> Vec<StoreEntry> {
        pairs.retain(|pair| pair.create_revision > *revision);
        pairs.sort_by_key(|pair| (pair.create_revision, pair.value.first().copied()));
        *revision = pairs.last().map_or(*revision, |pair| pair.create_revision);
        let entry = |pair: KeyValue| {
            let key = str::from_utf8(&pair.key).ok()?.strip_prefix(&self.prefix)?.into();
            Some(StoreEntry { key, value: value_of(pair) })
        };
        pairs.into_iter().filter_map(entry).collect()
    }
}

pub struct EtcdConnection {
    channel: Channel,
    root: Rc<Root>,
    cluster: Arc<u64>,
}

impl EtcdConnection {
    fn path(&self, key: &str) -> Bytes {
        format!("{}{key}", self.root.prefix).into()
    }

    /// A read is linearizable, so a member that is cut off from its peers cannot answer it.
    async fn get(&self, key: &str) -> io::Result<RangeResponse> {
        let request = RangeRequest { key: self.path(key), ..Default::default() };
        self.channel.call("KV/Range", request).await
    }

    fn put_if_absent(&self, entry: &StoreEntry, place: u8) -> TxnRequest {
        let key = self.path(&entry.key);
        let value = [&[place], &*entry.value].concat().into();
        let put = PutRequest { key: key.clone(), value, lease: self.root.lease };
        TxnRequest {
            compare: vec![Compare { key, version: Some(0) }],
            success: vec![RequestOp { put: Some(put), ..Default::default() }],
            failure: Vec::new(),
        }
    }

    /// The first write of a launch finds no lease, as does the first to a cluster that has lost its past.
    async fn commit(&self, request: TxnRequest) -> io::Result<TxnResponse> {
        let says = |error: &io::Error, words| error.to_string().contains(words);
        let mut response = self.write("KV/Txn", request.clone()).await;
        if response.as_ref().is_err_and(|it| says(it, NO_LEASE)) {
            let grant = LeaseGrantRequest { ttl_s: LEASE.as_secs(), id: self.root.lease };
            // Another client's grant may have come first.
            response = match self.write::<()>("Lease/LeaseGrant", grant).await {
                Err(error) if says(&error, NO_SPACE) => Err(error),
                _ => self.write("KV/Txn", request).await,
            };
        }
        self.root.is_full.set(response.as_ref().is_err_and(|it| says(it, NO_SPACE)));
        response
    }

    async fn renew(&self) -> io::Result<()> {
        let request = LeaseKeepAliveRequest { id: self.root.lease };
        let mut replies = self.channel.subscribe::<()>("Lease/LeaseKeepAlive", request).await?;
        replies.message().await.map_err(explain)?;
        self.root.renewed_at.set(Some(Instant::now()));
        Ok(())
    }

    async fn write<R: Message + Default + 'static>(
        &self,
        method: &str,
        request: impl Message + Clone + 'static,
    ) -> io::Result<R> {
        let mut attempts = FuturesUnordered::new();
        loop {
            attempts.push(self.channel.call(method, request.clone()));
            if let Ok(Some(response)) = timeout(PUT_INTERVAL, attempts.next()).await {
                return response;
            }
        }
    }
}

fn value_of(pair: KeyValue) -> Bytes {
    pair.value.slice(pair.value.len().min(1)..)
}

impl Backend for EtcdConnection {
    type Context = Root;

    async fn open(stream: TcpStream, member: &str, root: Rc<Root>) -> io::Result<Self> {
        let channel = Channel::open(stream, member, &root.credentials).await?;
        let mut connection = Self { channel, root: root.clone(), cluster: Arc::default() };
        let id = connection.get("").await?.header.map_or(0, |header| header.cluster_id);
        connection.cluster = root.admit(id)?;
        Ok(connection)
    }

    fn arrivals(&self) -> &Notify {
        &self.channel.arrivals
    }

    async fn ping(&self) -> io::Result<Status> {
        self.get("").await?;
        self.root.note_answer(*self.cluster)?;
        if self.root.renewed_at.get().is_none_or(|it| it.elapsed() > RENEWAL) {
            self.renew().await?;
        }
        let full = || {
            format!("etcd is full ({NO_SPACE}): compact it, defragment it, and disarm its alarm")
        };
        Ok(Status { trouble: self.root.is_full.get().then(full), ..Status::default() })
    }

    async fn tag_of(&self, key: &str) -> io::Result<Option<u64>> {
        Ok(self.get(key).await?.kvs.first().map(|pair| tag_of(&pair.value)))
    }

    async fn put(&self, entry: &StoreEntry, _: Purpose) -> io::Result<Bytes> {
        let get = RangeRequest { key: self.path(&entry.key), ..Default::default() };
        let failure = vec![RequestOp { range: Some(get), ..Default::default() }];
        let mut response =
            self.commit(TxnRequest { failure, ..self.put_if_absent(entry, 0) }).await?;
        if response.succeeded {
            return Ok(entry.value.clone());
        }
        let stored = response.responses.pop().and_then(|op| op.range?.kvs.pop());
        stored.map(value_of).ok_or_else(|| io::Error::other("a key is taken, yet has no value"))
    }

    /// One transaction, with another inside it for each entry. It may not name a key twice.
    async fn put_some(&self, entries: &[StoreEntry], _: Purpose) -> io::Result<usize> {
        let (mut success, mut keys, mut bytes, mut count) = (Vec::new(), HashSet::new(), 0, 0);
        for entry in entries.iter().take(MOST_PUTS) {
            bytes += 2 * entry.key.len() + entry.value.len();
            if count > 0 && bytes > MAX_ENTRY_BYTES {
                break;
            }
            if keys.insert(&entry.key) {
                let txn = Some(self.put_if_absent(entry, count));
                success.push(RequestOp { txn, ..Default::default() });
            }
            count += 1;
        }
        self.commit(TxnRequest { success, ..Default::default() }).await.map(|_| count.into())
    }

    /// Always from the start, since a revision says nothing of the history that led to it.
    ///
    /// It watches from the present, and only then reads the past. A watch that starts in the past would
    /// wait for etcd's catch-up loop, which takes 512 watchers every 100 ms.
    async fn watch(
        &self,
        prefix: &str,
        _: Cursor,
        mut sink: impl FnMut(Batch) -> ControlFlow<()>,
    ) -> io::Result<()> {
        let key = self.path(prefix);
        // No UTF-8 contains this byte.
        let range_end = Bytes::from([&key[..], &[0xff]].concat());
        let create = Some(WatchCreateRequest { key: key.clone(), range_end: range_end.clone() });
        let mut replies = self.channel.subscribe("Watch/Watch", WatchRequest { create }).await?;
        let mut next_events = async || match replies.message().await.map_err(explain)? {
            Some(WatchResponse { canceled: false, events, .. }) => {
                Ok(events.into_iter().filter_map(|event| event.kv))
            }
            _ => Err(io::Error::other("etcd ended the watch")),
        };
        let _created = next_events().await?;
        let past = RangeRequest { key, range_end };
        let mut pairs = self.channel.call::<RangeResponse>("KV/Range", past).await?.kvs;
        let (mut revision, mut is_from_start) = (0, true);
        loop {
            let entries = self.root.fresh(pairs, &mut revision);
            if sink(Batch { entries, is_from_start, reached: Cursor::default(), instance: None })
                .is_break()
            {
                return Ok(());
            }
            (pairs, is_from_start) = (next_events().await?.collect(), false);
            if pairs.iter().any(|pair| pair.create_revision == 0) {
                return Err(io::Error::other("some of the job's keys have been deleted"));
            }
        }
    }
}

/// For the fuzzer: takes `input` for each of etcd's replies, which may hold a stranger's keys. None of those is believed.
pub fn exercise(input: &[u8]) {
    let root = Root { prefix: "/".into(), ..Root::default() };
    let _ = (TxnResponse::decode(input), messages::AuthenticateResponse::decode(input));
    let events = messages::WatchResponse::decode(input).into_iter().flat_map(|it| it.events);
    let listed = RangeResponse::decode(input).into_iter().flat_map(|it| it.kvs);
    // The fuzzer sees what is compared, and would learn the tags of a fixed key.
    let key = u128::from(Key([7; 16]).tag("fuzz", &[input]));
    let log = crate::seal::Keyspace::log(Key(key.to_le_bytes()));
    for entry in root.fresh(listed.chain(events.filter_map(|it| it.kv)).collect(), &mut 0) {
        assert!(log.name(&entry.key).is_none() && log.open(&entry.key, &entry.value).is_err());
    }
}
