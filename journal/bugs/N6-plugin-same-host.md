# N6: Two processes of one machine with different NICs cannot connect through the plugin

**State:** mended.

**How it showed.** They waited until the deadline.

**Cause.** Their sockets were pinned to their interfaces, and a pinned socket cannot reach another local interface's address.

**Fix.** Greetings and sessions are pinned only if the peer's address is none of the machine's.

**Test.** `tools/cli/tests/network/nics.rs`: `processes_of_one_machine_connect_by_different_nics`.

**Cost.** None.
