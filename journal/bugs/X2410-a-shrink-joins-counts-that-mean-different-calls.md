# X2410: A shrink goes on from counts that are equal and mean different calls

**State:** mended.

**How it showed.** In jobs of engines, different calls were added up after a shrink, and were OK on every member, in three ways. A rank was told that its resync had timed out, though it had committed for the others, and they shrank together.
A winner that had missed the job's regrowth shrank together with a rank that had not. And a rank that had missed a shrink made a call on the old communicator, and then took part in the next shrink.

**Cause.** The new communicator takes each member's count and fence from the one that it takes for the job, and compares only the counts. A missed resync raises the fence when it is heard of, which may be after that, and in the other two cases the count
came from a communicator that the others, or the caller, were not using.

**Fix.** A member is fenced in the new communicator until all resync if it cannot rule that out: it has voted for a resync or a regrowth with no proof that it failed, or its caller has made calls on an earlier communicator, or asks on one that the job has outgrown (`position_in` in
`engine/shrinks/succession.rs`, and [X3901](X3901-callers-come-back-to-counts-that-are-out-of-date.md)'s rule). To compare in the join where each count comes from would fence fewer, but changes every join's messages.

**Test.** `crates/engine/tests/job/inheritance.rs`. `count_fuzz.rs` has random callers whose inputs say where they belong; without the fix it added up different calls in 9 of 1,200 seeds, five of which it keeps. Seed 8541, one in 20,000, then showed the last case: a replacement whose first join of the whole job was a regrowth that it missed.

**Cost.** Availability: a shrink needs a resync after it if a resync or a regrowth has timed out before it with an end that is unknown, as when the first rank is silent. A recovery that has timed out needs none.
