# X8401: A replacement takes no attempt for the latest if the store is away, or has forgotten

**State:** partly mended. It is a hole in the fix of [X7602](X7601-attempts-cost-a-job-its-head.md).

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** A replacement that torchrun had not started never found its job, and the survivors timed out. Either rank 0 and the store's disk had both been lost, or the store was down for the first 4 s of its start.

**Cause.** Only rank 0 kept the attempt listed. And the replacement looks once, for 2 s, since that connection does not fail over to another NIC.

**Fix.** The first case is mended with [X7605](X7605-only-rank-0-keeps-the-attempt-listed.md).

**What is left to try.** The look could be made by the client that takes the rank's place, which waits for the store on every NIC.

**Test.** `python/tests/test_attempts.py`, `test_a_replacement_finds_the_latest_attempt_in_a_store_that_is_late`, which is expected to fail.
