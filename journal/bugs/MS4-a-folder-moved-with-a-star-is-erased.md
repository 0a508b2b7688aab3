# MS4: A folder that was moved with a star counts as empty, and is erased

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** After `mv latest/* moved/`, which misses the hidden `.metadata`, the job began at step 0. Its first save deleted the only copy of the data files.

**Cause.** No `.metadata` meant no checkpoint, and every data file that `.metadata` did not name was taken for the remains of a failed save.

**Fix.** A data file is removed only if a note proves that its save never took effect or has been replaced. A folder with files that no unfinished save explains raises, and so does an empty `.metadata`. See [the rules](../shared-folders.md).

**Test.** `test_ms4_` in `python/tests/test_checkpoint_remains.py`.

**Cost.** A save to disk makes and removes one more empty file. Files that a restore has left unused stay until the user removes them.
