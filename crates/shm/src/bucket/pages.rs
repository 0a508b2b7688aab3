//! A bucket's address, and the block that is behind it now.

use std::sync::atomic::Ordering::Acquire;
use std::sync::atomic::fence;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::block::Block;
use super::kept::Keeper;
use crate::mapping::Mapping;

pub struct Pages {
    /// The bucket's own address space. It is unmapped before the block is given up.
    pub place: Mapping,
    pub backing: Mutex<Backing>,
    /// What is to take the next call's result.
    pub keeper: Mutex<Weak<Keeper>>,
}

pub struct Backing {
    /// Each view that has been lent has a clone.
    pub block: Arc<Block>,
    pub is_attached: bool,
}

impl Backing {
    /// Whether a neighbour may still read the block, which a vote of this rank's may rest on. Nothing
    /// writes or discards a block without asking this.
    ///
    /// A rank that stops forgets its loans, so all the blocks of a retired heap count as lent for good.
    pub fn has_readers(&self) -> bool {
        let is_lent = Arc::strong_count(&self.block) > 1;
        // The heap is retired before the loans are dropped.
        fence(Acquire);
        is_lent || self.block.heap().is_retired()
    }

    pub fn detach(&mut self, place: &Mapping) -> std::io::Result<()> {
        if self.is_attached {
            self.block.detach(place)?;
            self.is_attached = false;
        }
        Ok(())
    }
}

impl Drop for Pages {
    fn drop(&mut self) {
        // With a reader left, the block's last holder may be the engine's thread, which has no time for this.
        let backing = self.backing.get_mut();
        if !backing.has_readers() {
            // SAFETY: it has no readers, and only this bucket could lend it.
            unsafe { backing.block.discard_unless_recurring() };
        }
    }
}
