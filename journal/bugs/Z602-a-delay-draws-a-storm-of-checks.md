# Z602: A delay draws a storm of probes, copies and checks

**State:** mended.

**How it showed.** From 512 real ranks on, steps failed with no fault, and a lost server was sent 16,000 to 52,000 packets a second. Once simulated hosts paid for their packets, 256 ranks that take 100 µs over each had not made a step after 0.5 s.

**Cause.** One late message became a copy on each rail, and then a search of twenty paths for each pair of ranks, and another at each third server. Every one of those flows was probed every 20 ms. A server that had fallen behind so never caught up.

**Fix.** See [backing-off.md](../backing-off.md).

**Test.** `lab/sim/tests/scale.rs`, `hosts_that_fall_behind_at_the_start_catch_up` and `a_silent_server_is_sent_at_most_2000_packets_a_second`.

**Cost.** In a large job, a flow may resume up to a quarter of a partition's length after its end, unless its peer speaks first. A path that the first round of checks misses is found 0.8 s later, and not 50 ms.
