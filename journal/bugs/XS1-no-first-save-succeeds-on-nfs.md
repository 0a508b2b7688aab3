# XS1: On NFS the first save to a new folder always fails

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** With two hosts and the default mount options, the second host raised `FileNotFoundError` for its file.

**Cause.** Every rank looked the folder up before the first rank made it, and its client remembered that it was missing.

**Fix.** Every rank asks the server for the path again, and calls `mkdir`, before it writes. See [the rules](../shared-folders.md).

**Test.** `xs1_` in `python/tests/guest_trials.py`.

**Cost.** A few requests to the server from each rank, at each save.
