# BK5: A chosen path passes for a dated one of the same name

**State:** mended.

**Found by.** [The attempt to make a snapshot resume wrongly](../checks.md#a-second-reading-of-bk1-and-scripts-against-the-judge), on `66cd92aa`.

**How it showed.** One function had a local `path` for a dated log, and the steps read their data from another variable called `path`. A second start with the same command line and other data took the first one's snapshot. So did one whose data's path was computed with `random.randint`. A replayed step that reads the data would have been refused, so these scripts read it only in step 0.

**Cause.** `sources.py` knows variables by their names, and not by their scopes. And a path that is drawn may differ, whatever it leads to.

**Fix.** No path may differ unless `ignore` names it: not one that is dated, numbered or made from the local rank, nor one that `build` draws. A miss lists the values that differ, as the line to add.
The source is still read for seeds, clocks and the local rank, and still by names. A clock's namesake must also be a `float` that is near the present.

**Test.** `in_a_path_with_a_dated_namesake` and `in_a_drawn_path`, in `test_snapshot_trials.py`.

**Cost.** A script whose steps can reach a dated folder misses until `ignore` names it, which undoes the fixes of [TD1](TD1-a-dated-folder-ends-the-run.md) and [TG3](TG3-a-numbered-folder-ends-the-run.md). If `build` makes that folder, a single replacement ends the run.
