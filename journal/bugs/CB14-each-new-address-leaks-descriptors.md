# CB14: Each change of address leaves the old liveness connections open

**State:** partly mended. A connection whose handshake the change interrupts still stays open. It came with the fix of [ST22](ST22-an-exit-after-a-new-address.md).

**Found by.** The testing of the connectors' fixes.

**How it showed.** After 20 changes of address a rank had 126 descriptors, where it had begun with 46.

**Cause.** They were kept on purpose, since a FIN would show an exit if the address came back.

**Fix.** Once a connection with the new address is established, each end discards the old one. It does so by a reset with a wrong signature, which the other kernel drops.

**Test.** `python/tests/test_seen_exits.py`, `test_once_the_connections_of_an_old_address_have_gone`, which was not run on the old code. It waits for the handshakes first. With a change just after `init`, an unfinished one was left in 2 runs of 6, as `known_issue_a_handshake_that_a_new_address_interrupts_stays_open` shows, in `crates/watch`.

**Cost.** None.
