# ST11: Two containers' `mpirun`s are one job

**State:** mended.

**Found by.** The testing of starts.

**How it showed.** With Open MPI 5 and the host's network, both had the namespace `prterun-HOST-1@1`, and were summed.

**Cause.** That version has no random variable.

**Fix.** A job of one machine adds the address of its daemon. Across machines each daemon has its own, so there the key and `MASTER_ADDR` must differ: see [BU3](BU3-two-jobs-with-one-identity.md).

**Test.** `python/tests/test_identity_init.py`, `test_two_mpiruns_with_one_host_name_and_process_id_are_two_jobs`. The first script held with Open MPI 5.0.11.

**Cost.** None.
