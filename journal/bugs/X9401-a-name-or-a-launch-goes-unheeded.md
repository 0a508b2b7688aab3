# X9401: Jobs with one key sum each other's inputs, though their names or launches differ

**State:** mended. It was a hole in the fix of [X2](X2-two-jobs-with-one-key-and-port.md).

**Found by.** An independent tester of operations, with real processes and etcd.

**How it showed.** A second job had the first's key and store. Its rank took the place of the first's, and both returned a sum of both jobs' inputs. That happened if their names differed but their `GRAYWIRE_LAUNCH` did not,
if only one had a name or a launch, and if only Slurm's job ids differed, as under `srun torchrun`.

**Cause.** Only the launch was compared. `GRAYWIRE_LAUNCH` took the place of the name, Slurm's id counted only with a step that had started all ranks, and a process with no launch compared nothing.

**Fix.** `GRAYWIRE_JOB` is added to a launch that is given. Every process is compared with the list of ranks ([X9702](X9702-a-start-with-no-launch-takes-the-store.md)): by its launch, or else Slurm's name for the job, or else `none` (`join/identity.rs`).
Slurm's name does not count beside `GRAYWIRE_LAUNCH` or in an attempt, since those are how the nodes of several allocations make one job.

**Test.** `python/tests/test_rivals.py`, `test_jobs_that_differ_in_name_or_launch_stay_apart_though_one_has_none`.

**Cost.** A replacement that is started by hand, in a job that has a name or a launch, is now refused unless it has them too. The error gives the `GRAYWIRE_LAUNCH` that admits it.
