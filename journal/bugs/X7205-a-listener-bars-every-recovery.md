# X7205: A callback that posts its receive again after every error bars a recovery

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked `039adaa1`.

**How it showed.** A listener for control messages posted its receive again, two seconds after each error. `graywire.torch.recover` raised `TimedOut` on every rank. Nothing is wrong or lost.

**Cause.** A recovery waits for the failed step's callbacks, and for theirs, since otherwise sums are wrong ([X7204](X7204-a-receives-callback-outlives-a-recovery.md)). Each new receive fails at once, so this chain never ended.

**Fix.** While a recovery waits, if callbacks post a receive from the same source a second time, its `get_future` raises the receive's error. Nothing can be chained to it, so the chain ends. Start the listener again after `recover`. At first the tag had to be the same too, which a tester's listener evaded by counting its tags up (X9513).

To hold the receive until the recovery is over was rejected: the callback of a header that posts a receive for its payload would then take a message of the retry.

**Test.** `python/tests/test_torch_recovery.py`, `test_a_listener_that_posts_again_after_an_error_lets_a_recovery_begin`.

**Cost.** A callback that would have been chained to such a receive, and given its error, does not run.
