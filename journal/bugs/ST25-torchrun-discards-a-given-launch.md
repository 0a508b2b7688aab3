# ST25 and ST33: torchrun's name and a given launch replace each other

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** With restarts, two jobs with different launches were summed. Without, an elastic job that grew was refused.

**Cause.** Only one of the two names was kept.

**Fix.** Both are.

**Test.** `python/tests/launchers.py`, `test_two_jobs_that_one_launchers_ranks_make_at_once_have_their_own_sums`; `a_given_launch_and_torchruns_start_both_count`, in the settings.

**Cost.** A replacement from elsewhere needs the whole text of `comm.launch`.
