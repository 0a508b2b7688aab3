# LK16: A dead link cannot be drained by its name

**State:** mended.

**Found by.** The testing of links, at `7c2265bb`.

**How it showed.** With a NIC for each rank, node1's `n0` died. `drain node1:n0` said that the job had no such link.

**Cause.** Only the link's own rank knew its name or could write the order down, and it could be reached only by that link.

**Fix.** Names are in the job's directory. Another rank of the machine passes the question on.

**Test.** `tools/cli/tests/network/cables.rs`, `a_ranks_only_link_is_drained_by_its_name_when_it_is_dead`.

**Cost.** G1's.
