# OF11: A replacement on another NIC has a healthy link condemned

**State:** open. Its fix caused worse, and was undone.

**Found by.** The testing of the operator's tools, on the fixes of [LK15](LK15-with-a-nic-for-each-rank-a-gray-link-is-never-left.md), which caused it, and [LE1](LE1-ranks-on-other-rails-never-start.md).

**How it showed.** Each rank named one NIC, and hosts had `arp_ignore=1`. A replacement was handed nic3 for nic1. Its link, or in a job of two servers a survivor's, was said to carry nothing, and was left.

**Cause.** Whether a rank's only NIC is pinned was decided once, from the first processes' addresses. The survivors stayed pinned to NICs that had no way to the new address.

**Failed attempt.** When a NIC of the same rail turned up at an address that this one did not lead to, the pin was lifted. The finder's job then had no link condemned.
But sound pins were lifted too, and a confirmed drain then left the payload on its cable ([OG1 and OG3](OG1-a-sound-pin-is-lifted.md)). A right fix must ask whether the device itself has a route to that address.

**Test.** `audit/repros/OF11-a-replacement-on-another-nic-is-called-dead.py`, and `known_issue_a_ranks_only_nic_stays_pinned_though_it_no_longer_leads_to_its_rail`, in `crates/net/src/sockets.rs`.

**Cost.** The job goes on without that link.
