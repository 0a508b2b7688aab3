# PR13: Two jobs under one torchrun swap their snapshots

**State:** mended.

**Found by.** The testing of public reports' situations.

**How it showed.** Each worker was a job of one rank. After a restart they saved 3000 and 30, for 30 and 3000. With no fault, the first to finish erased both jobs' snapshots.

**Cause.** Both had the launcher's directory, and each took whichever folder was free.

**Fix.** A record has the ranks that the launcher gave to its job's members. A job leaves other members' lineages alone, and erases only its own.

**Test.** `python/tests/test_snapshot_calls.py`, `test_under_torchrun_each_program_and_each_job_resumes_only_its_own`.

**Cost.** None.
