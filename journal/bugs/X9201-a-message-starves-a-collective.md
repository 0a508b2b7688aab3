# X9201: A message that is on its way starves its communicator's collectives

**State:** mended.

**Found by.** An independent tester of the core's promises, with real processes on links of 200 Mbit/s.

**How it showed.** Rank 0 sent 200 MiB to rank 1, and all then made an all-reduce of 1 MB with a deadline of 2 s. It failed on every rank, with no fault, until the message had gone. With the message in a subgroup it took 0.2 s.

**Cause.** A communicator feeds its collectives only while it has under a window undelivered. Its messages were counted with them, and keep two windows in flight to each peer.

**Fix.** Fragments of messages are counted under a stream of their own (`message.rs`). They have their own limit, and the end of an epoch never cancelled them.

**Test.** `crates/engine/tests/job/messages.rs`, `a_long_message_starves_no_collective`.

**Cost.** A rank that does both may have a window more in flight, as it already had if they were in two communicators.
