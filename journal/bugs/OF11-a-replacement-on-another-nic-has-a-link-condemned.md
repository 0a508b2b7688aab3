# OF11: A replacement on another NIC has a healthy link condemned

**State:** mended.

**Found by.** The testing of the operator's tools, on the fixes of [LK15](LK15-with-a-nic-for-each-rank-a-gray-link-is-never-left.md), which caused it, and [LE1](LE1-ranks-on-other-rails-never-start.md).

**How it showed.** Each rank named one NIC, and hosts had `arp_ignore=1`. A replacement was handed nic3 for nic1. Its link, or in a job of two servers a survivor's, was said to carry nothing, and was left.

**Cause.** Whether a rank's only NIC is pinned was decided once, from the first processes' addresses. The survivors stayed pinned to NICs that had no way to the new address.

**Fix.** When a NIC of the same rail turns up at an address that this one does not lead to, the pin is lifted (`SocketSet::review_pin`).

**Test.** `a_ranks_only_nic_is_no_longer_pinned_once_its_rail_has_left_the_subnet`, in `crates/net/src/sockets.rs`. The finder's real job had a link condemned before, and none after.

**Cost.** That rail then has what is left of LE1 until its ranks are started again, even if a later replacement has the first NIC.
