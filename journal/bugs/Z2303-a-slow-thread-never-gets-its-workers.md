# Z2303: A thread that is too slow to prove its links fast never gets its workers

**State:** mended.

**Found by.** The outside check's tap on the workers' ports, with seed 230119, on `9af1d7ac`.

**How it showed.** Hosts in namespaces had unshaped links and busy cores. With the default and calls of 24 to 32 MB, workers carried payload in 7 samples of 60. They began late, and stopped when rank 0 was replaced.
With `GRAYWIRE_WORKERS=3` and calls of up to 4 MB, they did in 2 samples of 42. On loopback they did in all 64.

**Cause.** The proof was that the root's one thread has sent 4 MiB in 10 ms (`worker/demand.rs`). A thread that its processor holds below that rate looks like a slow link. An explicit `GRAYWIRE_WORKERS` waits for the proof too.

**Fix.** The proof has no clock now: 4 MiB sent under load, with no standing queue and no repeats. A link that is the limit shows one or the other. On links that carry 3.4 Gbit/s, repeats are allowed, as before.
Four slow samples in a row, each sent mostly into a queue, take the workers away again. That was one sample at first, and a stall of a busy machine seems to have been enough for it.

**Test.** `worker/demand.rs`: `a_slow_thread_needs_workers_if_its_links_keep_up`. The test that it replaces asserted the opposite of the same 200 Mbit/s. On links of 200 and 1,000 Mbit/s, with queues of 64 KB and 1.5 MB,
a rank still used under one core, and TCP kept its rate to within the noise.

**What is left.** A job's first large call has one thread, even with `GRAYWIRE_WORKERS`. The simulator's ranks still have no workers and send no trains. Taking the workers away has only a unit test.
