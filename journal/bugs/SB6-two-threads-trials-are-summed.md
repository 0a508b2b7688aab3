# SB6, SC9, SC21 and SG4: Two threads' trials are summed

**State:** partly mended.

**Found by.** A third testing of starts.

**How it showed.** A pool of two threads called `graywire.init()` for each trial, and the trials were mixed.

**Cause.** Whichever thread came first on each rank made the first job.

**Fix.** A plain `init()` is refused while another thread is in the same outermost function, and is not idle at a queue. At first any `variables` lifted that, and an idle pool was refused (SC9). The last thread was let in once the others had been refused, so the function is now remembered (SC21). To refuse only the second call would be too late for the first one's sums. Threads that run different functions are kept apart if each one's function is also running in the other's process. That misses a rank that is quick to reach its first trial. To let one side's evidence do was tried, and undone: it refused a rank that joins from an event loop's thread, beside one that has an idle loop (SG4).
If neither is, each rank has skipped the other's trial. The processes and calls are then those of one job whose ranks each have a function of their own, which `7c2265bb` runs. No fix can keep both, so that job must now have a `GRAYWIRE_ATTEMPT`: unnamed ranks on spawned threads must run one function.

**What is left.** A trial on one rank's main thread can still meet one on another's spawned thread. That is the event loop's case, which stays allowed.

To allow [only one unnamed job at a store](../trials-that-look-alike.md#one-unnamed-job-at-a-store) does not mend the rest, since what is summed is the store's first job.

**Test.** `python/tests/test_identity_sweeps.py`, `test_trials_on_threads_must_be_named`. Also `test_trials_in_two_functions_on_threads_are_two_jobs`. For SG4, `test_but_an_idle_event_loop_is_no_trial`, which is refused without the fix. `test_or_if_only_one_rank_has_begun_both` and `test_so_are_they_if_the_other_thread_has_yet_to_begin` were expected to fail, and now pass. Expected to fail: `test_known_issue_or_if_one_of_them_is_the_main_thread`.

**Cost.** Such threads must name their jobs, even if only one makes any.
