# The final code on 16 and 64 machines, and among 4,096 ranks

## The questions

Since [the last runs](beside-gloo-at-size.md), slow servers are no longer spared, thin paths are probed again, and [five causes of late verdicts](gray-links-at-size.md) are mended.
All three act only where links have delays, queues and stalls of their own, which one machine's do not.

1. What does a step of 2 GB now take on 16 servers and on 64, beside Gloo's and the bare network's, and through a gray link and a lost server? What do the restored probes cost there?
2. Among 4,096 ranks, how many gray links are now left, and how soon? Only 16 of 75 were within 2 s.

The second takes 65 machines of 8 cores, as before, so that the two runs compare. [More cores do not bring the 200 ms](gray-links-at-size.md#3-the-final-code) on this network, so none are borrowed for that.
