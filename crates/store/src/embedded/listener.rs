//! Accepts connections to the embedded store or to a relay, and keeps strangers from using up its
//! descriptors.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select_all;
use graywire_wire::Key;
use rustix::io::Errno;
use rustix::net::sockopt;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::{TcpListener, UnixListener};
use tokio::sync::watch;
use tokio::task::{AbortHandle, spawn_local, yield_now};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::channel::{self, ChannelReader, ChannelWriter, Stream};

/// How long a connection may stay without proving that it holds the key.
const GREETING_PATIENCE: Duration = Duration::from_secs(10);
/// A client whose machine has answered nothing for about ten of these is no longer counted.
const KEEPALIVE: Duration = Duration::from_secs(60);
/// How long a connection is given to prove the key, however many others are waiting for its place.
const LEAST_GREETING: Duration = Duration::from_millis(100);
/// The descriptors that a process needs besides those of its clients.
const SPARE_DESCRIPTORS: u64 = 32;

/// Raises the soft limit on descriptors to the hard one, and checks that it is enough for `clients`.
pub fn make_room(clients: usize) -> io::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    match descriptors() {
        limit if limit < clients as u64 + SPARE_DESCRIPTORS => Err(io::Error::other(format!(
            "a store for {clients} ranks needs a descriptor for each, and at times two, but may open only \
             {limit}; raise the hard limit on open files (ulimit -Hn) to {}",
            2 * (clients as u64 + SPARE_DESCRIPTORS)
        ))),
        _ => Ok(()),
    }
}

fn descriptors() -> u64 {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX)
}

pub fn listen(address: SocketAddr) -> io::Result<std::net::TcpListener> {
    let listener = std::net::TcpListener::bind(address)?;
    // A whole job connects at once. The kernel caps this at what it allows.
    rustix::net::listen(&listener, i32::from(i16::MAX))?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

/// The connections that have not proved the key, the oldest first, and when each came.
type Unproved = RefCell<BTreeMap<u64, (Instant, AbortHandle)>>;

/// What serves those who have proved the key.
pub trait Host: 'static {
    async fn serve(&self, reader: ChannelReader, writer: ChannelWriter);

    /// Takes note that a connection could not be accepted, for want of more than `limit` descriptors.
    fn handle_shortage(&self, limit: u64);
}

pub enum Listener {
    Network(TcpListener),
    Local(UnixListener),
}

impl Listener {
    pub fn all(listeners: Vec<std::net::TcpListener>) -> io::Result<Vec<Self>> {
        let adopt = |it: std::net::TcpListener| {
            it.set_nonblocking(true).and_then(|()| TcpListener::from_std(it)).map(Self::Network)
        };
        listeners.into_iter().map(adopt).collect()
    }

    async fn accept(&self) -> io::Result<Stream> {
        let stream = match self {
            Self::Local(listener) => return Ok(listener.accept().await?.0.into()),
            Self::Network(listener) => listener.accept().await?.0,
        };
        stream.set_nodelay(true)?;
        sockopt::set_socket_keepalive(&stream, true)?;
        sockopt::set_tcp_keepidle(&stream, KEEPALIVE)?;
        sockopt::set_tcp_keepintvl(&stream, KEEPALIVE)?;
        Ok(stream.into())
    }
}

/// Where callers are taken, and the key that they must prove. It has at least one listener.
pub struct Post {
    pub key: Key,
    pub listeners: Vec<Listener>,
}

/// A post that a process may come to hold, and give up.
pub type PostSlot = watch::Sender<Option<Rc<Post>>>;

impl Post {
    pub async fn accept(&self, host: &Rc<impl Host>, most_unproved: usize) -> Infallible {
        let (mut listeners, key) = (Vec::from_iter(&self.listeners), self.key);
        let (unproved, mut number) = (Rc::<Unproved>::default(), 0);
        let most_unproved = most_unproved.min(descriptors() as usize / 2);
        loop {
            while unproved.borrow().len() >= most_unproved {
                evict(&unproved).await;
            }
            // So that a flood at one address does not starve the others.
            listeners.rotate_left(1);
            match select_all(listeners.iter().map(|it| Box::pin(it.accept()))).await.0 {
                Ok(stream) => {
                    number += 1;
                    let (host, waiting) = (host.clone(), unproved.clone());
                    let task = spawn_local(async move {
                        let admitted =
                            timeout(GREETING_PATIENCE, channel::admit(stream, key)).await;
                        waiting.borrow_mut().remove(&number);
                        if let Ok(Ok((reader, writer))) = admitted {
                            host.serve(reader, writer).await;
                        }
                    });
                    unproved.borrow_mut().insert(number, (Instant::now(), task.abort_handle()));
                }
                Err(_) if !unproved.borrow().is_empty() => evict(&unproved).await,
                Err(error) => {
                    if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) {
                        host.handle_shortage(descriptors());
                    }
                    sleep(Duration::from_millis(10)).await;
                }
            }
        }
    }
}

/// Closes the oldest connection that has not proved the key, or waits until that has had its chance.
async fn evict(unproved: &Unproved) {
    let Some(due) = unproved.borrow().values().next().map(|(came, _)| *came + LEAST_GREETING)
    else {
        return;
    };
    if Instant::now() < due {
        return sleep_until(due.min(Instant::now() + LEAST_GREETING / 10)).await;
    }
    unproved.borrow_mut().pop_first().inspect(|(_, (_, task))| task.abort());
    yield_now().await;
}
