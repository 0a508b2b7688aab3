//! A client's way to the store: one connection, which a relay shares with the ranks below it.
//!
//! Whatever is shared ends with the connection, so nothing that one store said is taken for the
//! word of the next.

mod appends;
mod feeds;
mod link;

use std::io;
use std::ops::ControlFlow;
use std::rc::Rc;

use crate::audience::{EVERYONE, Readers, concerns};
use crate::backend::{Backend, Batch, Cursor, Purpose, StoreEntry};
use appends::Appends;
use feeds::Feeds;
pub use link::Link;

pub struct Route<B> {
    /// Claims and lookups use it as it is, so only the store answers those.
    pub link: Rc<Link<B>>,
    /// The connection may leave out entries that concern none of these.
    readers: Readers,
    shared: Option<(Feeds, Appends)>,
}

impl<B: Backend> Route<B> {
    pub fn private(link: Link<B>) -> Self {
        Self { link: Rc::new(link), readers: EVERYONE, shared: None }
    }

    pub fn shared(link: Link<B>, readers: Readers, key: graywire_wire::Key) -> Self {
        link.narrow(readers.clone());
        Self { link: Rc::new(link), readers, shared: Some((Feeds::new(key), Appends::default())) }
    }

    /// Whether it brings every entry that these `readers` need.
    pub fn covers(&self, readers: &Readers) -> bool {
        self.readers.contains(readers.start()) && self.readers.contains(readers.end())
    }

    /// As [`Backend::put_some`].
    pub async fn put_some(&self, entries: &[StoreEntry], purpose: Purpose) -> io::Result<usize> {
        match &self.shared {
            Some((_, appends)) => {
                appends.put(&*self.link, entries, purpose).await.map(|()| entries.len())
            }
            None => self.link.put_some(entries, purpose).await,
        }
    }

    /// As [`Backend::watch`], with only the entries that concern the `readers`.
    pub async fn watch(
        &self,
        (prefix, readers): (&str, &Readers),
        after: Cursor,
        mut sink: impl FnMut(Batch) -> ControlFlow<()>,
    ) -> io::Result<()> {
        let mut is_first = true;
        let sink = |mut batch: Batch| {
            batch.entries.retain(|it| concerns(&it.key, readers));
            match std::mem::take(&mut is_first) || !batch.entries.is_empty() {
                true => sink(batch),
                false => ControlFlow::Continue(()),
            }
        };
        match &self.shared {
            Some((feeds, _)) => feeds.watch(&self.link, prefix, after, sink).await,
            None => self.link.watch(prefix, after, sink).await,
        }
    }
}
