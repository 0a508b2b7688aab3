# UR4: Two pods of one machine have both copies of a save

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** Each machine ran two launchers. One machine was lost, and step 10 was loaded, though step 50 was said to be on two hosts.

**Cause.** Each launcher makes up a `GRAYWIRE_SERVER`, and copies were placed by server. `train`'s snapshots were placed so too.

**Fix.** `Placement` takes each rank's machine, which is its kernel's boot id unless the user has set `GRAYWIRE_SERVER`. A job on one machine saves to disk. Under `train` it keeps its copies on two of its servers, as before.

**Test.** `test_ur4_` in `python/tests/test_checkpoint_rescue.py` and in `python/tests/test_run_rescues.py`.

**Cost.** Launchers that share a kernel save to disk, unless a test gives each a `GRAYWIRE_SERVER`. `train` makes one more gather in each recovery.
