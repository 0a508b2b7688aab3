# ST22: A NIC's new address hides exits

**State:** mended.

**Found by.** The testing of starts, at `7c2265bb`, whose lines are cited.

**How it showed.** A rank's NIC got another address, and the job followed it. When the rank was later killed, the others waited for the deadline, in 4 runs of 4.

**Cause.** Only the UDP sockets moved. The liveness connections, and their listener, kept the old address.

**Fix.** The rank listens at the new address, on the same port, and dials again from it. Those who watch it dial the new address when they read of the move. The old connections are [discarded](CB14-each-new-address-leaks-descriptors.md).

**Test.** `python/tests/test_seen_exits.py`, `test_after_new_addresses`, which failed on the old code. The script that found it then took 0.02 s.

**Cost.** None.
