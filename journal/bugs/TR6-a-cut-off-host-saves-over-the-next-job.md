# TR6: A host that is cut off in its 30 s saves over the next job's checkpoint (KB2's first half)

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** Rank 0's launcher got `SIGTERM`, and its host was cut off. A spare took over and saved step 60. The old rank then put step 11 in the file.

**Cause.** A launcher renewed its own ranks' lease while they were ending, since the rest of the quorum might be leaving too.

**Fix.** Such ranks hold the lease only while a quorum grants it, unless no job can follow. So that they can still save when a whole run is preempted, a launcher that is told to end stays while any host's ranks have time left. To have the leader wait 30 s for a silent host was not built: the signal may come after the cut, so it would have to wait for every lost host.

**Test.** `test_tr6_` and `test_a_quorum_that_is_told_to_end_` in `python/tests/test_run_last_copies.py`.

**Cost.** A launcher of several that is told to end stays for at least 1.8 s. Ranks that are saving are stopped if so many launchers are killed or cut off that no quorum is left.
