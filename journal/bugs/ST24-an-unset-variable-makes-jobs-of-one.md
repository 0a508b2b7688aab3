# ST24: Removing a variable makes jobs of one rank

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** Under `mpirun` in a batch script, a program deleted `SLURM_JOB_ID`. Three ranks each got 1.

**Cause.** Slurm's variables then differed from the ancestors', so Slurm looked innermost.

**Fix.** A variable that is gone or empty shows no launcher.

**Test.** `python/tests/test_identity_init.py`, `test_a_variable_that_is_gone_does_not_make_the_batch_script_the_launcher`.

**Cost.** None.
