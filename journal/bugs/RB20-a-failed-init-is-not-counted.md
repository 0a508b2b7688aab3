# RB20, VB8: A failed `init` is not counted

**State:** mended.

**Found by.** The testing of the record of errors.

**How it showed.** A side job's `init` timed out, the step was repeated, and the main job summed 5 with 6.

**Cause.** The start failed before the job had a record. The first fix also took a process for several callers if it had held another rank of a closed job (VB8).

**Fix.** A start that fails, unless by its settings, counts in the process's open jobs. Closed jobs give up their seats.

**Test.** `crates/graywire/tests/errors.rs`, `so_does_a_start_that_fails` and `and_a_job_in_which_the_process_has_changed_its_rank`.

**Cost.** A program that tries an optional second job, and goes on without it, must resync the first. Nothing tells it from one that repeats its step, and a wrong sum is worse.
