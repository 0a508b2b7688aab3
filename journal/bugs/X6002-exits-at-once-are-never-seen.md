# X6002: Of neighbouring servers that exit together, the inner ones are never known to have exited

**State:** partly mended. It remains among twelve servers or more, for one that exits together with both of its neighbours and those half way round the ring.

**Found by.** An independent tester of the core library.

**How it showed.** Four of five servers were killed at once. The first knew of the exits of its two neighbours only, so its shrink timed out for good. Orderly exits did the same, and a receive from an inner rank then waited for its deadline.

**Cause.** An exit is seen by the rank's own server and by those beside it in the ring ([H13](H13-exits-that-nobody-sees.md)), and here they all ended with it. The survivor then dials the next rank, but a refused dial is no exit.

**Fix.** In a communicator of up to six servers, each rank watches one rank on every other server (`driver/ring.rs`).
Among up to eleven, it dials those up to half way round, and the rest dial it, so all are connected with no more connections than six have. Among more, it dials the next server and the one half way round.
Then each of any row of up to half of the servers, such as a rack, has a connection to a survivor.

*What is left.* Only a connection that was made beforehand can show that a process has ended. A firewall can refuse a dial, and a connection to the store can close while its rank runs on. To take either for an exit would let the few go on beside the many.
For every lone survivor to see every exit, each rank would need a connection to each server on each rail, which is 8,000 at 4,096 ranks. Orderly exits could be passed on by the neighbours as they leave, which was not tried.

**Test.** `crates/graywire/tests/faults.rs`, `the_first_of_a_few_servers_goes_on_alone_after_the_rest_exit_at_once`. `python/tests/test_seen_exits.py`, `test_of_a_row_of_servers_that_exit_together`, which failed on the old code. For the rest, `python/tests/test_failures.py`, `test_the_exits_of_many_servers_at_once_are_all_known`.

**Cost.** With four to eleven servers a rank has up to ten liveness connections on each rail, where it had two. With three, or over eleven, it has four. Where a kernel cannot sign TCP, each has a child process.
