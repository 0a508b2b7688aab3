# PY11, PR12: A rank that `multiprocessing` forked counts as crashed when it returns

**State:** mended.

**Found by.** The testing of the Python clients. PR12 came from public bug reports' situations.

**How it showed.** A pipeline's first stage returned, and the second could no longer send to the third (PY11). At 2% loss, ranks that had passed the last barrier left nobody to repeat a lost commit, and the third was fenced, in the 29th job (PR12).

**Cause.** Such a child runs no `atexit` handlers. Its finalizer only flushed messages.

**Fix.** That finalizer waits for the child's threads, and then leaves the job as any exit does: see [leaving-last.md](../leaving-last.md).

**Test.** `python/tests/test_exits.py`, `test_a_forked_rank_that_returns_has_not_crashed`. PR12's own trial then ran 376 jobs without a fence.

**Cost.** Such a child now waits for its open collectives, unless it ends in an exception.
