# X6701: Hosts alone leave a healthy link at a tenant's first volley

**State:** mended.

**Found by.** A developer's simulations of tenants, which were meant to check another change.

**How it showed.** On links of 40 Mbit/s with queues of 80 ms, a tenant's volleys filled one queue at once. The link was left as silent 69 ms later, in all 12 runs of three such tenants. The guarantees allow that only if a queue shuts a host's frames out for 100 ms.

**Cause.** The wait for an echo was 40 ms and the longest queue that had lately been measured. Before the first volley none had been.

**Fix.** Where a link's rate is unknown, the wait allows for a queue of at least 60 ms, so that a silence lasts for 100 ms. None of 30 runs of five tenants now leaves the link. One that offers 3.6 times the link's rate still does, which is [X2801](X2801-queues-that-pass-for-faults.md).
So would a first volley into a queue of over 100 ms.

**Test.** `lab/sim/tests/hosts_alone.rs`: `a_tenants_first_volley_silences_no_slow_link`.

**Cost.** In direct mode, on a machine that keeps up, a dead link is left up to 48 ms later: in 107 to 127 ms on the model, where it took 59 to 79. At first it also hid shorter outages, which was [X8001](X8001-outages-of-under-100-ms-are-kept.md).

**Not followed up.** An independent tester of the fix saw two more things, which have neither a fix nor a test. In one real run of about 50, with two hosts and a standing queue of 90 ms, a healthy link was left as silent while the other host was paused for 170 ms. No simulated run showed that.
And the allowance for a stall is added to this one, so that in the simulator a link that died after a stall of 100 ms was left in 213 to 220 ms. To take the longer of the two was proposed, and not tried.
