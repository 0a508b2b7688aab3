# Z1401: torchft's group does not start if a machine has as many ranks as there are replicas

**State:** mended.

**How it showed.** `benchmarks/hsdp/run --torchft` never took a step. Each quorum failed with "this machine's name leads to its loopback", which was untrue.

**Cause.** `LOCAL_WORLD_SIZE` equalled the group's size, so the settings took the job to be on one machine, and dropped the address at which rank 0 was to start the store.

**Fix.** A store is reserved only when the ranks have been seen to span machines, so it takes the address that it is given.

**Test.** `python/tests/test_starts.py`, `test_a_group_may_span_launchers_that_each_have_as_many_ranks_on_one_machine`.
