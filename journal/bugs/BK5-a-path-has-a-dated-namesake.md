# BK5: A chosen path passes for a dated one of the same name

**State:** open.

**Found by.** [The attempt to make a snapshot resume wrongly](../checks.md#a-second-reading-of-bk1-and-scripts-against-the-judge), on `66cd92aa`.

**How it showed.** One function had a local `path` for a dated log, and the steps read their data from another variable called `path`. A second start with the same command line and other data took the first one's snapshot. So did one whose data's path was computed with `random.randint`. A replayed step that reads the data would have been refused, so these scripts read it only in step 0.

**Cause.** `sources.py` knows variables by their names, and not by their scopes. And a path that is drawn may differ, whatever it leads to.

**Fix.** None. To let no path differ would end both and delete much of `sources.py`, but every script with a dated folder would miss until `ignore` named it. A restart from a checkpoint takes the old weights too.

**Test.** Expected to fail: `in_a_path_with_a_dated_namesake`, in `test_snapshot_trials.py`.

**Cost.** None.
