# FC1: A rollback on other hosts is undone

**State:** mended.

**Found by.** A tester, who had been asked to break the rules for [last copies](../last-copies.md) and [descent](../descent.md).

**How it showed.** A named run went back from checkpoint 30 to 20 on new hosts, and saved step 30 again. Its requeue got one old host and one new, loaded the abandoned step 36, and ended with 2000088 for 90.

**Cause.** A rollback was seen only while `latest` was below the old lineage's checkpoint. Of two unrelated lineages, the furthest was taken.

**Fix.** Folders [carry the starts](../descent.md#going-back) that their jobs have heard of. A lineage is closed if the script has begun below its checkpoint since it saw that.

**Test.** `test_fc1_` in `python/tests/test_snapshot_descent.py`.

**Cost.** A folder has one more empty file for each checkpoint from which the run has begun. The rule needs clocks that differ by less than the time between the abandoned checkpoint and the new start.
