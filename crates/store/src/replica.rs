//! Keeps a client's [`History`] and the store in step: checks each new connection, gives the store back what it
//! has lost, follows the log, and delivers appends.

use std::cell::RefCell;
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
use crate::history::{Distrusted, History, Notice, Output, Reader};
use crate::route::Route;
use crate::seal::{Keyspace, tag_of};
use crate::session::Session;

/// The most entries that are sent without waiting for an answer.
const BATCH: usize = 64;
/// How long to leave alone a store that belongs to another job.
const SHUN: Duration = Duration::from_secs(1);

pub type OnEntry = Box<dyn FnMut(Vec<u8>) + Send>;
pub type OnNotice = Box<dyn FnMut(Notice) + Send>;

/// Is shown some of a store's entries, and says whether they are of a history that this job has left behind.
pub type Screen = Box<dyn Fn(&[Vec<u8>]) -> bool + Send>;

pub struct Replica {
    keyspace: Keyspace,
    history: RefCell<History>,
    changed: watch::Sender<()>,
    on_entry: RefCell<OnEntry>,
    pub on_notice: RefCell<OnNotice>,
    /// With what the names of its entries begin with.
    pub screen: RefCell<Option<(String, Screen)>>,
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
            keyspace: Keyspace::log(key),
            history: RefCell::new(History::new(Keyspace::log(key))),
            changed: watch::Sender::new(()),
            on_entry: RefCell::new(on_entry),
            on_notice: RefCell::new(Box::new(drop)),
            screen: RefCell::new(None),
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

    /// The directory entries that the store has lost. The charter comes first, and then the latest claim, so
    /// that nobody takes this process's claims for those of a job that has yet to begin.
    async fn check_directory(&self, backend: &Route<impl Backend>) -> io::Result<Vec<StoreEntry>> {
        let entries: Vec<_> = {
            let history = self.history.borrow();
            history.charter.iter().chain(history.claims.iter().rev()).cloned().collect()
        };
        let tags =
            try_join_all(entries.iter().map(|entry| backend.link.tag_of(&entry.key))).await?;
        let (mut lost, mut has_rival) = (Vec::new(), false);
        for (entry, tag) in entries.into_iter().zip(tags) {
            match tag {
                None => lost.push(entry),
                Some(tag) if tag != tag_of(&entry.value) => {
                    self.handle_rival(&entry)?;
                    has_rival = true;
                }
                Some(_) => {}
            }
        }
        if has_rival {
            self.check_branch(backend).await?;
        }
        Ok(lost)
    }

    /// Stays away from a store that the [`Screen`] rejects.
    async fn check_branch(&self, backend: &Route<impl Backend>) -> io::Result<()> {
        let prefix = self.screen.borrow().as_ref().map(|it| self.keyspace.prefix(&it.0));
        let Some(prefix) = prefix else { return Ok(()) };
        let open =
            |it: &StoreEntry| self.keyspace.open(self.keyspace.name(&it.key)?, &it.value).ok();
        let mut values = Vec::new();
        let first_batch = backend.watch((&prefix, &EVERYONE), Cursor::default(), |batch| {
            values.extend(batch.entries.iter().filter_map(open));
            Break(())
        });
        first_batch.await?;
        match self.screen.borrow().as_ref().is_some_and(|it| it.1(&values)) {
            true => Err(self.update(History::handle_dropped_history).into()),
            false => Ok(()),
        }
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
