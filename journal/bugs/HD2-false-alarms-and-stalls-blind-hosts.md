# HD2: In a large job, false alarms and stalls blinded the hosts for seconds

**State:** mended. Such hosts still take over 200 ms ([A9](A9-hosts-alone-are-late.md)).

**Found by.** [The run of 4,096 ranks](../beside-gloo-at-size.md#2-gray-links-among-4096-ranks-missed).

**How it showed.** Among 61 servers of one core, 22 gray links of 36 were still in service after 2 s.

**Cause.** Tests of healthy links overflowed the hosts' tunnels and spent the budget, and one long delay made probes 256 times as dear. [The entry](../gray-links-at-size.md) has the trace.

**Fix.** While hosts are behind, only a counted loss hurries a test. Losses pay for their test, and the price rises no faster than its effect can show.

**Test.** `crates/probe/tests/behind.rs`, and those in `crates/probe/src/budget.rs` and `sequential_test.rs`. No test in memory has a bottleneck that all NICs share, so the smaller windows were shown only on separate machines.

**Cost.** While all of a server's NICs meet a delay of over 4 ms that payload does not explain, a loss of payload is followed up at the rate of background probes.
