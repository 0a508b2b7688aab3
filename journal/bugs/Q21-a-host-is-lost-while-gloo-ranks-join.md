# Q21: No spare replaces a host that is lost while Gloo ranks join

**State:** partly mended.

**Found by.** The testing of the launcher, on `7c2265bb`.

**How it showed.** The other ranks waited for PyTorch's timeout.

**Cause.** Only Graywire's backend told the launcher of a join.

**Fix.** A forked rank's `init_process_group` tells it. If a join fails, the run ends only once every host has been heard since.

**Test.** `test_a_spare_replaces_a_host_that_is_lost_while_gloo_ranks_join`, in `test_run_programs.py`.

**Cost.** A Gloo program behind `--no-python` runs none of the launcher's code, and still waits. `test_a_spare_replaces_a_host_that_is_lost_while_executed_gloo_ranks_join` is expected to fail.
