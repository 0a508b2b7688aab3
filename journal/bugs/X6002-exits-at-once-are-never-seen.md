# X6002: Of neighbouring servers that exit together, the inner ones are never known to have exited

**State:** partly mended. It remains in communicators of over six servers.

**Found by.** An independent tester of the core library.

**How it showed.** Four of five servers were killed at once. The first knew of the exits of its two neighbours only, so its shrink timed out for good. Orderly exits did the same, and a receive from an inner rank then waited for its deadline.

**Cause.** An exit is seen by the rank's own server and by those beside it in the ring ([H13](H13-exits-that-nobody-sees.md)), and here they all ended with it. The survivor then dials the next rank, but a refused dial is no exit.

**Fix.** In a communicator of up to six servers, each rank watches one rank on every other server (`driver/ring.rs`).

*What is left.* Only a connection that was made beforehand can show that a process has ended. A firewall can refuse a dial, and a connection to the store can close while its rank runs on. To take either for an exit would let the few go on beside the many.
For every lone survivor to see every exit, each rank would need a connection to each server on each rail, which is 8,000 at 4,096 ranks. The bound could be higher than six, and orderly exits could be passed on by the neighbours as they leave; neither was tried.

**Test.** `crates/graywire/tests/faults.rs`, `the_first_of_a_few_servers_goes_on_alone_after_the_rest_exit_at_once`, and for the rest `python/tests/test_failures.py`, `test_the_exits_of_many_servers_at_once_are_all_known`.

**Cost.** With four to six servers a rank has up to ten liveness connections on each rail, where it had two, and with three it has four. Where a kernel cannot sign TCP, each has a child process.
