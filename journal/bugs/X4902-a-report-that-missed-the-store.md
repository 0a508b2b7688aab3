# X4902: A healthy rank is named for not replying to a report that it never saw

**State:** mended.

**How it showed.** In forgetful seed 45002608, rank 1 can hear but cannot be heard, and the error says that rank 7 stopped answering. So it did in one of 2,500 seeds drawn with five to twelve servers.

**Cause.** Rank 1 reported rank 7 as silent. That could not reach the store, and went to the deciders through a rank of its own server. So did its reply. Rank 7 is no decider, read neither, and was taken for gone because only the other end had replied.

**Fix.** If others' reports have come through the store and this one has not, the silent end's lack of a reply counts for nothing (`diagnosis/reports.rs`).

**Test.** `lab/sim/tests/known_failures.rs`, `a_report_that_has_missed_the_store_convicts_nobody`.

**Cost.** None.
