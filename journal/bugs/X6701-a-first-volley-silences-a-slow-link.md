# X6701: Hosts alone leave a healthy link at a tenant's first volley

**State:** mended.

**Found by.** A developer's simulations of tenants, which were meant to check another change.

**How it showed.** On links of 40 Mbit/s with queues of 80 ms, a tenant's volleys filled one queue at once. The link was left as silent 69 ms later, in all 12 runs of three such tenants. The guarantees allow that only if a queue shuts a host's frames out for 100 ms.

**Cause.** The wait for an echo was 40 ms and the longest queue that had lately been measured. Before the first volley none had been.

**Fix.** Where a link's rate is unknown, the wait allows for a queue of at least 60 ms, so that a silence lasts for 100 ms. None of 30 runs of five tenants now leaves the link. One that offers 3.6 times the link's rate still does, which is [X2801](X2801-queues-that-pass-for-faults.md).
So would a first volley into a queue of over 100 ms.

**Test.** `lab/sim/tests/hosts_alone.rs`: `a_tenants_first_volley_silences_no_slow_link`.

**Cost.** In direct mode, on a machine that keeps up, a dead link is left up to 48 ms later: in 107 to 127 ms on the model, where it took 59 to 79. At first it also hid shorter outages, which was [X8001](X8001-outages-of-under-100-ms-are-kept.md).

An independent tester of the fix saw two more things, which are [X9101](X9101-a-peers-pause-beside-a-queue.md) and [X9103](X9103-a-stall-and-an-unseen-queue-add-up.md).
