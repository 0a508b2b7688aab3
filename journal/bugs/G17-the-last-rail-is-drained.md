# G17: The last rail is drained if each rank lists only its own NIC

**State:** mended.

**Found by.** The testing of the operator's tools.

**How it showed.** With a NIC for each rank, `drain` took one rail from one host and the other rail from the second. Both drained links then carried the payload.

**Cause and fix.** Those of [LK15](LK15-with-a-nic-for-each-rank-a-gray-link-is-never-left.md): such a job believed that frames could cross rails. The second drain is now refused.

**Test.** `subnets_are_separate_rails_only_where_a_server_has_several_nics`, in `crates/join/src/membership.rs`.

**Cost.** None.
