# PR11, LD20: With `--log-dir /dev/null`, torchrun's restart forgets the snapshots

**State:** mended.

**Found by.** The testing of public reports' situations, and the following up of leads.

**How it showed.** A rank was killed in step 17, and the restart began at step 0 with no warning.

**Cause.** The run was named by the directory in `TORCHELASTIC_ERROR_FILE`, which is then empty.

**Fix.** It is named by the agent's process id and start time. A restarted run that finds no snapshot says so.

**Test.** `python/tests/test_snapshot_calls.py`, `test_under_torchrun_each_program_and_each_job_resumes_only_its_own`.

**Cost.** None.
