# KN26: A rank that is paused alone costs the deadline and the join timeout

**State:** open.

**Found by.** A reading of the known issues, at `7c2265bb`.

**How it showed.** Under `graywire.run` the survivors wait for the paused rank until they give up, and only then is there a new job. No step is lost.

**Cause.** The launcher hears only of ranks that exit.

**Fix.** None yet. The process that forks the ranks could report those that are stopped, and the leader could end the job once the others are recovering.

**Test.** `test_known_issue_kn26_` in `test_run_spares.py` is expected to fail.

**Cost.** None.
