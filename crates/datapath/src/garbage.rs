//! Deferred freeing: large collections are dropped a little in each turn, since a call has pieces and
//! tasks in proportion to its size.

use std::collections::VecDeque;

/// How many items one turn drops. A collection of no more is dropped at once.
const BATCH: usize = 1024;

/// What is left to drop.
#[derive(Default)]
pub struct Garbage(VecDeque<Box<dyn Iterator<Item = ()> + Send>>);

impl Garbage {
    /// Takes a collection to drop.
    pub fn add(&mut self, items: impl IntoIterator<Item: 'static, IntoIter: Send + 'static>) {
        let items = items.into_iter();
        if items.size_hint().1.is_none_or(|most| most > BATCH) {
            self.0.push_back(Box::new(items.map(drop)));
        }
    }

    /// Drops a batch, and says whether there is more.
    pub fn collect(&mut self) -> bool {
        self.0.pop_front_if(|items| items.nth(BATCH).is_none());
        !self.0.is_empty()
    }
}
