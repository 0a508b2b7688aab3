//! The store as one prefix of an etcd cluster. A write is a transaction that puts a key if it is absent.
//!
//! A job's keys lie under `graywire/ID/`, where the ID is derived from the job's key. Entries are ordered by
//! the revision that created them, and then by the first byte of the value, which is their place in their
//! transaction. Nothing is read from etcd's history, so compaction does no harm; and nothing is deleted, which
//! is left to whoever ends the job.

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

/// What a job's connections have in common.
pub struct Root {
    /// What all of the job's keys begin with.
    prefix: String,
    credentials: Credentials,
    /// The cluster to which connections are open.
    cluster: RefCell<Weak<u64>>,
    /// When it last answered a ping or a greeting.
    answered_at: Cell<Option<Instant>>,
}

impl Root {
    /// Fails at once for credentials that cannot be read.
    pub fn new(key: Key, credentials: Credentials) -> io::Result<Self> {
        credentials.tls()?;
        let prefix = format!("graywire/{:016x}/", key.tag("store root", &[]));
        Ok(Self { prefix, credentials, cluster: RefCell::default(), answered_at: Cell::default() })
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
        let put = PutRequest { key: key.clone(), value: [&[place], &*entry.value].concat().into() };
        TxnRequest {
            compare: vec![Compare { key, version: Some(0) }],
            success: vec![RequestOp { put: Some(put), ..Default::default() }],
            failure: Vec::new(),
        }
    }

    async fn commit(&self, request: TxnRequest) -> io::Result<TxnResponse> {
        let mut attempts = FuturesUnordered::new();
        loop {
            attempts.push(self.channel.call("KV/Txn", request.clone()));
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
        self.root.note_answer(*self.cluster).map(|()| Status::default())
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
    use prost::Message;
    let root = Root {
        prefix: "/".into(),
        credentials: Credentials::default(),
        cluster: RefCell::default(),
        answered_at: Cell::default(),
    };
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
