# XS9: On NFS a restored checkpoint is not seen, and is then erased

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** A job found no checkpoint and was stopped. One was moved into place from another host, and the job was started again at once. It began at step 0, and its first save deleted the restored files.

**Cause.** An NFS client remembers for up to a minute that a name is missing. A folder or a link that had been replaced was remembered likewise.

**Fix.** Every part of a path is fetched again from the server before it is believed. On any file system, a process that was told of no checkpoint refuses to save over one. See [the rules](../shared-folders.md).

**Test.** `xs9_` in `python/tests/guest_trials.py`, and `test_xs9_` in `python/tests/test_checkpoint_remains.py`.

**Cost.** One request to the server for each part of the path, at each look.
