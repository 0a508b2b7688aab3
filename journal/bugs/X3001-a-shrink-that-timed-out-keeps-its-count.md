# X3001: A shrink that once timed out goes on from the count that it had then

**State:** mended.

**How it showed.** In jobs of engines, different calls were added up after a shrink, and were OK on every member. Two ranks had asked for that shrink before, and found no quorum. In one case the job had then resynced, and one of the two missed it.
In the other it had grown whole, and they had stopped at different calls there.

**Cause.** The members join the new communicator before they claim it, and the next try finds it under the same name. Having been joined, it took neither their counts nor their fences again.
It noticed only a count that had grown past its own, which a resync need not bring about, and the count of another communicator may be far lower.

**Fix.** Each process remembers where it was when it asked to join: the communicator, its last resync, and the count. If it is anywhere else when it finds the new one joined and unused, it is fenced there until all resync (`bequeath` in `engine/shrinks/succession.rs`).

**Test.** `crates/engine/tests/job/inheritance.rs`: `a_shrink_that_once_timed_out_does_not_forget_a_resync_that_was_missed_since`, and the tests before and after it.

**Cost.** Availability: such a shrink needs a resync after it, as it already did if calls had been made between the tries. One that is tried again at once needs none.
