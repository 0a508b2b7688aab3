# ST15: Survivors miss a store at its other port

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** The master was restarted, and `MASTER_PORT` + 1 had been taken meanwhile. Its replacement never joined.

**Cause.** A rank forgot the spare port once the store had answered at the first, since another job's store may be there.

**Fix.** The spare is kept. Each connection to it must find an entry by which the master's ranks say that this store stands in for that port. That replaces the check which [ST20](ST20-consecutive-ports-split-a-job.md) made once, at the start.

**Test.** `python/tests/test_store_places.py`, `test_survivors_find_a_store_that_has_come_back_at_its_other_port`.

**Cost.** While the store is away, `MASTER_PORT` is dialled too.
