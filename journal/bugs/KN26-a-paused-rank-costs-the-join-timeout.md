# KN26: A rank that is paused alone costs the deadline and the join timeout

**State:** mended.

**Found by.** A reading of the known issues, at `7c2265bb`.

**How it showed.** Under `graywire.run` the survivors wait for the paused rank until they give up, and only then is there a new job. No step is lost.

**Cause.** The launcher hears only of ranks that exit.

**Fix.** The process that forks the ranks reports those that a signal stops or continues. The leader starts a new job once other ranks are recovering, unless no restart is left.

**Test.** `test_kn26_` in `test_run.py` and in `test_run_spares.py`.

**Cost.** It counts as a restart. A wrapper's child, and a rank that a debugger or a cgroup has frozen, are not seen.
