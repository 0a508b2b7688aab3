# X3901: Callers that recover a communicator which they had left add up different calls

**State:** mended. It is what [X3003](X3003-a-regrowth-by-recover-adds-up-different-steps.md)'s fix had missed.

**How it showed.** In jobs of engines, different calls were added up, and were OK on every member. A job had shrunk and grown whole, its ranks stopped at different calls, and they went back to the shrunk communicator by `recover`.

**Cause.** Three rules each covered one way of leaving a count behind: from a shrunk communicator to an ancestor, from a shrink that timed out to its next try ([X3001](X3001-a-shrink-that-timed-out-keeps-its-count.md)), and from an earlier communicator to a shrink
([X2410](X2410-a-shrink-joins-counts-that-mean-different-calls.md)). None knew of a way from an ancestor to a communicator that it had outgrown.

**Fix.** One rule takes the place of the three (`engine/shrinks/detours.rs`). A caller stays in one communicator of a lineage at a time. The counts of the others go out of date with its next call or resync, and if it comes to one of those by a shrink or a recovery, it is fenced there until all resync.
The exception for replacements needs that it is not behind there, and that a call has been OK where it comes from. At first a resync would do for that, but others may have missed one (seed 33103).

**Test.** `crates/engine/tests/job/inheritance.rs`, `nor_can_they_go_back_to_a_shrunk_job_from_different_calls_of_the_whole`. `count_fuzz.rs`, `nor_has_one_that_returns_to_an_earlier_communicator`, has callers that go back to any communicator in either way, replacements that make calls at once, and a store like etcd.
Before the fix 12 of 40 runs of up to 100 seeds ended with a wrong sum.

**Cost.** Availability: those cases need `resync` where `recover` did.
