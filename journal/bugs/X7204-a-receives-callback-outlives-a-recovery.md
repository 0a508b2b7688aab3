# X7204: The callback of a posted receive outlives a recovery

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked `039adaa1`.

**How it showed.** The recovery itself ended a posted receive, whose callback then made an all-reduce that paired with the retry's: 1 + 1 was 1001.

**Cause.** The fix of [X6102](X6102-callbacks-outlive-a-recovery.md) waited only for the callbacks of calls that had ended, and abandoned the groups only if a collective had failed.

**Fix.** If any callback is pending, `recover` abandons the groups, and waits for the callbacks of all their calls.

**Test.** `python/tests/test_torch_recovery.py`, `test_no_callback_outlives_a_recovery_that_no_collectives_failure_began`.

**Cost.** Availability: [X7205](X7205-a-listener-bars-every-recovery.md), which was a race, became certain until it was mended.
