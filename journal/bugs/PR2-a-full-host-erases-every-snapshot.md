# PR2, KN15: One host's memory is briefly full, and every host erases its snapshots

**State:** mended.

**Found by.** The testing of public reports' situations. That a refusal erases was a known issue.

**How it showed.** Another program filled one host's `/dev/shm` for 6 s, after step 60. The named run was refused, and its next start began at step 0.

**Cause.** A lack of room was a refusal at any step, and any refusal erased all snapshots.

**Fix.** A folder raises nothing for a lack of room: it holds less. Other hosts take a full one's copies, and a snapshot that would have fewer copies than the last is skipped. A refusal erases only if nothing but the refused job knew of the snapshots. A named run says where they are. [The design](../life-of-snapshots.md).

**Test.** `python/tests/test_snapshot_hosts.py`, `test_a_full_file_system_skips_snapshots_and_keeps_the_last`; `python/tests/test_snapshot_calls.py`, `test_no_refusal_and_no_launchers_end_erases_a_named_run_that_is_unfinished`.

**Cost.** While one of only two hosts has no room, the snapshot gets older. Each skip is logged.
