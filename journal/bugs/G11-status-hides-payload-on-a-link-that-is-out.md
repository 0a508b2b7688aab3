# G11: `status` says that traffic has left a link that carries all of it

**State:** mended.

**Found by.** The testing of the operator's tools, at `7c2265bb`.

**How it showed.** Of two servers, `node1:nic1` was drained and `node0:nic0` died. The drained link carried all the payload, with `in_use: false`.

**Cause.** `in_use` came from the excluded set alone.

**Fix.** A link is in use if it is on a living rail between two servers that have no rail in service, or if another job of its machine may use it. `drain` reads the same.

**Test.** `tools/cli/tests/network/cables.rs`, `a_drained_link_that_is_the_last_rail_is_said_to_be_in_use`.

**Cost.** Among more servers it [called links used](OF1-links-that-were-left-are-called-in-use.md) that a third server had relieved.
