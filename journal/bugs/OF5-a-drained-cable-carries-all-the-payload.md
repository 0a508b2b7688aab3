# OF5: A drained cable carries all the payload

**State:** partly mended. Such a cable is not called free, unless the job is another user's and is stopped.

**Found by.** The testing of the operator's tools.

**How it showed.** Each rank named one NIC, and one host's were in another order, as in [LE1](LE1-ranks-on-other-rails-never-start.md). `drain` succeeded, and that NIC went on to send 17 MB where its sibling sent 1.

**Cause.** Such sockets are not pinned, so the routing table chooses their NIC.

**Fix.** A rank whose socket is not pinned asks the kernel by which interface it reaches the rest of its rail, and objects to a drain of any but its own.
Where rules of routing by source keep each address on its own NIC, it has no objection.
Another user's job gives the same answer through its nameplate, and that keeps the drain from being confirmed.

**What is left.** While another user's job is stopped, or if it is in another namespace, it is known only by the interfaces that its ranks name. And such a cable cannot be drained at all until rails are found from the routes.

**Test.** `tools/cli/tests/network/nics.rs`: `among_those_a_cable_that_the_routing_table_still_needs_is_not_drained` and `among_those_another_users_job_holds_the_cable_that_it_is_routed_by`.

**Cost.** One look at the routing table for each server, whenever `drain` or `status` asks what a machine's jobs use.
