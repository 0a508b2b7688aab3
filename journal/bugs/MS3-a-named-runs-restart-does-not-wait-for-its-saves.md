# MS3: A named run's restart does not wait for its saves (also KB5)

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** A run with `--nnodes 3:5` was started again, and two launchers came 8 s late. The other three loaded step 1, and saved over step 21. KB5, found by reading, was the same with spares that left the old hosts out.

**Cause.** Launchers looked only for `train`'s records when they chose and awaited hosts.

**Fix.** The old launchers write the save out as they end. If they were killed, each new one does as it starts, whether or not it gets a place. A `Reader` that lacks a piece waits for the launchers that have yet to come. See [the rule](../last-copies.md).

**Test.** `test_ms3_` in `python/tests/test_run_last_copies.py` and in `python/tests/test_run_rescues.py`.

**Cost.** If the save really is lost and some launcher never comes, the first load waits for `join_timeout`.
