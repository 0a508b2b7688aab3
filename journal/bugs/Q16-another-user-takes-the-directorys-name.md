# Q16: Another user ends a run by taking its directory's name

**State:** mended.

**Found by.** The testing of the launcher.

**How it showed.** `nobody` listed `/dev/shm` and made the same name on the spare. The next lost host was a refusal, which erased the snapshots.

**Cause.** The name followed from the run, and had no alternative.

**Fix.** If the name is another user's, a random suffix is added. A search reads every directory with that prefix that is this user's own and private.

**Test.** `python/tests/test_snapshot_hosts.py`, `test_another_user_cannot_take_the_directorys_name`.

**Cost.** None.
