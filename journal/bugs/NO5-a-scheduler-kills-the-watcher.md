# NO5: A scheduler kills the watcher, and a finished run is resumed

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Slurm, or a container's end, killed all that torchrun had left behind. The next run of the same name ended with the last one's weights.

**Cause.** A watcher erased a named run's snapshots only after torchrun had exited, and nothing else kept them from being loaded.

**Fix.** That of [TR13](TR13-os-exit-keeps-a-finished-runs-snapshot.md).

**Test.** `test_tr13_no5_` in `python/tests/test_snapshot_descent.py`.

**Cost.** None.
