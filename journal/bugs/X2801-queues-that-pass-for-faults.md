# X2801: Hosts alone leave a healthy link whose queue is very long or very short

**State:** partly mended. The job's own burst no longer does it. A tenant on a shallow queue still may.

**How it showed.** In 360 simulated jobs on healthy links, most beside tenants, 7 left a link before the fixes of A9. With them, 6 did, and fewer once long trains no longer counted on a congested path.
In another 60, each with a tenant on a queue of 16 to 64 frames, 3 did before and 2 after.

**Cause.** Those that were traced are of three kinds. At 40 Mbit/s, a NIC had no echo for the first 220 ms of the job, with no fault and no drop, while its payload was being acknowledged. A tenant's queue of 16 frames at 1 Gbit/s
drains in 0.18 ms, which is less than the allowance for jitter on a round trip of 2 ms, so its drops seemed to come from an empty queue. And in those last two, tenants offered a queue of 16 frames over ten times its link's rate, and it was left within 70 ms.
Limit 11 of the guarantees is near to all three.

**Fix.** A long train that was already on its way when congestion showed no longer counts. And in direct mode a link is not silent while its payload is being acknowledged, for up to half a second, unless its echoes are sparse.
Copies of other NICs' acknowledgements do not count.

**Test.** `lab/sim/tests/hosts_alone.rs`: `a_jobs_first_burst_silences_no_slow_link` and `known_issue_a_tenant_that_floods_a_shallow_queue_silences_its_link`. The second kind has none.

**Cost.** A link that loses all small frames on its way up, and no others, may be left that much later.
