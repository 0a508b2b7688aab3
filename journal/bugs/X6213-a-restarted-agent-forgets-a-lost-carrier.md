# X6213: A restarted agent forgets a link that has no carrier

**State:** mended.

**Found by.** An independent tester of the operator's tools.

**How it showed.** A link between two agents lost its carrier, and the hook drained the node. After a reboot the link was still dead, but was not listed, and the hook resumed the node.

**Cause.** A port with no carrier at the start is taken for unused, and only silences were kept on disk.

**Fix.** The loss of a carrier between two agents is kept as a silence is, and such a port is watched from the start. `agent submit --clear` ends the record. A port that never had a far agent is still taken for unused.

**Test.** `tools/cli/tests/agent`, `a_lost_carrier_outlasts_a_restart_of_the_agent`.

**Cost.** If a machine's links go down before its agent stops, they must carry answers for their clean period after it has started again.
