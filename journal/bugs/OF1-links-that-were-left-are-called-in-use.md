# OF1: Links that were left are called in use

**State:** mended.

**Found by.** The testing of the operator's tools, after the fix of [G11](G11-status-hides-payload-on-a-link-that-is-out.md), which caused it.

**How it showed.** Among four servers with separate rails, two hosts had faulty links on different rails. Both carried only probes, and `status` said STILL ON IT. `drain` refused even a dead one.

**Cause.** Every two servers were taken to talk directly, but ranks prefer a third server to a link that is out of service.

**Fix.** A link is not used if a third server has a working rail to both. Such a link may be drained if a detector has taken it out already. A clean one is still refused.

**Test.** `tools/cli/tests/network/cables.rs`: `links_of_two_rails_are_free_if_a_third_server_joins_their_hosts`.

**Cost.** While the third server is paused, the ranks may fall back on a link that is called free.
