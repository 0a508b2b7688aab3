# SD5: `SEED=$((i + RANK))` stops a wrapper's second trial

**State:** open.

**Found by.** A fourth testing of starts. The fix of BU3 caused it.

**How it showed.** The second trial's ranks never met. The timeout's error gave the remedy.

**Cause.** Rank 0 has the value that rank 1's wrapper gave to its last run. That is the very sign of a rank that is a trial behind.

**Fix.** None. To excuse tasks that have noted equally many runs fails once one has had a restart, and then sums two trials.

**Test.** Expected to fail: `python/tests/test_identity_sweeps.py`, `test_known_issue_trials_may_pass_a_value_on_from_rank_to_rank`.
