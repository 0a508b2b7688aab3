# NA8: A rank that has missed a resync is let through the next with no step

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** All went back from step 30 to 10. One rank was cut off after its vote, and stayed at 30. All answered the next failure by `resync()`, and its step n + 20 was summed with their step n. It showed in 4 jobs of 4.

**Cause.** Only a fenced call that may have committed made a step necessary, and not a missed resync.

**Fix.** A missed resync does too, and so does a failed one that had a step.

**Test.** `crates/engine/tests/job/histories.rs`, `so_does_that_of_a_rank_which_has_missed_one`.

**Cost.** None for a program that gives its step when asked.
