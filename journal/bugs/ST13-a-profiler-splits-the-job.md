# ST13 and SA5: A profiler or a `tee` on one rank splits the job

**State:** mended.

**Found by.** The testing of starts, and a second one.

**How it showed.** The ranks had one command, and each waited for the other.

**Cause.** Only a wrapped rank had its command in its launch. A child of `multiprocessing` also had its descriptors' numbers there.

**Fix.** A parent that is given the command is no wrapper, and Python says which script it runs. Ranks of one program take the launch of the first to come. See [who-is-in-a-job.md](../who-is-in-a-job.md).

**Test.** `python/tests/test_identity_init.py`, `test_a_profiler_on_one_rank_does_not_split_a_job`; `python/tests/test_identity_names.py`, `test_one_command_is_one_job_though_only_some_ranks_are_wrapped`.

**Cost.** One more claim for each rank of a launcher's. A launch's programs share one store on a machine.
