# TR11: A returning host gives a sweep's trial the last trial's weights

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A host was cut off in a sweep's first trial, and took a lost host's place in the second. That trial loaded the first one's snapshot of step 45, and ended with 200 for 1200.

**Cause.** The marks that said that the first call had returned were erased with its folders. The stale copy then looked cut short, so it was compared loosely.

**Fix.** The end of a call leaves [a note that outlives its folders](../descent.md). Whether all ranks had raised is now asked only of the folders of the lineage's last job, since a stale folder hid that too.

**Test.** `test_tr11_` and the drawn histories in `python/tests/test_snapshot_descent.py`.

**Cost.** That of [TR3](TR3-a-spare-keeps-a-finished-runs-snapshot.md).
