# KN11: RDMA trusts a NIC not to write after its queue pair is destroyed

**State:** partly mended. The library no longer trusts the fence, unless tags are off. NCCL's plugin must.

**Found by.** A reading of the documents.

**How it showed.** No hardware has shown it. A simulated NIC that changed a bit in each fenced receive changed bodies that had been checked, and sums that lay in those slots.

**Cause.** A slot was used for anything once its queue pair had been destroyed.

**Fix.** Such a slot is *suspect* for good. It serves only for receives, and their bytes are copied out before the tag is checked. A late write then hits nothing, or fails a tag and costs a queue pair.
To deregister the memory trusts the NIC as much. Never to use it again has no bound. Suspects are granted first once they are an eighth of the arena, so they are never more than that beside what has been granted at one time.

**What is left.** The plugin posts NCCL's own buffers, and cannot know when NCCL has read one. A write after the last check cannot be seen, so the only cure is to post none, which is `GRAYWIRE_CARRIER=udp`. With no tags, the library cannot see a late write into a slot that is being received into. `doctor` tests a NIC's fences.

**Test.** `a_nic_that_writes_after_its_fences_changes_no_body` and `known_issue_a_nic_that_writes_after_its_fence_reaches_a_lent_buffer`, in `crates/rdma/tests/carrier`.

**Cost.** After 16 fences, with the default 256 MiB, new queue pairs copy what they receive. That was not timed.
