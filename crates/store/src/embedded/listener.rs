//! Accepts connections to the embedded store, and keeps strangers from using up its descriptors.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select_all;
use rustix::io::Errno;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpListener;
use tokio::task::{AbortHandle, spawn_local, yield_now};
use tokio::time::{Instant, sleep, sleep_until};

use super::service::Service;

/// How long a connection is given to prove the key, however many others are waiting for its place.
const LEAST_GREETING: Duration = Duration::from_millis(100);
/// The most connections that may have yet to prove it: twice those of the largest job as it starts.
const MOST_UNPROVED: u64 = 8192;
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

pub async fn accept(
    service: &Rc<Service>,
    listeners: Vec<std::net::TcpListener>,
) -> io::Result<Infallible> {
    let listeners = listeners.into_iter().map(TcpListener::from_std);
    let mut listeners = listeners.collect::<io::Result<Vec<_>>>()?;
    let (unproved, mut number) = (Rc::<Unproved>::default(), 0);
    let most_unproved = MOST_UNPROVED.min(descriptors() / 2) as usize;
    loop {
        while unproved.borrow().len() >= most_unproved {
            evict(&unproved).await;
        }
        // So that a flood at one address does not starve the others.
        listeners.rotate_left(1);
        let (accepted, ..) = select_all(listeners.iter().map(|it| Box::pin(it.accept()))).await;
        match accepted {
            Ok((stream, _)) => {
                number += 1;
                let (service, waiting) = (service.clone(), unproved.clone());
                let task = spawn_local(async move {
                    let admitted = service.admit(stream).await;
                    waiting.borrow_mut().remove(&number);
                    if let Ok((reader, writer)) = admitted {
                        service.serve(reader, writer).await;
                    }
                });
                unproved.borrow_mut().insert(number, (Instant::now(), task.abort_handle()));
            }
            Err(_) if !unproved.borrow().is_empty() => evict(&unproved).await,
            Err(error) => {
                if matches!(Errno::from_io_error(&error), Some(Errno::MFILE | Errno::NFILE)) {
                    service.handle_shortage(descriptors());
                }
                sleep(Duration::from_millis(10)).await;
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
