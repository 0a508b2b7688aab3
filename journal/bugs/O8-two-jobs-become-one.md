# O8: Two jobs on one machine become one

**State:** mended.

**How it showed.** Two `srun` steps of one allocation summed each other's inputs, as OK. So did a fresh job and an orphan of the last.

**Cause.** A job with no key was named by Slurm's job, the port and the size, and any second claim of a rank was a replacement.

**Fix.** `Settings::launch` holds Slurm's step, Open MPI's namespace and torchrun's attempt. It is part of a keyless job's name, and a job
with a key refuses a process of another launch. A job with no key, launcher or name refuses a rank that a live process holds, and one that
another program started. Jobs that are given the same key or name and have no launcher are X2.

**Test.** `python/tests/test_keys.py`: `test_two_launches_on_one_machine_are_two_jobs`, and the two after it.

**Cost.** One more entry in the store. A replacement from another step of as many tasks needs `GRAYWIRE_LAUNCH`, and a second step that
reuses a key is refused while the first one's store lasts. In a job with no key, launcher or name, a paused process must be ended before it
is replaced, and ranks that different scripts start need `GRAYWIRE_JOB` (see X1201).
