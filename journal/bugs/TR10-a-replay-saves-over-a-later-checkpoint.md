# TR10: A replay saves over a later checkpoint

**State:** partly mended. The replay after a fault can still do so, if the fault came within two steps of a save.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A named run saved step 81 on `SIGTERM`, was requeued, and replayed from the snapshot of step 2. A second signal took its one checkpoint to step 23.

**Cause.** A snapshot outranked a checkpoint within its life, as if a replay saved only where the first pass had.

**Fix.** A new launcher's job replays no step behind a checkpoint. Nor does any job after one that left its step by `sys.exit`, or whose ranks `graywire.run` had asked to end.

Left: within one launcher's life, a kill comes before the checkpoint's own snapshot has committed, and a signal or a clock then brings on a save during the replay. [To close that](../descent.md#a-replay-behind-a-checkpoint) would make every fault beside a save an inexact recovery.

**Test.** `test_tr10_` in `python/tests/test_snapshot_descent.py`. `test_known_issue_tr10_` there is expected to fail.

**Cost.** A requeue within two steps of a save goes on from that checkpoint, and so is only as exact as the checkpoint is.
