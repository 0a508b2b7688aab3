//! Serves many watches of a prefix from one, as etcd's gRPC proxy does, but never from the past.
//!
//! A watch's first batch must have all that the store had when the watch began. So a newcomer waits
//! for the answer to a request that was sent after it came. Those who come during one such round
//! share the next, as with Raft's read index, and a round fetches only what the copy lacks.

use std::cell::RefCell;
use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::num::NonZeroU64;
use std::ops::ControlFlow::{self, Break, Continue};
use std::rc::Rc;

use graywire_wire::Key;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::backend::{Backend, Batch, Cursor};
use crate::embedded::Table;
use crate::seal::tag_of;

pub struct Feeds {
    key: Key,
    by_prefix: Rc<RefCell<HashMap<String, Rc<Feed>>>>,
    tasks: RefCell<JoinSet<()>>,
}

struct Feed {
    /// Its receivers are the watches.
    copy: watch::Sender<Mirror>,
    /// The latest round that anybody waits for.
    wanted: watch::Sender<u64>,
}

struct Mirror {
    /// Its cursors depend only on its entries, so one relay can take up where another left off.
    table: Table,
    /// The same place, as the connection knows it.
    reached: Cursor,
    instance: Option<NonZeroU64>,
    rounds_begun: u64,
    rounds_answered: u64,
    failure: Option<String>,
}

impl Feeds {
    pub fn new(key: Key) -> Self {
        Self { key, by_prefix: Rc::default(), tasks: RefCell::default() }
    }

    /// As [`Backend::watch`].
    pub async fn watch(
        &self,
        link: &Rc<impl Backend>,
        prefix: &str,
        after: Cursor,
        mut sink: impl FnMut(Batch) -> ControlFlow<()>,
    ) -> io::Result<()> {
        let feed = self.open(link, prefix);
        let mut copy = feed.copy.subscribe();
        let (round, mut sent) = (copy.borrow().rounds_begun + 1, None);
        feed.wanted.send_replace(round);
        loop {
            let has_news = |it: &Mirror| {
                it.failure.is_some()
                    || it.rounds_answered >= round && sent < Some(it.table.entries.len())
            };
            let batch = {
                let copy = copy.wait_for(has_news).await.map_err(io::Error::other)?;
                copy.failure.clone().map_or(Ok(()), |it| Err(io::Error::other(it)))?;
                let Mirror { table, instance, .. } = &*copy;
                let from = sent.or(table.count_before(after)).unwrap_or(0);
                Batch {
                    entries: table.entries[from..].to_vec(),
                    is_from_start: sent.replace(table.entries.len()).is_none() && from == 0,
                    reached: table.cursor(table.entries.len()),
                    instance: *instance,
                }
            };
            if sink(batch).is_break() {
                return Ok(());
            }
        }
    }

    fn open(&self, link: &Rc<impl Backend>, prefix: &str) -> Rc<Feed> {
        let start = || {
            let feed = Rc::new(Feed::new(self.key));
            let (own, link, prefix) = (feed.clone(), link.clone(), prefix.to_owned());
            let (all, mut tasks) = (self.by_prefix.clone(), self.tasks.borrow_mut());
            while tasks.try_join_next().is_some() {}
            tasks.spawn_local(async move {
                let failure = own.run(&*link, &prefix).await.err().map(|it| it.to_string());
                all.borrow_mut().remove(&prefix);
                own.copy.send_modify(|it| it.failure = failure);
            });
            feed
        };
        self.by_prefix.borrow_mut().entry(prefix.into()).or_insert_with(start).clone()
    }
}

impl Feed {
    fn new(key: Key) -> Self {
        let (reached, instance, rounds_begun, rounds_answered, failure) = Default::default();
        let table = Table::new(key, Vec::new());
        let copy = Mirror { table, reached, instance, rounds_begun, rounds_answered, failure };
        Self { copy: watch::Sender::new(copy), wanted: watch::Sender::new(0) }
    }

    /// Ends once nobody watches, unless it holds one whole entry, such as the roster.
    async fn run(&self, link: &impl Backend, prefix: &str) -> io::Result<()> {
        loop {
            let whole = self.copy.borrow().table.get(prefix).map(|it| tag_of(&it.value));
            if let Some(tag) = whole {
                let Err(error) = self.vouch(link, prefix, tag).await;
                return Err(error);
            } else if self.copy.is_closed() {
                return Ok(());
            }
            self.follow(link, prefix).await?;
        }
    }

    fn begin_round(&self) -> u64 {
        self.copy.send_modify(|it| it.rounds_begun += 1);
        self.copy.borrow().rounds_begun
    }

    /// Makes one round, and follows the prefix until another is wanted or nobody watches.
    async fn follow(&self, link: &impl Backend, prefix: &str) -> io::Result<()> {
        let round = self.begin_round();
        let (after, answered) = (self.copy.borrow().reached, tokio::sync::Notify::new());
        let watch = link.watch(prefix, after, |batch| {
            if batch.is_from_start && !batch.entries.starts_with(&self.copy.borrow().table.entries)
            {
                return Break(());
            }
            self.copy.send_modify(|it| {
                batch.entries.into_iter().for_each(|entry| _ = it.table.put(entry));
                (it.reached, it.instance) = (batch.reached, batch.instance);
                it.rounds_answered = round;
            });
            answered.notify_one();
            Continue(())
        });
        let next_round = async {
            answered.notified().await;
            self.until_wanted().await;
        };
        tokio::select! {
            ended = watch => ended.and(Err(changed())),
            () = next_round => Ok(()),
            () = self.copy.closed() => Ok(()),
        }
    }

    /// An entry is written once, so for that a round only asks whether it is still there.
    async fn vouch(&self, link: &impl Backend, key: &str, tag: u64) -> io::Result<Infallible> {
        loop {
            self.until_wanted().await;
            let round = self.begin_round();
            if link.tag_of(key).await? != Some(tag) {
                return Err(changed());
            }
            self.copy.send_modify(|it| it.rounds_answered = round);
        }
    }

    async fn until_wanted(&self) {
        let answered = self.copy.borrow().rounds_answered;
        let _ = self.wanted.subscribe().wait_for(|&it| it > answered).await;
    }
}

fn changed() -> io::Error {
    io::Error::other("the store no longer has what it had")
}
