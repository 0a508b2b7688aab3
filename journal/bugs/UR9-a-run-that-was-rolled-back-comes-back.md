# UR9: A run that was rolled back comes back, with its NaN

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** After a NaN in step 55, a run was started from `checkpoint-25`, and requeued at step 52. It resumed the abandoned run's step 55, and ended with 0.

**Cause.** A save stayed in memory if the folder had any `Writer`'s checkpoint, so the abandoned run's stayed there as the new run's fallback.

**Fix.** A save stays in memory only if this process wrote the checkpoint that is on disk, or its last load was from that folder while it had that checkpoint. Otherwise it replaces it. Until the new run's first save, the folder is still the abandoned run's.

**Test.** `test_ur9_` in `python/tests/test_checkpoint_rescue.py`.

**Cost.** A job's first save to a folder that it has not just loaded goes to disk.
