# HD3: The hosts' probes slow a job whose network pays by the packet

**State:** open.

**Found by.** [The last runs at size](../last-runs-at-size.md).

**How it shows.** On virtual machines whose eight NICs share one tunnel, a step took 2.5 times as long as with `GRAYWIRE_DETECTION=off`, and longer than Gloo's among 16 servers.
Among 4,096 ranks with one core a server, steps failed a deadline of 20 s, and one failed a deadline of 60 s.

**Cause.** The 200 ms take thousands of probes a second on each NIC, whatever the payload's rate. They slow down only once they have made a queue.

**Test.** None. No test in memory has a bottleneck that all NICs share. `benchmarks/machines/main_job.py` shows it, with and without `DETECTION=off`.
