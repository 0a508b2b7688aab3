# TR3: A spare keeps a finished run's snapshot, and the next run resumes it

**State:** partly mended. A job none of whose hosts has heard of the run's end still resumes it.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A host of a named run was cut off for 4 s, and was the spare until the run ended well. The same command then ran with newer base weights, and ended with the last run's: 200 for 1200.

**Cause.** Only erasure kept a finished run from being resumed, and a host erased only what its own ranks had seen return.

**Fix.** [A snapshot is loaded only on proof of descent](../descent.md). The hosts that see a call end keep a note, which a stale copy lacks, and they pass it to every host that they later share a job with. A spare also erases its copies at a good end.

Left: the host that was away, in a job with only hosts that have heard nothing. Their memories are then exactly those of a requeue that has lost the other hosts, which must resume. Only `latest` can tell the two apart, and it does if the run wrote checkpoints.

**Test.** `test_tr3_` and the drawn histories in `python/tests/test_snapshot_descent.py`. `test_known_issue_tr3_` there is expected to fail.

**Cost.** A lineage that has changed hosts leaves a few empty files in `memory`, until the host restarts.
