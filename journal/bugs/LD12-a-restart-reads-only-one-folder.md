# LD12, LD23: A restart reads only one folder for each rank

**State:** mended.

**Found by.** The following up of leads.

**How it showed.** A host had a hung rank's stale folder beside its replacement's, and the run went from step 80 back to 15. Four ranks of two hosts were started on four hosts, and went back to `start`. So did a start beside paused ranks.

**Cause.** Each process claimed one folder, and nobody looked into the others.

**Fix.** A host's ranks share out all its folders. They move the sound files of a free one, and link those of one that a paused process holds. No process writes again to a file that has two links.

**Test.** `python/tests/test_snapshot_hosts.py`: `test_a_restart_on_other_hosts_reads_all_of_their_folders` and `test_a_restart_beside_paused_ranks_takes_their_copies`.

**Cost.** A hung rank's folder stays until the first recovery after it has ended.
