//! Merges many ranks' appends, by group commit. When all report the same thing, it goes up once.

use std::cell::RefCell;
use std::collections::{HashMap, VecDeque};
use std::io;

use tokio::sync::Mutex;

use crate::backend::{Backend, Purpose, StoreEntry};

/// Refills have a queue of their own, since a store that has been restarted holds the others back.
#[derive(Default)]
pub struct Appends {
    refills: Queue,
    others: Queue,
}

#[derive(Default)]
struct Queue {
    /// For each key, how many entries had been queued once it was.
    numbers: RefCell<HashMap<String, usize>>,
    unconfirmed: RefCell<VecDeque<StoreEntry>>,
    /// How many the store has confirmed. Whoever holds the lock writes for everybody.
    confirmed: Mutex<usize>,
}

impl Appends {
    /// Returns once the store has an entry under each of these keys. It keeps their order.
    pub async fn put(
        &self,
        link: &impl Backend,
        entries: &[StoreEntry],
        purpose: Purpose,
    ) -> io::Result<()> {
        let queue = if purpose == Purpose::Refill { &self.refills } else { &self.others };
        let last = entries.iter().map(|it| queue.push(it)).max().unwrap_or(0);
        let mut confirmed = queue.confirmed.lock().await;
        while *confirmed < last {
            let batch = Vec::from_iter(queue.unconfirmed.borrow().iter().cloned());
            let count = link.put_some(&batch, purpose).await?;
            queue.unconfirmed.borrow_mut().drain(..count);
            *confirmed += count;
        }
        Ok(())
    }
}

impl Queue {
    fn push(&self, entry: &StoreEntry) -> usize {
        let mut numbers = self.numbers.borrow_mut();
        let next = numbers.len() + 1;
        *numbers.entry(entry.key.clone()).or_insert_with(|| {
            self.unconfirmed.borrow_mut().push_back(entry.clone());
            next
        })
    }
}
