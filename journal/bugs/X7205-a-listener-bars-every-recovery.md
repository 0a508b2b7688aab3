# X7205: A callback that posts its receive again after every error bars a recovery

**State:** open.

**Found by.** An independent tester of the Python clients, who attacked `039adaa1`.

**How it showed.** A listener for control messages posted its receive again, two seconds after each error. `graywire.torch.recover` raised `TimedOut` on every rank. Nothing is wrong or lost.

**Cause.** A recovery waits for the failed step's callbacks, and for theirs. Each new receive fails at once, so this chain never ends. Such a listener must stop at an error, and be started again after `recover`.

**Why it is open.** Its receive could be held until the recovery is over. But the callback of a header that posts a receive for its payload makes the very same calls, and that receive would then take a message of the retry, with no error. So this was not built.
The wait stays, since without it sums are wrong ([X7204](X7204-a-receives-callback-outlives-a-recovery.md)).

**Test.** `python/tests/test_torch_recovery.py`, `test_known_issue_a_listener_that_posts_again_after_an_error_lets_a_recovery_begin`, which is expected to fail.
