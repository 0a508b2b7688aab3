# TR15: A full memory turns off the comparison of replayed steps

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** `/dev/shm` had been full since step 10. Step 200 gave other bits in a new job's replay, and the run ended with 0.

**Cause.** A row of digests that could not be appended was dropped in silence.

**Fix.** Such a row becomes the name of an empty file, which takes no block. To reserve room with each snapshot would not do, since a full memory skips snapshots, and the rows then have no bound. If the file system has no inode left either, a warning says that the steps could not be compared.

**Test.** `test_tr15_` in `python/tests/test_snapshot_descent.py`.

**Cost.** An inode for each step and rank, while the memory is full.
