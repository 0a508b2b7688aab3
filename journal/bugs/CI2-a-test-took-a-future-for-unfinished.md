# CI2: a test took a future for unfinished

**State:** mended.

**Found** by CI, on 1e806cca: `test_a_recovery_does_not_wait_for_a_separate_jobs_callback` hung, once in five runs of the suite.

**Cause.** The test was wrong, and not the product. Rank 0 chained a callback that waits for its own recovery to a receive's future. Rank 2's message came first, so PyTorch ran the callback in the main thread, which then never recovered. The failure's stack shows `take` called from `main`.

**Fix.** Rank 2 sends only once the callback is chained. The assertions and limits are the same, and the callback now always runs on the thread that the test is about.
