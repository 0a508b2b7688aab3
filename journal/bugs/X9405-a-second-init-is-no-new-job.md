# X9405: With `GRAYWIRE_STORE` and no torchrun, a second `init_process_group` is no new job

**State:** mended.

**Found by.** An independent tester of operations.

**How it showed.** Each rank made the default group, destroyed it, and made it again. All were then replacements in the first job, and a second job of another size was refused. No result was wrong.

**Cause.** All the jobs of one launch had one part of the store.

**Fix.** Each has its own, and a process that waits in a part which the others have left follows them. See [Trials that look alike](../trials-that-look-alike.md).

**Test.** `test_a_second_default_group_is_a_new_job_though_the_store_is_given`, and in `python/tests/test_identity_turns.py`, `test_a_second_job_has_no_replacements_and_may_have_another_size`.

**Cost.** One more read at every start. A later job's `comm.launch` ends in `+part=N`.
