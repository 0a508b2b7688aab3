# X1303: Deadlines are brought forward too far, or not far enough

**State:** mended.

**How it showed.** By reading the fixes of H2 and H17, and then in their unit tests. A small call lost up to half its deadline to a large one of another communicator, and a barrier
had no time kept for the copies ahead of it. While any request stayed open, the short waits for a core in a caller's own code were added up into one long one. And a
wait that kept coming was forgotten 15 s after it first came.

**Cause.** There was one total of copying for all communicators, though each has its own queue. A thread's count of waits was read across its absence from the driver. Only a clearly
longer wait renewed the memory.

**Fix.** A call allows for its own communicator's queue, and for as much again of each other's at most, since they take turns. Waits are counted for each 20 ms that the thread has run. (To discard the
reading whenever a caller came to drive could lose real waits, since a binding waits in slices.) The longest wait is a true sliding maximum.

**Test.** `crates/graywire/src/driver/deadlines.rs`, `a_call_waits_only_for_the_copies_of_its_own_communicator`; `crates/graywire/src/driver/starvation.rs`, both tests.

**Cost.** None.
