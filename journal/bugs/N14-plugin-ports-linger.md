# N14: The plugin needs more ports than it says

**State:** mended.

**How it showed.** With just the documented number of ports, closing and connecting again within a second failed.

**Cause.** An ended session keeps its ports for a second, and a full range was an error at once.

**Fix.** While some session is out of use, a connection that finds no port waits for it to end.

**Test.** `tools/cli/tests/network/nics.rs`: `a_connection_waits_for_the_ports_of_one_that_has_ended`.

**Cost.** None.
