//! The client's end of a connection to the embedded store, or to a relay.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::num::NonZeroU64;
use std::ops::ControlFlow;
use std::rc::Rc;

use bytes::Bytes;
use graywire_wire::Key;
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::{JoinHandle, spawn_local};

use super::channel::{self, ChannelReader, Stream};
use super::invalid;
use super::messages::{VISIT, WireReply, WireRequest, one_message};
use crate::audience::{EVERYONE, Readers};
use crate::backend::{Backend, Batch, Cursor, Purpose, Status, StoreEntry};

const TOO_OLD: &str = "the store hung up at the first request, as one of an older release does; run \
    the same build for the store and for every rank";

/// Where the replies to each open request go. It is emptied when the connection fails.
type Waiting = RefCell<BTreeMap<u64, UnboundedSender<WireReply>>>;

/// Who a client is.
pub struct Caller {
    pub key: Key,
    /// Whether the store is to leave it out of its [`Census`](super::Census).
    pub is_visitor: bool,
}

pub struct EmbeddedConnection {
    requests: UnboundedSender<(u64, WireRequest)>,
    requests_made: Cell<u64>,
    waiting: Rc<Waiting>,
    arrivals: Rc<Notify>,
    pump: JoinHandle<()>,
}

impl Drop for EmbeddedConnection {
    fn drop(&mut self) {
        self.pump.abort();
    }
}

/// A request whose replies are still wanted.
struct Exchange<'a> {
    connection: &'a EmbeddedConnection,
    number: u64,
    is_watch: bool,
    replies: UnboundedReceiver<WireReply>,
}

impl Exchange<'_> {
    async fn reply(&mut self) -> io::Result<WireReply> {
        self.replies.recv().await.ok_or_else(closed)
    }
}

impl Drop for Exchange<'_> {
    fn drop(&mut self) {
        self.connection.waiting.borrow_mut().remove(&self.number);
        if self.is_watch {
            let _ = self.connection.requests.send((self.number, WireRequest::Cancel));
        }
    }
}

fn closed() -> io::Error {
    io::Error::new(io::ErrorKind::ConnectionAborted, "the connection was closed")
}

impl EmbeddedConnection {
    pub async fn greet(stream: impl Into<Stream>, key: Key) -> io::Result<Self> {
        let (reader, writer) = channel::greet(stream, key).await?;
        let (requests, queued) = unbounded_channel();
        let (waiting, arrivals) = (Rc::<Waiting>::default(), Rc::<Notify>::default());
        let (shared, arrived) = (waiting.clone(), arrivals.clone());
        let pump = spawn_local(async move {
            let Err(error) =
                tokio::try_join!(read(reader, &shared, &arrived), writer.send_all(queued));
            tracing::debug!(%error, "the connection to the store ended");
            shared.take();
        });
        Ok(Self { requests, requests_made: Cell::new(0), waiting, arrivals, pump })
    }

    fn send(&self, request: WireRequest) -> io::Result<Exchange<'_>> {
        let number = self.requests_made.replace(self.requests_made.get() + 1);
        let is_watch = matches!(request, WireRequest::Watch { .. });
        self.requests.send((number, request)).map_err(|_| closed())?;
        let (sender, replies) = unbounded_channel();
        self.waiting.borrow_mut().insert(number, sender);
        Ok(Exchange { connection: self, number, is_watch, replies })
    }
}

impl Backend for EmbeddedConnection {
    type Context = Caller;

    async fn open(stream: TcpStream, _: &str, caller: Rc<Caller>) -> io::Result<Self> {
        let connection = Self::greet(stream, caller.key).await?;
        if caller.is_visitor {
            let _ = connection.requests.send((VISIT, WireRequest::Cancel));
        } else {
            // This is the latest kind of request, and a store hangs up at one that it does not know.
            connection.narrow(EVERYONE);
            connection.ping().await.map_err(|_| io::Error::other(TOO_OLD))?;
        }
        Ok(connection)
    }

    fn narrow(&self, readers: Readers) {
        let _ = self.send(WireRequest::Narrow(readers));
    }

    fn arrivals(&self) -> &Notify {
        &self.arrivals
    }

    async fn ping(&self) -> io::Result<Status> {
        match self.send(WireRequest::Ping)?.reply().await? {
            WireReply::Pong(status) => Ok(status),
            _ => Err(invalid("a ping was answered as something else")),
        }
    }

    async fn tag_of(&self, key: &str) -> io::Result<Option<u64>> {
        match self.send(WireRequest::TagOf(key.into()))?.reply().await? {
            WireReply::Tag(tag) => Ok(tag),
            _ => Err(invalid("a lookup was answered as something else")),
        }
    }

    async fn put(&self, entry: &StoreEntry, purpose: Purpose) -> io::Result<Bytes> {
        match self.send(WireRequest::Put(entry.clone(), purpose))?.reply().await? {
            WireReply::Stored(value) => Ok(value),
            _ => Err(invalid("a put was answered as something else")),
        }
    }

    async fn put_some(&self, entries: &[StoreEntry], purpose: Purpose) -> io::Result<usize> {
        let entries = one_message(entries);
        match self.send(WireRequest::PutAll(entries.to_vec(), purpose))?.reply().await? {
            WireReply::StoredAll => Ok(entries.len()),
            _ => Err(invalid("puts were answered as something else")),
        }
    }

    async fn watch(
        &self,
        prefix: &str,
        after: Cursor,
        mut sink: impl FnMut(Batch) -> ControlFlow<()>,
    ) -> io::Result<()> {
        let mut exchange = self.send(WireRequest::Watch { prefix: prefix.into(), after })?;
        let mut batch = Vec::new();
        while let WireReply::Entries { entries, end } = exchange.reply().await? {
            batch.extend(entries);
            let Some((is_from_start, reached, instance)) = end else { continue };
            let (entries, instance) = (std::mem::take(&mut batch), NonZeroU64::new(instance));
            if sink(Batch { entries, is_from_start, reached, instance }).is_break() {
                return Ok(());
            }
        }
        Err(invalid("a watch was answered as something else"))
    }
}

async fn read(
    mut reader: ChannelReader,
    waiting: &Waiting,
    arrivals: &Notify,
) -> io::Result<Infallible> {
    loop {
        reader.fill().await?;
        arrivals.notify_waiters();
        while let Some((number, reply)) = reader.take::<(u64, WireReply)>()? {
            if let Some(sender) = waiting.borrow().get(&number) {
                let _ = sender.send(reply);
            }
        }
    }
}

#[test]
fn a_store_that_hangs_up_at_the_latest_kind_of_request_is_called_too_old() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    tokio::task::LocalSet::new().block_on(&runtime, async {
        let (key, listener) =
            (Key([1; 16]), tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        spawn_local(async move {
            let stream = listener.accept().await.unwrap().0;
            let (mut reader, _writer) = channel::admit(stream, key).await.unwrap();
            reader.fill().await
        });
        let opened =
            EmbeddedConnection::open(stream, "", Rc::new(Caller { key, is_visitor: false }));
        assert_eq!(opened.await.err().map(|it| it.to_string()), Some(TOO_OLD.into()));
    });
}
