# X1504: A rank that was told that its resync timed out goes on with its old streams

**State:** mended.

**How it showed.** A rank was cut off as a resync committed, was told that it had timed out, and recovered. Its peer had discarded messages 0 and 1 and waited for a new 0. The send of message 2 was OK, and neither got an error.

**Cause.** Such a rank was fenced until the next resync, but the fence stops only collectives.

**Fix.** Its sends and receives raise `StreamBroken` until then.

**Test.** `crates/engine/tests/job/messages.rs`, `a_rank_that_was_told_that_a_resync_timed_out_does_not_go_on_with_its_old_streams`.

**Cost.** None.
