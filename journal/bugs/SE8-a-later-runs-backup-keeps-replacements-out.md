# SE8: A later run's backup keeps replacements from a run that was restored after it

**State:** open.

**Found by.** The testing of the fixes for backups.

**How it showed.** One launch had run A, and then run B on an empty disk. It was started again on A's backup, and the store then got B's. The job stayed away from it, and no replacement joined. An empty disk ends that.

**Cause.** Runs are [compared](../setting-a-backup-aside.md) by when they began, and not by their latest processes.

**Fix.** None has been tried. It would take the other run's announcements too.

**Test.** Expected to fail: `python/tests/test_store_places.py`, `test_known_issue_a_later_runs_backup_keeps_no_replacement_from_a_restored_one`. Also `audit/repros/SE8-*.py`.
