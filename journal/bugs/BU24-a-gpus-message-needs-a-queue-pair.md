# BU24: A GPU's message has no way but a queue pair

**State:** open. No fix has been tried, since it needs a GPU to test.

**Found by.** A reading of the documents.

**How it showed.** With `GRAYWIRE_GPU_DIRECT`, a message for which no queue pair works on any rail fails at the deadline, though UDP reaches the peer. Registration by dma-buf and the flush have never run.

**Cause.** The processor cannot read or write a GPU's memory, so it cannot put it in frames.

**Fix.** None. [CN2](CN2-rdma-stays-at-a-nics-old-address.md), [CN3](CN3-verdicts-stop-a-gpus-messages.md) and [CN8](CN8-one-dead-nic-takes-rdma-from-every-rail.md) were the known ways to get there while some rail could carry RDMA. A fallback would copy segments through the host by CUDA. It must not wait for NCCL's kernel, which spins on that very message, and it must write a polled buffer in ascending order, which CUDA's copies do not promise.

**Test.** `known_issue_a_gpus_message_has_no_way_but_a_queue_pair` in `crates/rdma/tests/carrier/rendezvous.rs`.

**Cost.** None.
