# RB10: An old future's error is not counted after a shrink or a new default group

**State:** mended.

**Found by.** The testing of records of clients' requests.

**How it showed.** A rank waited late for a failed future, and repeated its step. Steps 5 and 6 were summed.

**Cause.** Futures were watched only from the first `recover`, and were forgotten with their group.

**Fix.** They are watched from the first failure, and the latest 16 groups that had one are remembered.

**Test.** `python/tests/test_failed_futures.py`, its other two tests.

**Cost.** Those groups keep some memory after they are destroyed.
