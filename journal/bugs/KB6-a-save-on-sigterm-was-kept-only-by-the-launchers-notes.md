# KB6: A save on SIGTERM was kept only by the launchers' notes

**State:** mended.

**Found by.** A reader of CK9's fixes.

**How it showed.** It did not show again. CK9 had lost such a save, its first fix failed 18 cases, and its last had run only in virtual time.

**Cause.** The leader decided from reports whether to wait for a silent host, and a report can be older than the last save.

**Fix.** Those reports are gone. A job waits whenever the index names a piece that is nowhere, while any host may yet write. See [the rule](../last-copies.md).

**Test.** CK9's cases in `python/tests/test_run_saves.py`, unchanged, and `test_kb6_` in `python/tests/test_run_rescues.py`, on real processes.

**Cost.** Less than before: no job waits for a silent host unless a piece is missing.
