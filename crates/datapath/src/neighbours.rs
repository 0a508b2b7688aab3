//! The other ranks of a server, as far as they can be seen without a message.

use graywire_multipath::Board;
use graywire_wire::Rank;

/// What a rank can see of the other ranks of its server without asking them.
pub trait Neighbours: Board {
    /// Whether `peer`'s device can read the memory of this rank's.
    fn has_mapped_device(&self, _peer: Rank) -> bool {
        false
    }

    /// Whether this is a scale model, whose inputs take no memory and are made by whoever sums them.
    /// The next two are only for that.
    fn is_model(&self) -> bool {
        false
    }

    /// Whether `memory` stands for such an input.
    fn is_readable(&self, _memory: &[u8]) -> bool {
        false
    }

    /// Fills `out` with `peer`'s input at `address`, and says whether that call was still open.
    fn read(&self, _peer: Rank, _address: u64, _out: &mut [u8]) -> bool {
        false
    }
}
