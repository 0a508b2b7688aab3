# TB4: A sweep runs out of restarts though it makes snapshots

**State:** mended.

**Found by.** The testing of `train` with a fresh batch of scripts, on `4c32678a`.

**How it showed.** After a restart that skipped two trials, three more kills ended the run, and no host could be drained.

**Cause.** The launcher counted progress by the call's number, which had gone back to 1.

**Fix.** A commit beyond a snapshot that was loaded is progress, whatever its number. A job that ends between two calls does not make the next wait for the last call's snapshot.

**Test.** `test_tb4_` in `test_run_spares.py`.

**Cost.** None.
