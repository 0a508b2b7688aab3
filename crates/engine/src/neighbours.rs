use graywire_wire::Rank;

/// What a rank can see of the other ranks of its server without asking them.
pub trait Neighbours: Send + Sync {
    /// Publishes this NIC's backlog.
    fn publish_backlog(&self, bytes: u64);

    /// The backlog that `peer` last published. It may be stale; it only steers.
    fn backlog_of(&self, peer: Rank) -> u64;

    /// Whether [`read`](Self::read) works for `peer`.
    fn can_read(&self, _peer: Rank) -> bool {
        false
    }

    /// Whether peers that can read this process can read `memory` in it.
    fn is_readable(&self, _memory: &[u8]) -> bool {
        false
    }

    /// Fills `out` from `address` in `peer`'s process, and *afterwards* reads the word at `guard` there.
    /// `None` if either is not to be had.
    fn read(&self, _peer: Rank, _address: u64, _out: &mut [u8], _guard: u64) -> Option<u64> {
        None
    }
}
