# X8: Callers that lose a server before their first join never go on

**State:** mended. It was the fault of the campaign's callers.

**How it showed.** In rejoining seed 7033322 the first of two servers is killed 2 us after the launch, and rank 0's replacement is cut off for 292 ms. The job itself recovered, but its unruly callers' subgroup made no call in 20 s.

**Cause.** Rank 0 came back just too late for its first join. From then on it asked only to shrink to a side of its own, and never again to join. That timed out each time, as it must: a replacement that has joined nothing knows nothing of the job, and cannot claim it.
Ranks 2 and 3 were first processes that had never joined, and the campaign let those ask only to join, which needs rank 0. So each was told `TimedOut`, on time, for asking what the other never asked. To end that, the library would have to join a rank that had not asked to, or shrink one.

A caller that follows the documents does not get there. `init` and `subgroup` return no communicator if their join times out, so there is none to shrink, and all that can be done is to call them again.
A replacement shrinks first only if it is told that the job has shrunk, and a shrink is for every member that remains to ask for.

**Fix.** In a script with two sides, every caller whose join has failed asks to shrink, whether or not it has ever joined. The campaign thereby also tries shrinks by first processes that have no count of calls.

**Test.** `lab/sim/tests/known_failures.rs`, `callers_that_lose_a_server_before_their_first_join_go_on`.

**Cost.** None.
