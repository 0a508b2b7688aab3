# CM6: Two drains at once lose a save that is only in memory

**State:** mended.

**Found by.** Reading the launcher while it was taught to change a job's size.

**How it showed.** Two hosts of a job that saved to memory were drained together, or one was drained just as another was lost. The next job had neither, and loaded the older checkpoint on disk, with a warning. Only one host, or none, had failed.

**Cause.** Launchers knew who had the copies of `train`'s snapshots, but not those of a `Writer`'s saves.

**Fix.** Each save and load tells the launcher which hosts share this one's pieces, and the rules for snapshots then apply. Hosts are drained one at a time, each until a job has loaded without it. Silent hosts that have both copies of a piece are waited for.

**Test.** `python/tests/test_run_saves.py`, in virtual time, and `test_two_hosts_that_share_copies_are_drained_at_once` in `test_run_sizes.py`.

**Cost.** Each drain is a restart of its own, and waits until the job has saved or loaded. Two silent hosts can hold the run up for `join_timeout`.
