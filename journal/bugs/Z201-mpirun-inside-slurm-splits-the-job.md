# Z201: `mpirun` inside a Slurm allocation makes jobs of one rank

**State:** mended.

**How it showed.** Under `sbatch -n1`, `mpirun -np 3` gave the sums 1, 2 and 3, and not 6, with status 0. Other allocations timed out. MPICH's `mpiexec` had the same variables.

**Cause.** The rank and the size were each the first that was set among `RANK`, Slurm's and Open MPI's, and the ranks inherit Slurm's.

**Fix.** All come from the innermost launcher, and launchers that disagree in an unknown order are refused. See [launch-identity.md](../launch-identity.md).

**Test.** `python/tests/test_launches.py`, `test_mpirun_inside_another_launcher_starts_one_job` and the two after it, and `settings/launcher/tests.rs`.
