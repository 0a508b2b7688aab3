# CN3: Two verdicts of light loss stop a GPU's messages

**State:** mended.

**Found by.** The testing of the connectors.

**How it showed.** With `GRAYWIRE_GPU_DIRECT`, one agent held rail 0 to lose 0.5% and the other rail 1. No packet was dropped, yet the job failed at the deadline.

**Cause.** No segment was granted to a rail that was out of service, and a GPU's memory cannot be fetched in frames.

**Fix.** Such a buffer may use every rail while no rail is both in service and free of a failed queue pair. To take the least faulty rail only if all have verdicts would have left out a dead rail that has none.

**Test.** `a_gpus_messages_take_a_rail_that_is_out_of_service_only_if_no_other_works` in `crates/rdma/tests/carrier/rendezvous.rs`.

**Cost.** After a stall on the last rail in service, a GPU's payload may enter the others until a new queue pair is proved there.
