# Z2303: A thread that is too slow to prove its links fast never gets its workers

**State:** open.

**Found by.** The outside check's tap on the workers' ports, with seed 230119, on `9af1d7ac`.

**How it showed.** Hosts in namespaces had unshaped links and busy cores. With the default and calls of 24 to 32 MB, workers carried payload in 7 samples of 60. They began late, and stopped when rank 0 was replaced.
With `GRAYWIRE_WORKERS=3` and calls of up to 4 MB, they did in 2 samples of 42. On loopback they did in all 64.

**Cause.** The proof is that the root's one thread has sent 4 MiB in 10 ms (`worker/demand.rs`). A thread that its processor holds below that rate looks like a slow link. An explicit `GRAYWIRE_WORKERS` waits for the proof too.

**Fix.** None yet. A thread that is never idle, on links that have no standing queue, would be another proof.

**Test.** `audit/check/run --only 'workers-*'` on busy cores prints the samples.

**Cost.** Only speed, and that was not measured: on these cores workers may gain nothing. Fault tests between namespaces can pass without having used a worker.
