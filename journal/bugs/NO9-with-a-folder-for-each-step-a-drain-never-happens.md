# NO9: With a folder for each step, a drain never happens

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A host's rank was killed twice, ten saves apart, and each save had a new folder. Another host was then to be drained, and never was, though the spare was idle.

**Cause.** Such saves did not count as progress. So the host was blamed twice in a row and gave way, and as a spare it was never trusted again.

**Fix.** That of [MS7](MS7-a-folder-for-each-step-runs-out-of-restarts.md). The tester's script now holds.

**Test.** `test_ms7_` in `python/tests/test_run_progress.py`. None has the drain itself.

**Cost.** Folders that differ by more than their numbers still do not count.
