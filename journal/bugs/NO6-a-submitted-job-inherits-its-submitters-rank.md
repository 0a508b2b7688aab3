# NO6 and NO3: A job that a rank submits inherits that rank's place

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5` and a real Slurm.

**How it showed.** A rank of `graywire.run` submitted an evaluation of four tasks by `sbatch`. Each task was rank 0 of 1, and summed 100 for 400 (NO6). A successor that it submitted took all its hosts for one server, and never started (NO3).

**Cause.** The launcher speaks to its ranks by the user's own variables, such as `GRAYWIRE_LAUNCHER` and `GRAYWIRE_SERVER`, and `sbatch` hands those on.

**Fix.** Each rank also has a record of what it was told, and under which start of Slurm's or MPI's. Under another such start, the variables that still have those values are not read (`crates/settings/src/inherited.rs`). Python removes Graywire's own as it is imported. To look for the launcher among a process's ancestors would not do: a container hides it, and an `mpirun` that a rank runs has it there.

**Test.** `python/tests/test_submitted_jobs.py`, and those in that file of Rust's.

**Cost.** A `GRAYWIRE_LAUNCH` or `GRAYWIRE_SERVER` that the user gave the first job must be given to the next one anew. `RANK` and `WORLD_SIZE` stay in the environment, so a script that reads them itself must set them, as it must under torchrun.
