# NA10: A refilled store keeps a replacement out of its subgroup

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Among 68 ranks, all members of a subgroup of four had been replaced over time, two of them twice. The store came back empty, and was refilled. The next replacement joined the job, but its `subgroup()` always timed out. It did not show among 64 ranks, or if the store kept its disk.

**Cause.** By reading: beyond 64 ranks a replica has only its own subgroups' entries, so a refill (`crates/store/src/replica.rs`) puts all replacements before a subgroup's closes. The newcomer then reads that every member was replaced in epoch 0, and discards the closes as a former job's. In that epoch it has nobody to ask.

**Fix.** None has been tried yet. A restart could be inferred only from an entry that says so, and never from the log's order.

**Test.** Expected to fail: `audit/repros/calls/NA10-a-refilled-store-keeps-a-replacement-out-of-a-subgroup.py`.
