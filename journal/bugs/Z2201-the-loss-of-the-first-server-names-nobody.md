# Z2201: Among 4,096 real ranks, the loss of the first server names nobody

**State:** open.

**How it shows.** Server 0 of 512, which has the root and the store, was cut off and killed, with a deadline of 5 s. All 4,088 other ranks failed the same step within 3.2 s, but with the cause `Deadline`, which names no server.
The silent server was sent up to 4,700 packets a second, where any other drew under 800. This is one run ([the figures](../real-ranks-at-size.md)). The simulator names the root's server rightly, with the store elsewhere.

**Cause.** Not traced. The ranks had 34 to a core, which had shortened their deadlines, and so the time to compare reports without the store. The packets are probably 512 gateways that dial the store.

**Test.** None in the suite. `benchmarks/machines/spread` shows it with the event `power@0`.
