# PR9: `/dev/shm` is emptied, and a healthy run begins again

**State:** mended.

**Found by.** The testing of public reports' situations.

**How it showed.** After an `rm`, as by systemd's `RemoveIPC`, every rank died of `FileNotFoundError`. The next job began at step 0.

**Cause.** The error was taken for the script's own.

**Fix.** A folder that is gone holds nothing. The next snapshot makes it again, and copies all its pieces from the living state.

**Test.** `python/tests/test_snapshot_hosts.py`, `test_copies_that_are_harmed_under_a_living_job_are_made_again`.

**Cost.** Until that snapshot, the host's pieces have only their other copy.
