# FC10: A preempted run's best model is never joined

**State:** partly mended. A launcher that is killed before it has joined them leaves pieces, which only a `Reader` loads.

**Found by.** A tester, who had been asked to break the rule for [last copies](../last-copies.md).

**How it showed.** A script saved its best model at step 5, was preempted, and ended well in its requeue. Plain PyTorch loaded step 1 from that folder.

**Cause.** Launchers that were told to end only wrote pieces, and the requeue joined only the folders that it had used.

**Fix.** If all are told to end, they join the pieces too, unless a save is under way. That comes after the copies are erased, so a kill cuts nothing else short.

**Test.** `test_fc10_` in `python/tests/test_run_rescues.py`.

**Cost.** One launcher of a preempted run reads and writes each such save once more. That was not timed.
