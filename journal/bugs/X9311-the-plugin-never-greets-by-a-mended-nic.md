# X9311: The plugin never connects by a NIC that got its address late, or was renumbered

**State:** mended.

**Found by.** An independent tester of the clients, who drove the plugin through its C interface.

**How it showed.** One of a host's two NICs got its address after the plugin had started, and the other then died. A new connection failed at the deadline, though it had a path. No byte was wrong.

**Cause.** The sockets for greetings, and the addresses in a handle, were those of the start. Only the sessions' sockets followed a NIC to another address.

**Fix.** The greeter follows too, on the same port, and each handle has the addresses of its own time (`move_greeter`). If that port is taken at the new address, the NIC still carries sessions, but no greetings.

**Test.** `tools/cli/tests/network/nccl.rs`, `a_peer_is_greeted_by_a_nic_that_was_renumbered_before_the_others_died`.

**Cost.** None.
