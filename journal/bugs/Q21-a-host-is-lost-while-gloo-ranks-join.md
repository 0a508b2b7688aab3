# Q21: No spare replaces a host that is lost while Gloo ranks join

**State:** mended.

**Found by.** The testing of the launcher, on `7c2265bb`.

**How it showed.** The other ranks waited for PyTorch's timeout.

**Cause.** Only Graywire's backend told the launcher of a join.

**Fix.** `init_process_group` is wrapped to tell it: after the fork, or for a program behind `--no-python` as PyTorch loads the plugin. If a join fails, the run ends only once every host has been heard since.

**Test.** `test_a_spare_replaces_a_host_that_is_lost_while_gloo_ranks_join`, in `test_run_programs.py`.

**Cost.** A backend that connects only at its first collective, as NCCL may, is not seen to wait.
