# HD1: Two ranks whose probers stalled handed their duties back and forth without end

**State:** mended.

**Found by.** [Tracing the probers](../gray-links-at-size.md) of 16 servers of 8 ranks on 16 cores.

**How it showed.** The duty changed 10 million times in a minute, and the job never started. The trace wrote a line for each change, which slowed the engines and so fed the loop. How often it happened without a trace is not known.

**Cause.** Any notice from a rank counted as a renewal of its lease, but notices come from the election's thread, which may run while the engine's does not. Two such ranks stood in for each other. Each one's notice made the other give the duty back, see the lapse again, take the duty and say so. That filled the cores and the engines' inboxes, so the leases stayed lapsed.

**Fix.** A rank looks at the lease itself after it has read a notice. The same job then had 1,677 changes.

**Test.** `two_ranks_whose_probers_both_stall_change_their_duties_once_and_then_back` in `crates/graywire/src/machine/mesh.rs`.

**Cost.** One `poll` each time that a rank reads another's messages.
