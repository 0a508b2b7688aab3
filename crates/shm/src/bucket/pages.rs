//! A bucket's address, and the block that is behind it now.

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
    pub fn has_readers(&self) -> bool {
        Arc::strong_count(&self.block) > 1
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
        Arc::get_mut(&mut self.backing.get_mut().block).map(Block::discard_unless_recurring);
    }
}
