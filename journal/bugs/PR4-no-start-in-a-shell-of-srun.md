# PR4: Spawned ranks never meet in a shell of `srun`

**State:** mended.

**Found by.** The testing of public bug reports' situations.

**How it showed.** In `srun -n 2 --pty bash`, two spawned ranks each said that the other had not come.

**Cause.** Only the rank whose `RANK` happened to equal Slurm's took Slurm's name for the start.

**Fix.** At PyTorch's store that name does not depend on `RANK`.

**Test.** `python/tests/test_identity_groups.py`, `test_each_task_may_spawn_a_job_of_its_launchers_size`.

**Cost.** None.
