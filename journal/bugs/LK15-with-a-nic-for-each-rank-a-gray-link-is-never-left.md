# LK15: With a NIC for each rank, a link that loses what it sends is never left

**State:** open.

**Found by.** The testing of links, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Breaks** B3, D36, D47.

**Trigger.** Each rail is a subnet, and each rank's `GRAYWIRE_INTERFACES` names only its own NIC. Among three hosts, a link that loses 2, 30 or 100% of what it sends gets no verdict. Among four or five, 100% is missed, though five found 2%.

**Shown** 3 of 3 at 2%, 12 of 12 at 30%, 5 of 5 at 100%. With both NICs given: 0 of 4.

**Cause.** `graywire/src/driver/start.rs:276,312` pins no socket of a rank with one interface. So probes for other rails leave by the *other* NIC, as tcpdump shows. Their echoes come in by this one, and `probe/src/prober/mod.rs:332` takes them for proof that it works.

**Fix.** Pin whenever the server has several NICs. **Elsewhere:** `connections/driver/pools.rs:42`, and `doctor`.

**Test.** `audit/repros/links/LK15-with-a-nic-for-each-rank-a-gray-link-is-never-left.py`.
