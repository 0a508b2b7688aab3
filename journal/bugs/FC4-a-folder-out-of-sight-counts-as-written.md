# FC4: A folder that is not mounted counts as written

**State:** mended.

**Found by.** A tester, who had been asked to break the rules for [last copies](../last-copies.md) and [descent](../descent.md).

**How it showed.** The shared file system was unmounted for a while, and the run failed. The launchers erased all copies with no word, and the next run loaded step 1 for 10.

**Cause.** A missing folder was taken for one that the user had removed. A save to another folder gave the copies up likewise.

**Fix.** Copies note the place and type of their folder's mount (`checkpoint/_mounts.py`). A folder with no checkpoint counts as removed only on that mount. A device's number would not do: a bind mount shares it, and NFS gets a new one at each mount.

**Test.** `test_fc4_` in `python/tests/test_checkpoint_rescue.py`.

**Cost.** Copies stay in memory for as long as the file system is away, and a launcher that exits meanwhile does not give 0. Copies that `c39960d5` made have no such note.
