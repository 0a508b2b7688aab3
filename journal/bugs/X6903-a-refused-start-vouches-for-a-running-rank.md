# X6903: After a store is restored, a start that was refused vouches for a running rank

**State:** mended.

**Found by.** An independent tester of [X6211](X6211-a-failed-start-vouches-for-a-running-rank.md)'s and [X6212](X6212-the-end-of-a-process-with-the-same-incarnation.md)'s fixes, with real processes.

**How it showed.** As X6212, but the processes that were given the running ones' incarnations were refused for a setting. Their successors were not barred, and two jobs committed the same steps.

**Cause.** A refused process has a claim and no announcement, so no rank read two. Its successor, to which the store had not yet been given back, took that claim for the running process's.

**Fix.** A replacement's entry lists the predecessors that it knows only by their claims. A rank that has read an announcement of one takes that incarnation to have been given twice.

**Test.** `crates/engine/tests/job/doubles.rs`, `nor_is_the_end_of_one_that_had_only_claimed_it`.

**Cost.** That entry has changed. X6212's cost in availability holds here too.
