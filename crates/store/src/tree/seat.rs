//! Chooses a section's head: the gateway that has claimed its latest *seat* in the directory.
//!
//! A gateway asks the store who that is, and then hangs up. If the head does not answer, the gateway
//! claims the next seat. One that loses its connection calls the same head first.
//! Seats are not given back to a store that loses them, but claimed anew.

use std::cell::RefCell;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::ops::ControlFlow::Break;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::TryFutureExt;
use futures_util::future::select_ok;
use graywire_wire::Key;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::time::sleep;

use super::patience::within;
use crate::audience::Readers;
use crate::backend::{Backend, Cursor, Purpose, StoreEntry};
use crate::embedded::{EmbeddedConnection, Listener, Post, PostSlot, random};
use crate::seal::{Keyspace, derive};

/// Opens a listener on each of the addresses at which other servers can reach this process.
pub type Listen = Arc<dyn Fn() -> io::Result<Vec<TcpListener>> + Send + Sync>;

pub struct Seats {
    key: Key,
    /// What the names of this section's begin with. A number follows.
    prefix: String,
    listen: Listen,
    pub post: PostSlot,
    /// The head that this process last reached, and whether it has answered every call since.
    last: RefCell<Option<(Head, bool)>>,
}

/// What a seat says of its holder.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Head {
    /// Its key derives from this, so whoever has the addresses next is not taken for it.
    nonce: [u8; 16],
    addresses: Vec<SocketAddr>,
}

/// A seat's number, and its holder unless the entry has been tampered with.
type Seat = (u64, Option<Head>);

impl Seats {
    pub fn new(key: Key, section: &Readers, listen: Listen) -> Self {
        let prefix = format!("seat/{}-{}/", section.start(), section.end());
        Self { key, prefix, listen, post: PostSlot::default(), last: RefCell::default() }
    }

    /// The last head, if it still runs and holds its post. It may have lost the store.
    pub async fn recall(&self, mut patience: Duration) -> Option<EmbeddedConnection> {
        let (head, _) = self.last.borrow().clone().filter(|(_, has_answered)| *has_answered)?;
        let call = call(&head.addresses, self.key_of(&head), patience);
        let connection = within(&mut patience, call).await.ok();
        self.last.replace(Some((head, connection.is_some())));
        connection
    }

    /// A head that can reach the store, or `None` if this process is to keep its own connection.
    /// The `patience` doubles whenever it runs out.
    pub async fn find(
        &self,
        store: &impl Backend,
        may_serve: bool,
        patience: &mut Duration,
    ) -> io::Result<Option<EmbeddedConnection>> {
        let (mut number, mut holder) = within(patience, self.latest(store)).await?;
        loop {
            if let Some(head) = holder {
                let key = self.key_of(&head);
                if self.post.borrow().as_ref().is_some_and(|own| own.key.0 == key.0) {
                    return Ok(None);
                }
                self.post.send_replace(None);
                let has_failed = self.last.take() == Some((head.clone(), false));
                let call = call(&head.addresses, key, *patience);
                let reach = call.and_then(async |it| it.ping().await.map(|_| it));
                if !has_failed && let Ok(connection) = within(patience, reach).await {
                    self.last.replace(Some((head, true)));
                    return Ok(Some(connection));
                }
            }
            let Some(Ok((post, own))) = may_serve.then(|| self.stand()) else { return Ok(None) };
            self.post.send_replace(Some(Rc::new(post)));
            (number, holder) = match within(patience, self.claim(store, number + 1, &own)).await {
                Ok(seat) => seat,
                Err(error) if error.kind() == io::ErrorKind::TimedOut => return Err(error),
                // A store that takes no writes can still be read, and says what is wrong with it.
                Err(_) => return Ok(None),
            };
        }
    }

    fn key_of(&self, head: &Head) -> Key {
        derive(self.key, "store seat", &head.nonce)
    }

    fn stand(&self) -> io::Result<(Post, Head)> {
        let listeners = (self.listen)()?;
        listeners.first().ok_or(io::ErrorKind::AddrNotAvailable)?;
        let addresses = listeners.iter().map(|it| it.local_addr()).collect::<Result<_, _>>()?;
        let head = Head { nonce: random()?, addresses };
        Ok((Post { key: self.key_of(&head), listeners: Listener::all(listeners)? }, head))
    }

    async fn latest(&self, store: &impl Backend) -> io::Result<Seat> {
        let (prefix, mut latest) = (Keyspace::directory(self.key).prefix(&self.prefix), None);
        let read = store.watch(&prefix, Cursor::default(), |batch| {
            latest = batch.entries.iter().filter_map(|it| self.read(it)).max_by_key(|it| it.0);
            Break(())
        });
        read.await.map(|()| latest.unwrap_or_default())
    }

    async fn claim(&self, store: &impl Backend, number: u64, own: &Head) -> io::Result<Seat> {
        let value = postcard::to_stdvec(own).map_err(io::Error::other)?;
        let entry = Keyspace::directory(self.key).seal(&format!("{}{number}", self.prefix), &value);
        let entry = entry.map_err(io::Error::other)?;
        let value = store.put(&entry, Purpose::Seat).await?;
        Ok(self.read(&StoreEntry { value, ..entry }).unwrap_or((number, None)))
    }

    fn read(&self, entry: &StoreEntry) -> Option<Seat> {
        let directory = Keyspace::directory(self.key);
        let name = directory.name(&entry.key)?;
        let value = directory.open(name, &entry.value).unwrap_or_default();
        Some((name.strip_prefix(&self.prefix)?.parse().ok()?, postcard::from_bytes(&value).ok()))
    }
}

/// Tries a head's addresses, begun one after another within `span`, until it answers at one.
async fn call(
    addresses: &[SocketAddr],
    key: Key,
    span: Duration,
) -> io::Result<EmbeddedConnection> {
    if addresses.is_empty() {
        return Err(io::ErrorKind::AddrNotAvailable.into());
    }
    let attempts = (0..).zip(addresses).map(|(turn, address)| {
        Box::pin(async move {
            if turn > 0 {
                sleep(span * turn / (2 * addresses.len() as u32)).await;
            }
            let stream = TcpStream::connect(address).await?;
            stream.set_nodelay(true)?;
            EmbeddedConnection::greet(stream, key).await
        })
    });
    Ok(select_ok(attempts).await?.0)
}
