# NO2: `scancel` leaves the snapshots in memory

**State:** partly mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** After `scancel`, each host that had had a place kept an unnamed run's copies in `/dev/shm`.

**Cause.** A launcher that was told to end left the erasing to the watcher, in case it was started again. Slurm kills the watcher too.

**Fix.** Once the plan says that every launcher is leaving, none will remember the run's name, so each erases its copies as it exits. Its saves are in their folders by then. A single launcher that is told to end, or one that has no quorum, still leaves that to the watcher.

**Test.** `test_no2_` in `python/tests/test_run_progress.py`.

**Cost.** A launcher that is told to end stays for at least 1.8 s, unless it is the only one.
