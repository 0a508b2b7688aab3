# Z3401: a shrunk job that has outlived its deciders cannot go back

**State:** mended.

**How it showed.** Two of a shrunk job's three ranks ended unseen and were replaced. The third was warned, as promised, but its next `recover` timed out, and so did the replacements' starts.

**Cause.** Only a join of all ranks could give up views that may have been lost, and a shrunk job has no such join.

**Fix.** A join of the whole shrunk job will do if every rank outside has exited, since no process is then left in any lost view (`may_start_anew` in `crates/engine/src/engine/views/petition.rs`). One decider must survive, to choose between this start and one by all ranks. The model of views has only the start by all ranks.

**Test.** `crates/engine/tests/job/forsaken.rs`: `a_caller_that_was_warned_goes_back_to_it_only_if_no_rank_outside_runs`. `python/tests/test_second_jobs.py`: `test_a_rank_that_outlives_the_winners_unawares_is_told[shrunk]`, which failed in all five runs before the fix.
