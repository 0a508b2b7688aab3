# TD4: An old snapshot outranks a later checkpoint

**State:** mended.

**Found by.** The testing of `train` and the launcher, on `f1905124`.

**How it showed.** A named run was requeued on host A, then B, then A. It took A's snapshot of step 10, and overwrote the checkpoint of step 80.

**Cause.** A's memory is the same whether or not B has run. Only `start` can tell, and it was not asked.

**Fix.** A named run's new launch asks `start` once, on a build that is thrown away. The checkpoint wins only if it is past the next snapshot's commit. To take any later one would trade a whole snapshot for a checkpoint that may lack the generators. A `start` that can only return a constant is not asked, since it may clear the run's logs.

**Test.** `test_td4_` in `python/tests/test_train_checkpoints.py`.

**Cost.** One more build and one reading of the checkpoint at each launch. `7c2265bb` promised that `start` runs only if there is no snapshot.
