# S15: Another user can mislead `graywire status`

**State:** mended.

**How it showed.** Sockets that were named like a rank's made a healthy job DEGRADED, or ambiguous.

**Cause.** Names in `/proc/net/unix` were believed without asking whose they were.

**Fix.** Only a listener that the kernel vouches for counts. One whose queue is full cannot be asked, and counts if one of the user's own
processes holds it. The laboratory's fabrics are found in the same way.

**Test.** `tools/cli/tests/network/strangers.rs`: `another_user_misleads_no_status`.

**Cost.** One more connection to each local rank for each command.
