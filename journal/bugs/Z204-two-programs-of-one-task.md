# Z204: Two programs that one task runs are taken for one job

**State:** mended.

**How it showed.** `mpirun sh -c 'a.py; b.py'`: if `a.py` fails early on one rank, that rank's `b.py` is summed with the others' `a.py`. So are two that run side by side.

**Cause.** Both inherit the launcher's name for the start.

**Fix.** A process that is not the launcher's own task adds its command line to that name. The same command, run twice by a wrapper, is that wrapper's replacement for the first.

**Test.** `python/tests/test_launches.py`, `test_two_programs_of_one_task_are_two_jobs_unless_they_are_given_one_launch`.
