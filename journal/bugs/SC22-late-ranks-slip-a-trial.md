# SC22: A late rank slips a trial, after a join that some ranks missed

**State:** mended.

**Found by.** The testing of the fixes for sweeps.

**How it showed.** Three ranks skipped each trial whose start failed, and were late at random by about the join timeout. In 4 runs of 9, one's trial was summed with the others' next.

**Cause.** Failed starts were compared only between ranks that had joined as many jobs. A join that ends at one rank's timeout can succeed on the others, and their counts then differ for good. That was inferred from the failed steps in the two traces, and not traced.

**Fix.** Each process names the last join that it was told of. Ranks with the same one compare their failed starts since then. Others compare how many starts they have made in all, and one is late if the start of its number has failed on the other. A first fix went by counts of jobs, and missed a rank that was late straight after such a join.
A rank also waits for one that is still at a start which it has itself failed, since that one may have passed the roll call already.

**Test.** `crates/join/src/turn.rs`: `and_straight_after_such_a_join`, which was an expected failure, and the three beside it.

**Cost.** None.
