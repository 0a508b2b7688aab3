# ST21: The documented replacement misses an `mpirun` of one machine

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** It had the job's launch, key and `MASTER_ADDR`, and timed out.

**Cause.** The job ignored `MASTER_ADDR`, and the replacement obeyed it.

**Fix.** A process with no launcher first looks for its launch's store on the loopback.

**Test.** `python/tests/test_starts.py`, `test_a_replacement_finds_a_job_that_its_launcher_has_kept_on_the_loopback`.

**Cost.** None.
