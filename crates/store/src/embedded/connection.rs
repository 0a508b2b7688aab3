//! The client's end of a connection to the embedded store.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::ops::ControlFlow;
use std::rc::Rc;

use bytes::Bytes;
use graywire_wire::Key;
use tokio::net::TcpStream;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::{JoinHandle, spawn_local};

use super::channel::{self, Reader, Writer};
use super::{Identity, Reply, Request, invalid};
use crate::backend::{Backend, Entry};

pub struct Context {
    key: Key,
    /// The first store met. One that has lost its file could decide differently what that one had
    /// decided already, so no other is accepted.
    identity: OnceCell<Identity>,
}

impl From<Key> for Context {
    fn from(key: Key) -> Self {
        Self { key, identity: OnceCell::new() }
    }
}

/// Where the replies to each open request go. It is emptied when the connection fails.
type Waiting = RefCell<BTreeMap<u64, UnboundedSender<Reply>>>;

pub struct Connection {
    requests: UnboundedSender<(u64, Request)>,
    requests_made: Cell<u64>,
    waiting: Rc<Waiting>,
    pump: JoinHandle<()>,
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.pump.abort();
    }
}

/// A request whose replies are still wanted.
struct Exchange<'a> {
    connection: &'a Connection,
    number: u64,
    is_watch: bool,
    replies: UnboundedReceiver<Reply>,
}

impl Exchange<'_> {
    async fn reply(&mut self) -> io::Result<Reply> {
        self.replies.recv().await.ok_or_else(closed)
    }
}

impl Drop for Exchange<'_> {
    fn drop(&mut self) {
        self.connection.waiting.borrow_mut().remove(&self.number);
        if self.is_watch {
            let _ = self.connection.requests.send((self.number, Request::Cancel));
        }
    }
}

fn closed() -> io::Error {
    io::Error::new(io::ErrorKind::ConnectionAborted, "the connection was closed")
}

impl Connection {
    fn send(&self, request: Request) -> io::Result<Exchange<'_>> {
        let number = self.requests_made.replace(self.requests_made.get() + 1);
        let is_watch = matches!(request, Request::Watch { .. });
        self.requests.send((number, request)).map_err(|_| closed())?;
        let (sender, replies) = unbounded_channel();
        self.waiting.borrow_mut().insert(number, sender);
        Ok(Exchange { connection: self, number, is_watch, replies })
    }
}

impl Backend for Connection {
    type Context = Context;

    async fn open(stream: TcpStream, context: Rc<Context>) -> io::Result<Self> {
        let (reader, writer, identity) = channel::greet(stream, context.key).await?;
        if *context.identity.get_or_init(|| identity) != identity {
            return Err(invalid("the store has lost its file, and with it the job's history"));
        }
        let (requests, queued) = unbounded_channel();
        let waiting = Rc::<Waiting>::default();
        let shared = waiting.clone();
        let pump = spawn_local(async move {
            let Err(error) = tokio::try_join!(read(reader, &shared), write(writer, queued));
            tracing::debug!(%error, "the connection to the store ended");
            shared.take();
        });
        Ok(Self { requests, requests_made: Cell::new(0), waiting, pump })
    }

    async fn ping(&self) -> io::Result<()> {
        self.send(Request::Ping)?.reply().await.map(drop)
    }

    async fn put(&self, entry: &Entry) -> io::Result<Bytes> {
        match self.send(Request::Put(entry.clone()))?.reply().await? {
            Reply::Standing(value) => Ok(value),
            _ => Err(invalid("a put was answered as something else")),
        }
    }

    async fn put_some(&self, entries: &[Entry]) -> io::Result<usize> {
        let sent = entries.iter().map(|entry| self.send(Request::Put(entry.clone())));
        for mut exchange in sent.collect::<io::Result<Vec<_>>>()? {
            exchange.reply().await?;
        }
        Ok(entries.len())
    }

    async fn watch(
        &self,
        prefix: &str,
        after: u64,
        mut sink: impl FnMut(u64, Vec<Entry>) -> ControlFlow<()>,
    ) -> io::Result<()> {
        let mut exchange = self.send(Request::Watch { prefix: prefix.into(), after })?;
        let mut batch = Vec::new();
        while let Reply::Entries { entries, reached } = exchange.reply().await? {
            batch.extend(entries);
            if reached.is_some_and(|reached| sink(reached, std::mem::take(&mut batch)).is_break()) {
                return Ok(());
            }
        }
        Err(invalid("a watch was answered as something else"))
    }
}

async fn read(mut reader: Reader, waiting: &Waiting) -> io::Result<Infallible> {
    loop {
        reader.fill().await?;
        while let Some((number, reply)) = reader.take::<(u64, Reply)>()? {
            if let Some(sender) = waiting.borrow().get(&number) {
                let _ = sender.send(reply);
            }
        }
    }
}

async fn write(
    mut writer: Writer,
    mut queued: UnboundedReceiver<(u64, Request)>,
) -> io::Result<Infallible> {
    loop {
        writer.push(&queued.recv().await.ok_or_else(closed)?).await?;
        if queued.is_empty() {
            writer.flush().await?;
        }
    }
}
