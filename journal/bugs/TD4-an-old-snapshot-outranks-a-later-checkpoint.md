# TD4: An old snapshot outranks a later checkpoint

**State:** open.

**Found by.** The testing of `train` and the launcher, on `f1905124`.

**How it showed.** A named run was requeued on host A, then B, then A. It took A's snapshot of step 10, and overwrote the checkpoint of step 80.

**Cause.** A's memory is the same whether or not B has run. Only `start` can tell, and it was not asked.

**Fix.** One was built and undone. A named run's new launch asked `start` once, on a build that it threw away, and took a checkpoint that was past the next snapshot's commit. The script then held. But a `start` that finds no checkpoint may begin the run's files anew, and one erased its metrics at every resumption (TE1). That is plainer use than this bug, and `7c2265bb` promises that `start` runs only if there is no snapshot.

**Test.** `test_td4_` in `python/tests/test_train_checkpoints.py` is expected to fail.

**Cost.** None.
