# XS8: FRR's IPv6 updates put a faulty uplink back

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** With 3,000 IPv6 prefixes, a distant link went down and up, and the agent put its faulty uplink back.

**Cause.** FRR 8.4 changes an IPv6 route by deleting and adding it. One list of the routes was taken for a snapshot, and one miss started a recall.

**Fix.** A route has gone only once two looks in a row, 20 ms apart, have missed it. `Table::read` sees to that. No port is hidden from FRR any more, so the tester's script was changed to look at the routes that the kernel uses.

**Test.** `crates/agent/src/linux/routes/tests.rs`: `a_route_has_gone_only_once_two_looks_have_missed_it`.

**Cost.** A detour outlasts its route by 20 ms and one more look.
