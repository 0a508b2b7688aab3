//! How often a session dials, by a controlled clock.

use std::cell::Cell;
use std::net::TcpListener;
use std::ops::ControlFlow;

use bytes::Bytes;
use tokio::net::TcpStream;

use super::*;
use crate::backend::{Batch, Cursor, Purpose, Status, StoreEntry};
use crate::backoff::Crowd;
use crate::resolver::Resolver;

#[derive(Default)]
struct Store {
    is_refusing: bool,
    dials: Cell<u32>,
    arrivals: Notify,
}

/// A connection that answers nothing.
struct Mute(Rc<Store>);

impl Backend for Mute {
    type Context = Store;

    async fn open(_: TcpStream, _: &str, store: Rc<Store>) -> io::Result<Self> {
        store.dials.update(|it| it + 1);
        if store.is_refusing {
            Err(io::ErrorKind::ConnectionRefused.into())
        } else {
            Ok(Self(store))
        }
    }

    fn arrivals(&self) -> &Notify {
        &self.0.arrivals
    }

    async fn ping(&self) -> io::Result<Status> {
        std::future::pending().await
    }

    async fn tag_of(&self, _: &str) -> io::Result<Option<u64>> {
        unreachable!()
    }

    async fn put(&self, _: &StoreEntry, _: Purpose) -> io::Result<Bytes> {
        unreachable!()
    }

    async fn put_some(&self, _: &[StoreEntry], _: Purpose) -> io::Result<usize> {
        unreachable!()
    }

    async fn watch(
        &self,
        _: &str,
        _: Cursor,
        _: impl FnMut(Batch) -> ControlFlow<()>,
    ) -> io::Result<()> {
        unreachable!()
    }
}

/// Keeps a session with `store` until `test` ends.
async fn maintain_during(store: &Rc<Store>, clients: u32, test: impl Future<Output = ()>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let given = vec![listener.local_addr().unwrap().to_string()];
    let resolver = Resolver::start(&given, Arc::new(|_| Vec::new())).unwrap();
    let dialer = Dialer::<Mute>::new(given, Crowd(clients), resolver, store.clone());
    let session = Session::new(dialer, Arc::new(IdleTimer::new()));
    tokio::select! {
        _ = session.maintain(drop) => {}
        () = test => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_job_dials_no_more_than_it_would_ping() {
    let store = Rc::new(Store { is_refusing: true, ..Store::default() });
    maintain_during(&store, 4096, sleep(Duration::from_secs(5))).await;
    assert!((1..=12).contains(&store.dials.get()), "{} dials", store.dials.get());
}

#[tokio::test(start_paused = true)]
async fn a_connection_is_hedged_only_once_its_bytes_have_stopped() {
    let store = Rc::new(Store::default());
    let until_dialled = async |count| {
        while store.dials.get() < count {
            sleep(ALERT / 100).await;
        }
    };
    let test = async {
        until_dialled(1).await;
        for _ in 0..50 {
            store.arrivals.notify_waiters();
            sleep(ALERT / 2).await;
        }
        assert_eq!(store.dials.get(), 1);
        until_dialled(2).await;
    };
    maintain_during(&store, 8, test).await;
}
