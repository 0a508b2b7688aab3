# S3: VLAN-tagged traffic with DSCP 5 or 7 condemns a healthy link

**State:** mended.

**How it showed.** Any host sent 500 such frames a second to another, whose link was then called lossy.

**Cause.** The sender counted frames whose tag was offloaded, and the receiver did not.

**Fix.** No program counts a tagged frame.

**Test.** `tools/cli/tests/agent/verdicts.rs`: `tagged_traffic_with_a_colour_s_dscp_is_not_taken_for_lost`.

**Cost.** None.
