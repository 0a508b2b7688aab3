# G18: A cancelled `doctor` spoils the next

**State:** mended.

**Found by.** The testing of the operator's tools, at `7c2265bb`.

**How it showed.** With a standing store, a run was cancelled before its rank 0 came. In the next the others failed, and rank 0 waited.

**Cause.** Rank 0 planned with the dead ranks' claims.

**Fix.** Every rank confirms the plan, and one that finds its place taken ends that run for all.

The same test shows a second mistake, which the work on LK15 found: with a NIC for each rank, only the first rank's was tested. That rank now opens those of its whole server.

**Test.** `tools/cli/tests/network/doctor.rs`, `it_tests_the_nics_of_all_ranks_even_after_a_run_that_was_cancelled`.

**Cost.** Two more rounds at the store.
