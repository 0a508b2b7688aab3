# A9: Hosts alone miss the 200 ms

**State:** partly mended. An idle link is now watched by default. A busy slow link, one that another tenant fills, and one among others that lose 0.1% are still late.

**How it showed.** At 0.5% on links of 40 to 200 Mbit/s, the misses were 4 onsets of 9 when idle, 23 of 30 in a job that never pauses, 11 of 48 in one that does, 9 of 9 beside a tenant, and 9 of 9 when all other links lost 0.1%.

**Cause.** An idle NIC sent 530 probes a second, so that its first loss took 375 ms on average. The other causes were read and not traced. A verdict takes about 2,800 probes. In a job that never pauses they wait behind its payload, a window at a time,
and a late train counts only once a prompt one has lost a probe too, since a managed queue drops single frames just as a wire does. Beside a tenant only probes that met an empty queue count. And among lossy links the budget falls to 0.4%.

**Fix.** `watch_idle_links` is on by default (see K34). Nothing was tried for the others. More probes would not mend the first two, where what is lacking is an empty queue. The job could be made to empty its own, but a detector that did so once failed steps.

With real ranks on three shared cores, 8 idle onsets of 9 were then in time, and the other took 252 ms. In a job that pauses, 12 of 33 were late.

**What cannot be met.** A queue that another tenant keeps full all the time drops some share of the probes itself, at the same delay as those that it admits. If that share is 10%, and known exactly, a further 0.5% stands out by three standard deviations
only after 32,000 probes. With their headers those take all of a 100 Mbit/s link for about 200 ms. The share is not known, and changes. That does not excuse a tenant that leaves gaps. Agents count past the queue, and missed 0 of 33.

**Test.** `lab/sim/tests/hosts_alone.rs`: `an_idle_link_is_left_in_time`, `known_issue_a_job_that_never_pauses_is_late`, `known_issue_a_link_that_another_tenant_fills_is_late` and `known_issue_a_gray_link_among_links_that_all_lose_a_little_is_late`.

**Cost.** An idle rank in direct mode takes 10 to 14% of a core, where it took about 1%. Ranks that share only loopback take what they did.
