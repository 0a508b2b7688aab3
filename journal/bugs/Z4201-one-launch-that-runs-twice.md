# Z4201: A launch that loses every process and its store runs anew, and a backup of its first run then bars replacements

**State:** mended, unless the machines' clocks put the two runs in the wrong order, or the first had come to a later job of its program.

**Found by.** The outside check's `views-two-servers`, with seed 420015, on `961441d0`.

**How it showed.** All four ranks were started again just as the store came back empty. None found `is_replacement` true. Nine seconds later the store was given a backup from before that.
A host then lost power, and its replacements timed out for the remaining 30 s. No result was wrong.

**Cause.** With no process and no entry left, nothing knew of the first run, so the launch began a second. The backup was of the first, and running ranks stay away from another run's disk, as in
[X9403](X9403-a-backup-of-an-earlier-run.md). Its fix keeps launches apart, and these two runs had one launch. The log said so, as `store-impaired`, and named the remedy: an empty disk.

**Fix.** The later run [sets the earlier one aside](../setting-a-backup-aside.md), and refills the store. A replacement that had entered the earlier one begins again.

**Test.** `python/tests/test_store_places.py`, `test_a_backup_of_a_launchs_first_run_keeps_no_replacement_from_its_second`, which was an expected failure, and the tests after it. Expected to fail: its case with a later job. The case of wrong clocks was reasoned, and not run.
