//! Keeps a client's [`History`] and the store in step: checks each new connection, gives the store back what it
//! has lost, follows the log, and delivers appends.

use std::cell::{Cell, RefCell};
use std::collections::HashSet;
use std::convert::Infallible;
use std::io;
use std::ops::ControlFlow::{Break, Continue};
use std::time::Duration;

use futures_util::future::try_join_all;
use graywire_wire::Key;
use tokio::sync::{Notify, watch};
use tokio::time::sleep;

use crate::audience::EVERYONE;
use crate::backend::{Backend, Cursor, Purpose, StoreEntry};
use crate::history::{Distrusted, History, Notice, Output, Reader, Role};
use crate::route::{Link, Route};
use crate::seal::{Keyspace, tag_of};
use crate::session::Session;
use crate::shelf;

/// The most entries that are sent without waiting for an answer.
const BATCH: usize = 64;
/// How long to leave alone a store that belongs to another job.
const SHUN: Duration = Duration::from_secs(1);

pub type OnEntry = Box<dyn FnMut(Vec<u8>) + Send>;
pub type OnNotice = Box<dyn FnMut(Notice) + Send>;

/// Tells whether a store's history is one that had ended before this job's began.
#[derive(Clone, Copy)]
pub struct Screen {
    /// Is shown an entry of the client's charter, and the store's other value for it.
    pub is_earlier_run: fn(&[u8], &[u8]) -> bool,
    /// What the names of the log's entries begin with that can show a fork.
    pub prefix: &'static str,
    /// Is shown those that only the client has, and those that only the store has.
    pub is_earlier_branch: fn(Vec<Vec<u8>>, Vec<Vec<u8>>) -> bool,
}

pub struct Replica {
    key: Key,
    keyspace: Keyspace,
    /// The number of the [`shelf`] that it has read from.
    shelf: Cell<Option<u64>>,
    history: RefCell<History>,
    changed: watch::Sender<()>,
    on_entry: RefCell<OnEntry>,
    pub on_notice: RefCell<OnNotice>,
    pub screen: Cell<Option<Screen>>,
}

impl From<Distrusted> for io::Error {
    fn from(_: Distrusted) -> Self {
        Self::new(
            io::ErrorKind::PermissionDenied,
            "the store has another history than this process",
        )
    }
}

impl Replica {
    pub fn new(key: Key, on_entry: OnEntry) -> Self {
        Self {
            key,
            keyspace: Keyspace::log(key),
            shelf: Cell::new(None),
            history: RefCell::new(History::new(Keyspace::log(key))),
            changed: watch::Sender::new(()),
            on_entry: RefCell::new(on_entry),
            on_notice: RefCell::new(Box::new(drop)),
            screen: Cell::new(None),
        }
    }

    /// Changes the history, and passes on what comes of that.
    pub fn update<T>(&self, change: impl FnOnce(&mut History) -> T) -> T {
        let mut history = self.history.borrow_mut();
        let result = change(&mut history);
        while let Some(output) = history.poll_output() {
            match output {
                Output::Entry(value) => self.on_entry.borrow_mut()(value),
                Output::Notice(notice) => self.on_notice.borrow_mut()(notice),
            }
        }
        self.changed.send_replace(());
        result
    }

    pub async fn until(&self, is_so: impl Fn(&History) -> bool) {
        let _ = self.changed.subscribe().wait_for(|()| is_so(&self.history.borrow())).await;
    }

    /// Serves one connection after another. Appends are sent only if still unread after `hedge`.
    pub async fn follow<B: Backend>(&self, session: &Session<B>, hedge: Duration) -> Infallible {
        let (reader, prefix) = (RefCell::new(Reader::default()), self.keyspace.prefix(""));
        let serve = async |backend: &Route<B>| {
            self.check_shelf(backend).await?;
            let lost_names = self.check_directory(backend).await?;
            let (known, first_batch) = (self.history.borrow().length(), Notify::new());
            let write = async {
                first_batch.notified().await;
                let lost = self.history.borrow().unconfirmed(&reader.borrow(), known);
                self.refill(backend, &lost, &lost_names).await?;
                session.trust();
                self.write(session, backend, hedge).await
            };
            let cursor = reader.borrow().cursor;
            let read = backend.watch((&prefix, session.readers()), cursor, |batch| {
                let read = self.update(|it| it.handle_batch(&mut reader.borrow_mut(), batch));
                first_batch.notify_one();
                if read.is_ok() { Continue(()) } else { Break(()) }
            });
            tokio::select! {
                biased;
                ended = read => Err(ended.err().unwrap_or_else(|| Distrusted.into())),
                ended = write => ended,
            }
        };
        let serve_or_shun = async |backend: &Route<B>| {
            let Err(error): io::Result<Infallible> = serve(backend).await;
            if error.kind() == io::ErrorKind::PermissionDenied {
                session.distrust();
                sleep(SHUN).await;
            }
            Err(error)
        };
        session.retry_untrusted(serve_or_shun).await
    }

