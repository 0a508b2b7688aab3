# G12: A restarted agent forgets a link with no carrier

**State:** mended.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited.

**Other broken promise.** D49, D53. It takes a switch with no agent. Once `/run` is emptied, as by a reboot, `slurm-drain` then resumes the node (seen once, with stand-ins for `sinfo` and `scontrol`). The script checks the agent's part.

*Cause.* Only links between two agents are kept (`crates/agent/src/standing.rs:47`), so `daemon/roster.rs:65` takes the port for unused.

**Fix.** Every loss of carrier is kept until the carrier is back, or `--clear`. With no far agent it is kept in a new folder, `unplugged`, since a record in `silent` can be ended only by that agent's answers. The old folders are read and written as before.

The hook's list stays in `/run`. The agent names such a link in its first tick, before any other port is called fit. A list that outlasted reboots would drain a node for good once a NIC was removed.

**Test.** `tools/cli/tests/agent/kept.rs`: `a_lost_carrier_outlasts_a_restart_though_the_switch_has_no_agent`.

**Cost.** A cable that is pulled for good needs `graywire agent submit --clear` before the restart that used to be enough. See [AE2](AE2-clear-does-not-end-a-lost-carrier.md).
