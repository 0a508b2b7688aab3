# X9704: With IPv6 the plugin's greeter does not follow a renumbered NIC

**State:** mended. It was a hole in the fix of [X9311](X9311-the-plugin-never-greets-by-a-mended-nic.md).

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** A NIC got a new IPv6 address, the other died, and a new connection failed at the deadline.

**Cause.** A new address is tentative for a second, so the greeter could not be bound to it, and that was never tried again.

**Fix.** It is bound freely, as the sessions' sockets are.

**Test.** `crates/graywire/src/connections/driver/greeter.rs`, `it_is_bound_to_an_address_that_cannot_be_used_yet`.

**Cost.** None.
