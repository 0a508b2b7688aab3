# ST7: A restarted sweep meets the next trial

**State:** partly mended.

**Found by.** The testing of starts.

**How it showed.** A rank was killed between two trials and started again. Its trial 0 was summed with the survivor's trial 1. A rank that skipped a trial after its `init` had timed out did the same.

**Cause.** Only an error marked a process as not new.

**Fix.** Ranks compare how many jobs they have had. That mends the restart, under every launcher. The skip cannot be mended: it makes the very calls of a retry, which must meet ([ST14](ST14-a-retried-init-never-meets.md)). A `GRAYWIRE_ATTEMPT` for each trial tells them apart. See [who-is-in-a-job.md](../who-is-in-a-job.md).

**Test.** `python/tests/launchers.py`, `test_a_sweep_goes_on_but_not_with_a_rank_that_has_begun_again`. Expected to fail: `test_known_issue_a_rank_that_skips_a_trial_after_a_timeout_does_not_meet_a_late_one`.

**Cost.** A new process can join a program's second job only if each job has its own attempt. A replacement makes two more requests to the store.
