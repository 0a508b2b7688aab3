//! The other ranks of a server, as far as they can be seen without a message.

use graywire_multipath::Board;
use graywire_wire::Rank;

/// What a rank can see of the other ranks of its server without asking them.
pub trait Neighbours: Board {
    /// Whether [`read`](Self::read) works for `peer`.
    fn can_read(&self, _peer: Rank) -> bool {
        false
    }

    /// Whether `peer`'s device can read the memory of this rank's.
    fn has_mapped_device(&self, _peer: Rank) -> bool {
        false
    }

    /// Whether peers that can read this process can read `memory` in it.
    fn is_readable(&self, _memory: &[u8]) -> bool {
        false
    }

    /// Fills `out` from `address` in `peer`'s process, and says whether the word at `guard` there was still
    /// `secret` *afterwards*.
    fn read(&self, _peer: Rank, _address: u64, _out: &mut [u8], _guard: u64, _secret: u64) -> bool {
        false
    }
}
