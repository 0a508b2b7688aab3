# K34: An idle rank takes more than 1% of a core

**State:** impossible. With a kernel's sockets, no rate of probes keeps both that and the 200 ms, which come first.

**How it showed.** On small machines an idle rank in direct mode took 1.9 to 3.2% of a core with `watch_idle_links` off. With it on, as it now is by default, it takes 10 to 14%.

**Cause.** Only probes show a loss on an idle link. A first loss at 0.5% within 120 ms, 99 times in 100, takes 920 frames, which is 7,700 a second each way. To send and receive those in 1% of a core, a datagram may take 0.65 us.
One takes 4 to 5 us here: an idle NIC sends 6,400 probes and as many echoes in a second, and receives the same, which is 25,600 datagrams in 100 to 140 ms.

That bound is for a datagram's cost on these processors, and says nothing of a NIC that probes by itself.

**Fix.** None. Nor is the rate needlessly high. Every probe and every echo already tries two links, since the asker warns the reflector of a loss. The 12,800 frames a second each way leave one onset in 600 without a loss for 100 ms, and a verdict
takes up to 100 ms more on a crowded machine. At 7,700 it would be one in 47, and the rank would still take 6 to 8%. Turning `watch_idle_links` off gives the old cost and the old delay.

**Test.** `crates/probe/tests/cost.rs`, `known_issue_an_idle_nic_that_keeps_the_200_ms_is_not_cheap`. It counts frames, since a share of a core depends on the machine.
An older limit on probes, for a network that loses 0.1%, fell to A9's fixes and is kept there too, as `known_issue_it_is_probed_harder_than_a_clean_one`. That is open, and not impossible.

**Since then** a machine has [one prober for each NIC](../one-detector.md), whatever its ranks and jobs, and the rate falls to about 8,000 where tests are quick.

**Cost.** An idle NIC takes 6 to 8% of a core by default, and up to 16% on a machine that stalls.
