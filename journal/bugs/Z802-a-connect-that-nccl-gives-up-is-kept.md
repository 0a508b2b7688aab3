# Z802: A `connect` that NCCL gives up is kept for ever

**State:** mended.

**How it showed.** NCCL calls `connect` until it is given a connection, and simply stops if the communicator is aborted. The half-made connection then kept its session, with a socket on each NIC at both ends, until the process exited.

**Cause.** Waiting connections belonged to the process, and `finalize` did nothing.

**Fix.** They belong to the communicator's context, and `finalize` closes them. Version 10 of the API has neither, so there a later `connect` closes those that NCCL has not asked for in a whole deadline.

**Test.** `python/tests/test_nccl_plugin.py`, `test_a_connect_that_nccl_gives_up_is_freed_with_its_communicator`.
