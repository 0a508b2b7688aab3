# J2, Q10: A wrapper's next program resumes the one that failed

**State:** mended.

**Found by.** The testing of `train`, and of the launcher.

**How it showed.** Under torchrun a shell ran one program for each learning rate. The first raised its own error, and the second ended with its weights. With the rate as an argument, the second was refused.

**Cause.** The directory was named after the launcher alone, and had room for one call's snapshots.

**Fix.** A directory holds any number of lineages. Each is marked with the launcher's worker that made it, so a program knows those of its own attempt. It never takes one that has returned, and takes another only if all of the label matches, the wrapper's variables included. [The design](../whose-snapshot.md).

**Test.** `python/tests/test_snapshot_calls.py`, `test_under_torchrun_each_program_and_each_job_resumes_only_its_own`.

**Cost.** The failed program's snapshot stays in memory until the next one is as far, ends, or needs the room.
