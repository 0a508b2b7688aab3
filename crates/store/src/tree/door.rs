//! Chooses a server's gateway: the first of its ranks to bind an abstract Unix socket, the *door*.
//!
//! The kernel frees the name when its holder ends. If the holder is paused, the others go on to the
//! next name. Only holders of the key can work the names out, or are served.

use std::io::{self, ErrorKind};
use std::rc::Rc;
use std::time::Duration;

use graywire_wire::Key;
use tokio::net::{UnixListener, UnixStream};

use super::patience::within;
use crate::backend::Backend;
use crate::embedded::{EmbeddedConnection, Listener, Post, PostSlot};
use crate::seal::derive;

pub struct Doors {
    key: Key,
    pub post: PostSlot,
}

impl Doors {
    /// Those of the ranks that are in one `place`.
    pub fn new(key: Key, place: &str) -> Self {
        Self { key: derive(key, "store door", place.as_bytes()), post: PostSlot::default() }
    }

    /// A gateway that can reach the store, or `None` if this process is to do that.
    pub async fn find(
        &self,
        may_serve: bool,
        mut patience: Duration,
    ) -> Option<EmbeddedConnection> {
        let (mut number, mut has_failed) = (0_u64, false);
        while self.post.borrow().is_none() {
            let name =
                format!("\0graywire-{:016x}", self.key.tag("name", &[&number.to_le_bytes()]));
            match UnixListener::bind(&name) {
                Err(error) if error.kind() == ErrorKind::AddrInUse => {}
                bound => {
                    let post = |it| Post { key: self.key, listeners: vec![Listener::Local(it)] };
                    self.post.send_replace(bound.ok().filter(|_| may_serve).map(post).map(Rc::new));
                    break;
                }
            }
            match within(&mut patience, self.knock(&name)).await {
                // A gateway that runs has the same network as this process, and is left to search.
                Ok(gateway) => match within(&mut patience, gateway.ping()).await {
                    Ok(_) => return Some(gateway),
                    Err(_) => has_failed = false,
                },
                // The holder may just have ended, and the name is then free.
                Err(error) if error.kind() != ErrorKind::TimedOut && !has_failed => {
                    has_failed = true
                }
                _ => (number, has_failed) = (number + 1, false),
            }
        }
        None
    }

    async fn knock(&self, name: &str) -> io::Result<EmbeddedConnection> {
        EmbeddedConnection::greet(UnixStream::connect(name).await?, self.key).await
    }
}
