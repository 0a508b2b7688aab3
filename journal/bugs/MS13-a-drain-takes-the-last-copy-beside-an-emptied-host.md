# MS13: A drain takes the last copies beside a host whose memory was emptied

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** One host's `/dev/shm` was emptied, and its neighbour was drained. The new job loaded step 1, while the drained host still had the pieces of step 20.

**Cause.** The leader trusted the partners that ranks had named at the last save.

**Fix.** The drained host writes its pieces out, the `Reader` waits for that, and the host stays until it has. A launcher also notices that its directory has vanished, and all the others then write at once. See [the rule](../last-copies.md).

**Test.** `test_ms13_` in `python/tests/test_run_last_copies.py`, and `test_kb6_ms13_` in `python/tests/test_run_rescues.py`.

**Cost.** A drain takes as long as the host's write, and waits while the disk is full.
