# AE2: `--clear` leaves a port whose cable was pulled for good sick until a restart

**State:** not a bug in the agent. The manual was wrong, and is mended.

**Found by.** The testing of the agents, just after the fix of [G12](G12-slurm-resumes-a-node-with-a-dead-link.md).

**How it showed.** The manual said that `--clear` ends the verdict. It removes only the record on disk, and the running agent still sees no carrier.

**Why it stays so.** A running agent has always called such a port sick. Other telemetry may send `--clear` at any time, and if that dropped the port, Slurm would resume a node with a dead link.

**Test.** `tools/cli/tests/agent/kept.rs`: `a_lost_carrier_outlasts_a_restart_though_the_switch_has_no_agent`.
