# X2801: Hosts alone leave a healthy link whose queue is very long or very short

**State:** partly mended. The job's own burst no longer does it. A tenant that shuts the job out altogether cannot be told from a fault, and [X4401](X4401-queues-of-under-three-packets.md) has the shallowest queues.

**How it showed.** In 360 simulated jobs on healthy links, most beside tenants, 7 left a link before the fixes of A9. With them, 6 did, and fewer once long trains no longer counted on a congested path.
In another 60, each with a tenant on a queue of 16 to 64 frames, 3 did before and 2 after.

**Cause.** Those that were traced are of three kinds. At 40 Mbit/s, a NIC had no echo for the first 220 ms of the job, with no fault and no drop, while its payload was being acknowledged. A tenant's queue of 16 frames at 1 Gbit/s
drains in 0.18 ms, which is less than the allowance for jitter on a round trip of 2 ms, so its drops seemed to come from an empty queue. And in those last two, tenants offered a queue of 16 frames over ten times its link's rate, and it was left within 70 ms.
Limit 11 of the guarantees is near to all three.

**Fix.** A long train that was already on its way when congestion showed no longer counts. And in direct mode a link is not silent while its payload is being acknowledged, for up to half a second, unless its echoes are sparse.
Copies of other NICs' acknowledgements do not count.

**What cannot be met.** In the third kind the queue admits none of the job's frames: in the test's run, not one of 1,065 probes was echoed. The host's sockets would see the very same if the link also lost half of its frames, or all of them, and then it must be left.

Of 60 more jobs beside tenants, 8 left a healthy link before [A9](A9-hosts-alone-are-late.md)'s second attempt and 8 to 10 after it. In each, volleys offered that link several times its rate.

The second kind did not show again, in 24 jobs of that shape with and without the later fixes, so it has no test and is not known to be mended.

**Test.** `lab/sim/tests/hosts_alone.rs`: `a_jobs_first_burst_silences_no_slow_link` and `known_issue_a_tenant_that_floods_a_shallow_queue_silences_its_link`.

**Cost.** A link that loses all small frames on its way up, and no others, may be left that much later.
