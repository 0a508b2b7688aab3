# FC10: A preempted run's best model is never joined

**State:** partly mended. If the launchers are killed with their watchers, or the run has a name and so no watchers, the pieces stay, and only a `Reader` loads them.

**Found by.** A tester, who had been asked to break the rule for [last copies](../last-copies.md).

**How it showed.** A script saved its best model at step 5, was preempted, and ended well in its requeue. Plain PyTorch loaded step 1 from that folder.

**Cause.** Launchers that were told to end only wrote pieces, and the requeue joined only the folders that it had used.

**Fix.** If all are told to end, they join the pieces too, unless a save is under way. That comes after the copies are erased, so a kill cuts nothing else short.

If a launcher is killed, or is torchrun, its watcher joins the pieces before it erases the copies. It cannot know that no job goes on. So it withdraws if any save has begun, and leaves the pieces for a `Reader` that may be loading them.

Left: nothing outlives the kill. Two designs would narrow that, and were only weighed. To join at every restart makes one host read and write the whole save beside the next job, whose first save then makes that work void. To cut pieces only between tensors would let a new `.metadata` name them with no copying, but changes the format, and the rules by which files are removed. Neither helps if the kill comes before the last piece or that file is written.

**Test.** `test_fc10_` in `python/tests/test_run_rescues.py` and `test_checkpoint_rescue.py`. `test_known_issue_fc10_` is expected to fail.

**Cost.** One launcher of a preempted run reads and writes each such save once more. That was not timed. After a watcher's join the disk has that save twice until the next, and a job that has gone on sends its next save to disk.
