# Z4201: A launch that loses every process and its store runs anew, and a backup of its first run then bars replacements

**State:** open.

**Found by.** The outside check's `views-two-servers`, with seed 420015, on `961441d0`.

**How it showed.** All four ranks were started again just as the store came back empty. None found `is_replacement` true. Nine seconds later the store was given a backup from before that.
A host then lost power, and its replacements timed out for the remaining 30 s. No result was wrong.

**Cause.** With no process and no entry left, nothing knew of the first run, so the launch began a second. The backup was of the first, and running ranks stay away from another run's disk, as in
[X9403](X9403-a-backup-of-an-earlier-run.md). Its fix keeps launches apart, and these two runs had one launch. The log said so, as `store-impaired`, and named the remedy: an empty disk.

**Fix.** None. [The guarantees](../../docs/guarantees.md) state the limit. The running ranks could move to a new part of the store and lead replacements there, as [a launch's next job](../trials-that-look-alike.md) does.
But the ranks of a first run that was only cut off see the same when they come back: their launch, with another list of ranks. They would take the second run's replacements.
To choose takes the clocks of different machines, or asking the other run's processes, whose silence proves nothing.

**Test.** Expected to fail: `python/tests/test_store_places.py`, `test_known_issue_a_backup_of_a_launchs_first_run_keeps_no_replacement_from_its_second`.
