# BU32: Badly starved ranks put a lost server down to a healthy rank

**State:** open.

**Found by.** A reading of [the journal](../warnings.md), which had it in one run of six.

**How it showed.** On the engine's rig, 72 ranks each run for 2 ms and then wait for up to 80, or at times 400. One server is lost. Of 400 runs, 7 named a healthy rank and 5 nobody.

**Cause.** The alarm comes at half of the deadline of 2 s. A healthy rank that is waiting for its core just then has been silent for as long as the lost server.

**Fix.** None. The ranks were given their true waits, as [Z3302](Z3302-crowded-ranks-blame-the-network.md)'s fix gives real ones. Then 6 runs named a healthy rank, and 6 said that the job lacked cores.
To name nobody whenever any rank is that crowded would hide the lost server in most of the other 388.

**Test.** `crates/engine/tests/job/starved.rs`, `known_issue_ranks_that_are_too_starved_may_name_a_healthy_one`.
