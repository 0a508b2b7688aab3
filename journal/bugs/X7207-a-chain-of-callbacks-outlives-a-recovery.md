# X7207: A chain of callbacks outlives a recovery

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked `039adaa1`.

**How it showed.** After a message's timeout, a callback started a collective, whose own callback made an all-reduce that paired with the retry's.

**Cause.** No collective had failed, so nothing was abandoned, and the callback of a call that was under way was not waited for.

**Fix.** That of [X7204](X7204-a-receives-callback-outlives-a-recovery.md).

**Test.** `python/tests/test_torch_recovery.py`, `test_no_callback_outlives_a_recovery_that_no_collectives_failure_began`.

**Cost.** As for X7204.
