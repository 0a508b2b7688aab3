# ST12: Jobs that tasks fork evict each other

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** Two tasks each forked two ranks, with stores of their own and one `GRAYWIRE_STORE`.

**Cause.** With that variable and a launcher's name, PyTorch's store was left out.

**Fix.** Ranks meet at the store that they gave, unless the user has named the start and they have its numbers.

**Test.** `python/tests/test_identity_groups.py`, `test_each_task_may_spawn_a_job_of_its_launchers_size`.

**Cost.** Such a job's `comm.launch` is no longer the launcher's name alone.
