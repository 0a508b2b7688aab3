# X3001: A shrink that once timed out goes on from the count that it had then

**State:** mended.

**How it showed.** In jobs of engines, different calls were added up after a shrink, and were OK on every member. Two ranks had asked for that shrink before, and found no quorum. In one case the job had then resynced, and one of the two missed it.
In the other it had grown whole, and they had stopped at different calls there.

**Cause.** The members join the new communicator before they claim it, and the next try finds it under the same name. Having been joined, it took neither their counts nor their fences again.
It noticed only a count that had grown past its own, which a resync need not bring about, and the count of another communicator may be far lower.

**Fix.** A process that has made a call or resynced since it asked to join, and then finds the new one joined, is fenced there until all resync. That is now a case of [X3901](X3901-callers-come-back-to-counts-that-are-out-of-date.md)'s rule.

**Test.** `crates/engine/tests/job/inheritance.rs`: `a_shrink_that_once_timed_out_does_not_forget_a_resync_that_was_missed_since`, and the tests before and after it.

**Cost.** Availability: such a shrink needs a resync after it, as it already did if calls had been made between the tries. One that is tried again at once needs none.
