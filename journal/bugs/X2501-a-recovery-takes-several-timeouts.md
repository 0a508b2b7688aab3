# X2501: A recovery under PyTorch can take several times its timeout

**State:** mended.

**How it showed.** By reading, while [each call's bound](../../docs/internals/bounds.md) was written down. `graywire.torch.recover` could wait for five join timeouts, and `shrink_group` for its group's and then the job's.

**Cause.** As in X1104, each of their waits had the whole timeout.

**Fix.** They share one countdown.

**Test.** `python/tests/test_bounds.py`, `test_the_waits_of_a_recovery_share_one_timeout`.

**Cost.** A recovery that fitted only by taking longer than it was allowed now fails.
