# G12: A restarted agent forgets a link with no carrier

**State:** open.

**Found by.** The testing of the operator's tools, at `7c2265bb`, whose lines are cited. No fix has been tried.

**Other broken promise.** D49, D53. It takes a switch with no agent. Once `/run` is emptied, as by a reboot, `slurm-drain` then resumes the node (seen once, with stand-ins for `sinfo` and `scontrol`). The script checks the agent's part.

*Cause.* Only links between two agents are kept (`crates/agent/src/standing.rs:47`), so `daemon/roster.rs:65` takes the port for unused.
*Fix.* Keep every loss of carrier until `--clear`. Put the hook's list in the state directory.

**Test.** `audit/repros/operator/G12-slurm-resumes-a-node-with-a-dead-link.py`.
