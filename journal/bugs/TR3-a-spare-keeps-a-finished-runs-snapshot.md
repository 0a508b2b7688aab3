# TR3: A spare keeps a finished run's snapshot, and the next run resumes it

**State:** partly mended. A host that cannot know that it was left behind still gives its snapshot to a job of strangers.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A host of a named run was cut off for 4 s, and was the spare until the run ended well. The same command then ran with newer base weights, and ended with the last run's: 200 for 1200.

**Cause.** Only erasure kept a finished run from being resumed, and a host erased only what its own ranks had seen return.

**Fix.** [A snapshot is loaded only on proof of descent](../descent.md). The hosts that see a call end keep a note, which a stale copy lacks, and they pass it to every host that they later share a job with. A spare also erases its copies at a good end.

A host that was away, in a job with only hosts that had heard nothing, still gave its copy. But its launcher may have heard that a job has loaded the run without it. It then marks its copies, and [a later launcher passes them over](../descent.md#a-host-that-has-left).

Left: a launcher that ended or was cut off before it heard that, and torchrun. To mark on a mere exit caused [GA11](GA11-a-requeue-passes-over-the-survivors-snapshot.md). Such a host's memory is exactly that of a requeue which has lost the other host, and which must resume. Only `latest` can tell the two apart, and it does if the run wrote checkpoints.

**Test.** `test_tr3_` and the drawn histories in `python/tests/test_snapshot_descent.py`. `test_known_issue_tr3_` there is expected to fail.

**Cost.** A lineage that has changed hosts leaves a few empty files in `memory`, until the host restarts. A requeue whose only old host had left goes back to `start` with a warning, though the run may not have ended.
