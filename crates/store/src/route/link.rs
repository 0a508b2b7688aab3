//! One connection, to the store or to a relay. Both give the same answers.

use std::io;
use std::ops::ControlFlow;
use std::rc::Rc;

use bytes::Bytes;
use tokio::net::TcpStream;
use tokio::sync::Notify;

use crate::audience::Readers;
use crate::backend::{Backend, Batch, Cursor, Purpose, Status, StoreEntry};
use crate::embedded::EmbeddedConnection;

pub enum Link<B> {
    Store(B),
    /// A relay speaks the embedded store's protocol, whichever store is behind it.
    Relay(EmbeddedConnection),
}

macro_rules! either {
    ($link:expr, $it:ident => $call:expr) => {
        match $link {
            Link::Store($it) => $call,
            Link::Relay($it) => $call,
        }
    };
}

impl<B: Backend> Backend for Link<B> {
    type Context = B::Context;

    async fn open(stream: TcpStream, endpoint: &str, context: Rc<B::Context>) -> io::Result<Self> {
        B::open(stream, endpoint, context).await.map(Self::Store)
    }

    fn arrivals(&self) -> &Notify {
        either!(self, it => it.arrivals())
    }

    fn narrow(&self, readers: Readers) {
        either!(self, it => it.narrow(readers))
    }

    async fn ping(&self) -> io::Result<Status> {
        either!(self, it => it.ping().await)
    }

    async fn tag_of(&self, key: &str) -> io::Result<Option<u64>> {
        either!(self, it => it.tag_of(key).await)
    }

    async fn put(&self, entry: &StoreEntry, purpose: Purpose) -> io::Result<Bytes> {
        either!(self, it => it.put(entry, purpose).await)
    }

    async fn put_some(&self, entries: &[StoreEntry], purpose: Purpose) -> io::Result<usize> {
        either!(self, it => it.put_some(entries, purpose).await)
    }

    async fn watch(
        &self,
        prefix: &str,
        after: Cursor,
        sink: impl FnMut(Batch) -> ControlFlow<()>,
    ) -> io::Result<()> {
        either!(self, it => it.watch(prefix, after, sink).await)
    }
}
