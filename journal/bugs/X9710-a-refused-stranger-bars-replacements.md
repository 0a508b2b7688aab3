# X9710: A stranger with no launch is refused, but leaves a named job unable to take replacements

**State:** mended. It came with [X9702](X9702-a-start-with-no-launch-takes-the-store.md)'s fix.

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** The stranger marked the job as mixed, or took a rank's first claim, before the list of ranks refused it.

**Cause.** A process with no launch compared nothing until it had claimed its rank.

**Fix.** Every process first reads the launch, from the list of ranks or else from its own entry.

**Test.** `python/tests/test_attempts.py`, `test_a_stranger_with_no_name_leaves_no_trace_in_a_job_that_gathers`.

**Cost.** One more round trip to the store as a rank starts.
