# Q14: With one dead NIC, the next killed rank ends the run

**State:** mended.

**Found by.** The testing of the launcher, on `7c2265bb`.

**How it showed.** No new job could reach PyTorch's store.

**Cause.** `MASTER_ADDR` was always on the network that faces the endpoint.

**Fix.** It is on the first network that no host of the job has lost. A rank that waits to join over a lost one is a new job.

**Test.** `test_pytorchs_store_moves_to_a_network_that_every_host_has`, in `test_run_plans.py`.

**Cost.** Hosts must list their rails in the same order.
