# UR10: A named run keeps its NaN through a rollback

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** The operator ended a run, deleted the checkpoint that had the NaN, and started it again. It resumed the snapshot of step 36, and ended with 0 and NaN weights.

**Cause.** Only a later checkpoint won over a snapshot.

**Fix.** Each rank marks the latest checkpoint that it has seen. If a new job's `latest` is below that, [the lineage is closed for good](../descent.md#going-back), also for hosts that are away, and the run goes on from `start`. The runbook has a section on going back.

**Test.** `test_ur10_`, the two tests after it, and the drawn histories in `python/tests/test_snapshot_descent.py`.

**Cost.** A script that deletes its own newest checkpoint restarts from the one before, until it saves a later one. A new launcher's job that finds no checkpoint at all, where there was one, is refused.
