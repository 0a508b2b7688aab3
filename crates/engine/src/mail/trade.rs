//! Puts to use a NIC whose rail no longer reaches some server.
//!
//! Its letters for that server go by the other rails, which would leave it partly idle and them
//! overloaded: by 4% among four servers. So each courier gives it as many bytes back, of letters
//! for servers that the rail does reach. Every NIC then carries what the plan gave it.

use graywire_wire::Rank;
use smallvec::SmallVec;

/// The bytes that this NIC has carried for each such peer, less those that it has given back.
pub(super) struct Trade {
    /// More is forgotten, so that no peer gets a long run of letters.
    most_bytes: usize,
    balances: SmallVec<[(Rank, isize); 2]>,
}

impl Trade {
    pub fn new(most_bytes: usize) -> Self {
        Self { most_bytes, balances: SmallVec::new() }
    }

    pub fn clear(&mut self) {
        self.balances.clear();
    }

    pub fn credit(&mut self, peer: Rank, bytes: usize) {
        match self.balances.iter_mut().find(|it| it.0 == peer) {
            Some((_, balance)) => {
                *balance = (*balance + bytes as isize).min(self.most_bytes as isize)
            }
            None => self.balances.push((peer, bytes as isize)),
        }
    }

    /// Charges `bytes` to the first peer that owes most of them and that `offer` finds a use for.
    pub fn spend<T>(&mut self, bytes: usize, offer: impl Fn(Rank) -> Option<T>) -> Option<T> {
        let mut debtors = self.balances.iter_mut().filter(|it| it.1 > bytes as isize / 2);
        debtors.find_map(|(peer, balance)| offer(*peer).inspect(|_| *balance -= bytes as isize))
    }
}
