# KN16: A shrunk job's steps end with its members

**State:** impossible.

**Found by.** A reading of the documented limits.

**How it showed.** A shrunk job commits steps, and all its members end. The rank that was left out has only older state.

**Cause.** Those results were only in the memory of the processes that ended.

**Fix.** None is possible in a library of collectives: the job may have been cut off from every other machine while it worked, and a shrink is promised to allow that. The loss is reported by `LeftOut`, in which [V6](V6-committed-steps-are-lost-unsaid.md) and [LD7](LD7-recover-swallows-left-out.md) were holes.

**Test.** `python/tests/test_second_jobs.py`, `test_a_rank_that_outlives_the_winners_unawares_is_told`.

**Cost.** None.
