# NC9: Over RDMA, the plugin's near NIC keeps its load while it is slow

**State:** open.

**Found by.** Writing the test of [NC8](NC8-a-gray-near-nic-keeps-its-load.md).

**How it showed.** In virtual time, a near rail that was 5 ms late carried everything, and its standby nothing.

**Cause.** A rail is left for a loss, a silence or a stall. No standby carries payload, so nothing says what to expect of a rail.

**Fix.** None yet. A lane could compare its writes' times with a standby's, given one message in a hundred or so.

**Test.** `known_issue_a_near_rail_that_is_slow_but_never_stalls_keeps_its_load` in `crates/rdma/tests/carrier/rendezvous.rs` is expected to fail.

**Cost.** None.
