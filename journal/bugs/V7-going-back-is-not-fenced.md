# V7: Going back to the whole job is not fenced after steps of messages

**State:** mended.

**Found by.** The testing of views and messages.

**How it showed.** A shrunk job worked only by messages and a subgroup, and went back by `recover`. Its step 50 was summed with the left-out rank's step 10.

**Cause.** Only collectives of the shrunk communicator itself made the count that was left behind out of date.

**Fix.** Any collective, send or receive does, but for one in a communicator that has been left, or one that another thread makes elsewhere while the shrink waits.

**Test.** `crates/engine/tests/job/heard.rs`, `steps_of_messages_or_of_a_subgroup_fence_those_that_go_back`.

**Cost.** A subgroup that goes back after calls on the whole job needs a resync too.
