# Z3501: One sample with no queue starts workers on a full link

**State:** mended.

**Found by.** [The second comparison](../speed-and-its-costs.md#the-second-comparison), in which 8 MiB on links of 1 Gbit/s went from 55 to 68 ms, with twice the processor time.

**How it showed.** The library took 61.9 and 60.6 ms, and with `GRAYWIRE_WORKERS=1` 54.6 and 55.6. Workers sent 1.9 times the packets and 1.4 times the bytes.

**Cause.** Since [Z2303](Z2303-a-slow-thread-never-gets-its-workers.md), any 4 MiB that met no standing queue proved the processor the limit. A full link has no such queue while windows open or a peer is late.
With a dead NIC, 3 logged samples of 30 had none, the first among them. To take the workers away needed four samples in a row that were more than half queued, and there they lay on both sides of a half.

**Fix.** A slow link needs four clear samples in a row, and a fast one still needs one. A sample counts against workers from a quarter queued. Unshaped links showed 6% at most.

**Test.** `worker/demand.rs`: `a_slow_link_whose_queue_is_sometimes_gone_needs_no_workers`.

**What is left.** Why workers send more bytes on a full link was not traced. A starved thread now waits 16 MiB for its workers.
