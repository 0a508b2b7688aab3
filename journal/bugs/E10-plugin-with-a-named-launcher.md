# E10: `GRAYWIRE_LAUNCHER=slurm` stops NCCL's plugin

**State:** mended.

**Found by.** The testing of what the code assumes of other software.

**How it showed.** The plugin's `init` failed with "SLURM_PROCID is not set", although it was.

**Cause.** The plugin passed that variable on, but hid the launcher's own.

**Fix.** It hides both.

**Test.** `tools/cli/tests/network/nccl.rs`, `a_launcher_that_is_named_for_the_job_does_not_stop_the_plugin`. It was not run on the old code, on which the bug's script failed.

**Cost.** None.
