# MS14: Draining the host that breaks ties ends the run

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** Under `--nnodes 2:4`, one host was drained, and then the one with `--node-rank 0`. The other two had no quorum, exited with 75, and erased step 45.

**Cause.** The leader counted by its own quorum, which is smaller if it breaks ties, even when it was the one to leave.

**Fix.** Each report says whether its launcher breaks ties, and `Hosts._can_spare` counts the quorum of those that stay. A launcher that loses its quorum also writes its saves out.

**Test.** `test_ms14_`, and the drawn test, in `python/tests/test_run_last_copies.py`.

**Cost.** None. Such a drain waits for another host.
