//! What one rank can see of the others in its server, which runs on one thread at a time.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use graywire_engine::{Board, Neighbours};
use graywire_wire::Rank;

use crate::deferred::SharedInputs;

pub(crate) struct View {
    /// This rank's place in its server.
    pub own: usize,
    pub nics: usize,
    /// Each rank's words of the board, interleaved.
    pub board: Arc<[AtomicU64]>,
    /// In a scale model, where each rank of the server shows its inputs.
    pub shelves: Vec<Arc<SharedInputs>>,
}

impl View {
    /// In a scale model, how many bytes of inputs this rank has read since it was last asked.
    pub fn take_bytes_read(&self) -> usize {
        self.shelves.get(self.own).map_or(0, |shelf| shelf.take_bytes_read())
    }
}

impl Board for View {
    fn publish(&self, index: usize, word: u64) {
        self.board[index * self.nics + self.own].store(word, Ordering::Relaxed);
    }

    fn word_of(&self, peer: Rank, index: usize) -> u64 {
        self.board[index * self.nics + peer as usize % self.nics].load(Ordering::Relaxed)
    }
}

impl Neighbours for View {
    fn is_model(&self) -> bool {
        !self.shelves.is_empty()
    }

    fn is_readable(&self, memory: &[u8]) -> bool {
        self.shelves.get(self.own).is_some_and(|shelf| shelf.holds(memory))
    }

    fn read(&self, peer: Rank, address: u64, out: &mut [u8]) -> bool {
        self.shelves.get(peer as usize % self.nics).is_some_and(|shelf| {
            self.shelves[self.own].count_read(out.len());
            shelf.read(peer, address, out).is_some()
        })
    }
}
