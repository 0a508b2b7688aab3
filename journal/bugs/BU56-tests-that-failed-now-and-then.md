# BU56, BU57, BU59, BU60: Tests that failed now and then, or may

**State:** partly mended. BU57's two failures have a likely cause, which CI now avoids, but no proven one.

**Found by.** A reading of the journal and the history.

| | Test | Cause, and what was done |
|---|---|---|
| BU56 | `only_a_share_of_the_tensor_crosses_to_the_host_and_back` | A neighbour that has exited takes its arena with it, and its results then come by the host. 0482c8df added a barrier. It has not been run again on a real GPU |
| BU57 | `a_pause_past_the_deadline_fails_the_step_everywhere`, `pausing_the_rank_that_started_the_store_fences_no_other` | Each failed once, and its message was not kept. Each has now passed 100 runs of 100, four at once, at a load of 60 to 70 on 32 cores. Causes of needless fences have been mended since, such as Z4202's. Both fail, with a healthy rank fenced, if that rank stands still for 400 ms around the deadline (3 trials of 6), and neither does for 100 ms (0 of 6), or if the store stands still (0 of 12). That is the open limit X2903. CI now [keeps builds and simulations off their cores](../ci.md), and keeps a failure's message and flight records |
| BU59 | `test_an_elastic_restart_joins_no_worker_of_a_lost_agent` | [Z2202](Z2202-a-test-of-elastic-restarts-hangs-in-torchrun.md). Plain torchrun hangs in that way, so the product has nothing to mend |
| BU60 | `lab/sim/tests/scale.rs` | It is near its limit, but seeded, so it fails always or never. The faster growth beyond 512 ranks was not traced |

**Cost.** None.
