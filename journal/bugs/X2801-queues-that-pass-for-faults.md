# X2801: Hosts alone leave a healthy link whose queue is very long or very short

**State:** open.

**How it showed.** In 360 simulated jobs on healthy links, most beside tenants, 7 left a link before the fixes of A9. With them, 6 did, and fewer once long trains no longer counted on a congested path.

**Cause.** Those that were traced are of two kinds. At 40 Mbit/s, a NIC had no echo for the first 220 ms of the job, with no fault and no drop; its first call's burst is the likely cause. And a tenant's queue of 16 frames at 1 Gbit/s
drains in 0.18 ms, which is less than the allowance for jitter on a round trip of 2 ms, so its drops seemed to come from an empty queue. Limit 11 of the guarantees is near to both.

**Fix.** A long train that was already on its way when congestion showed no longer counts. Nothing was tried for the first kind.

**Test.** `lab/sim/tests/hosts_alone.rs`, `known_issue_a_jobs_first_burst_silences_a_slow_link`. The second kind has none.

**Cost.** None.