    /// Fails if the store's history is to be set aside, or if this client's has been.
    async fn check_shelf(&self, backend: &Route<impl Backend>) -> io::Result<()> {
        let Some(screen) = self.screen.get() else {
            let number = backend.link.tag_of(shelf::NUMBER).await?;
            let is_guest = self.history.borrow().role == Role::Guest;
            if !is_guest && self.shelf.get().is_some_and(|it| Some(it) < number) {
                self.update(|history| history.tell(Notice::Outdated));
                return Err(Distrusted.into());
            }
            self.shelf.set(number);
            return Ok(());
        };
        let judged = tokio::try_join!(
            self.has_earlier_run(backend, screen),
            self.has_earlier_branch(backend, screen)
        )?;
        if judged == (false, false) {
            return Ok(());
        }
        // It is for the ranks that reach the store itself to do.
        if !self.update(History::handle_loss)? || matches!(*backend.link, Link::Relay(_)) {
            return Err(Distrusted.into());
        }
        // The next shelf is filled first, so that no other job can take that.
        let entries = self.update(|history| [history.log(), &history.directory()].concat());
        let mut rest = &entries[..];
        while !rest.is_empty() {
            let batch = &rest[..rest.len().min(BATCH)];
            rest = &rest[backend.link.put_some(batch, Purpose::NextShelf).await?..];
        }
        backend.link.put(&shelf::last_entry(self.key), Purpose::Refill).await?;
        self.update(|history| history.tell(Notice::Refilled(entries.len())));
        Err(io::Error::other("it had an earlier history of the job"))
    }

    async fn has_earlier_run(
        &self,
        backend: &Route<impl Backend>,
        screen: Screen,
    ) -> io::Result<bool> {
        let (directory, charter) =
            (Keyspace::directory(self.key), self.history.borrow().charter.clone());
        for entry in charter {
            if backend.link.tag_of(&entry.key).await?.is_some_and(|it| it != tag_of(&entry.value))
                && let Some(own) = directory.value(&entry)
                && let Some(stored) = values(backend, directory, &entry.key).await?.iter().next()
                && (screen.is_earlier_run)(&own, stored)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn has_earlier_branch(
        &self,
        backend: &Route<impl Backend>,
        screen: Screen,
    ) -> io::Result<bool> {
        let prefix = self.keyspace.prefix(screen.prefix);
        let is_shown = |it: &&StoreEntry| it.key.starts_with(&prefix);
        let own = Vec::from_iter(self.history.borrow().log().iter().filter(is_shown).cloned());
        let Some(last) = own.last() else { return Ok(false) };
        if backend.link.tag_of(&last.key).await? == Some(tag_of(&last.value)) {
            return Ok(false);
        }
        // Another run's log is no branch of this one's.
        for entry in self.update(|history| history.charter.clone()) {
            if backend.link.tag_of(&entry.key).await?.is_some_and(|it| it != tag_of(&entry.value)) {
                return Ok(false);
            }
        }
        let own = HashSet::from_iter(own.iter().filter_map(|it| self.keyspace.value(it)));
        let stored = values(backend, self.keyspace, &prefix).await?;
        Ok((screen.is_earlier_branch)(
            Vec::from_iter(&own - &stored),
            Vec::from_iter(&stored - &own),
        ))
    }

    /// The directory entries that the store has lost.
    async fn check_directory(&self, backend: &Route<impl Backend>) -> io::Result<Vec<StoreEntry>> {
        let entries = self.history.borrow().directory();
        let tags =
            try_join_all(entries.iter().map(|entry| backend.link.tag_of(&entry.key))).await?;
        let mut lost = Vec::new();
        for (entry, tag) in entries.into_iter().zip(tags) {
            match tag {
                None => lost.push(entry),
                Some(tag) if tag != tag_of(&entry.value) => self.handle_rival(&entry)?,
                Some(_) => {}
            }
        }
        Ok(lost)
    }

    /// Takes note that another value stands in the place of `entry`. If that is a keeper's claim, the process
    /// which took it finds out from the charter and the log.
    fn handle_rival(&self, entry: &StoreEntry) -> Result<(), Distrusted> {
        self.update(|history| match history.charter.contains(entry) {
            true => Err(history.handle_other_job()),
            false => history.handle_loss().map(drop),
        })
    }

    /// The log goes first, so that whoever finds the charter can learn from the log what has happened since.
    async fn refill(
        &self,
        backend: &Route<impl Backend>,
        mut log: &[StoreEntry],
        directory: &[StoreEntry],
    ) -> io::Result<()> {
        let count = log.len() + directory.len();
        if count == 0 || !self.update(History::handle_loss)? {
            return Ok(());
        }
        while !log.is_empty() {
            log = &log[backend.put_some(&log[..log.len().min(BATCH)], Purpose::Refill).await?..];
        }
        for entry in directory {
            if backend.link.put(entry, Purpose::Refill).await? != entry.value {
                self.handle_rival(entry)?;
            }
        }
        self.update(|history| history.tell(Notice::Refilled(count)));
        Ok(())
    }

    async fn write<B: Backend>(
        &self,
        session: &Session<B>,
        backend: &Route<B>,
        hedge: Duration,
    ) -> io::Result<Infallible> {
        let mut sent = HashSet::new();
        loop {
            let is_due = |entry: &&StoreEntry| !sent.contains(&entry.key);
            self.until(|history| history.outbox().any(|it| is_due(&it))).await;
            if !hedge.is_zero() {
                sleep(hedge).await;
            }
            let batch: Vec<_> =
                self.history.borrow().outbox().filter(is_due).take(BATCH).cloned().collect();
            session.expect_answer();
            let done = tokio::select! {
                biased;
                () = self.until(|history| batch.iter().all(|it| history.is_logged(it))) => 0,
                done = backend.put_some(&batch, Purpose::New) => done?,
            };
            sent.extend(batch.into_iter().take(done).map(|entry| entry.key));
        }
    }
}

/// What the store has now under the keys that begin with `prefix`.
async fn values(
    backend: &Route<impl Backend>,
    keyspace: Keyspace,
    prefix: &str,
) -> io::Result<HashSet<Vec<u8>>> {
    let mut values = HashSet::new();
    let first_batch = backend.watch((prefix, &EVERYONE), Cursor::default(), |batch| {
        values.extend(batch.entries.iter().filter_map(|it| keyspace.value(it)));
        Break(())
    });
    first_batch.await.map(|()| values)
}
