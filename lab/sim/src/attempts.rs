//! Numbers a communicator's attempts, alike on all its members.
//!
//! An attempt is known by its epoch. But if every member is replaced and the store forgets, the new processes go
//! through the same epochs again, and only the roster tells their calls from the old ones.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};

use graywire_engine::GroupId;

/// No run comes to this epoch.
const REPEAT: u32 = 1 << 24;

/// The rosters with which each epoch has been joined, in the order of their first joins.
#[derive(Debug, Default)]
pub(crate) struct Attempts(Mutex<BTreeMap<(GroupId, u32), Vec<u64>>>);

impl Attempts {
    /// The epoch itself, unless other processes have joined it before.
    pub fn number(&self, group: GroupId, epoch: u32, roster: u64) -> u32 {
        let mut epochs = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let rosters = epochs.entry((group, epoch)).or_default();
        let earlier = rosters.iter().take_while(|&&it| it != roster).count();
        if earlier == rosters.len() {
            rosters.push(roster);
        }
        epoch + REPEAT * earlier as u32
    }
}
