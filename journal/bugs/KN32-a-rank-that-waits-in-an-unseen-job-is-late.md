# KN32: A rank that waits in an unseen job is called late

**State:** open.

**Found by.** The known issues of `7c2265bb`.

**How it showed.** A process is in two jobs, and waits in the one that has no rank on the operator's machine. `status` calls it late in the other. On its own machine `status` names the true culprit.

**Cause.** Waits are followed only through the jobs that were surveyed, and the command has the keys of its own machine's jobs alone.

**Fix.** None has been tried. The rank could report its process's waits in other jobs. But merely to excuse it would leave a blocked job HEALTHY, so that takes a new state for `status` and the alerts. Nor have the entry's other parts been tried: `event=fenced` after a refusal by `train`, torchft's rank numbers, and a slow NIC that a starved `doctor` misses.

**Test.** `tools/cli/tests/network/reports.rs`: `known_issue_a_rank_that_waits_in_an_unseen_job_is_called_late`. The other parts have none.

**Also.** `status` names nobody for a receive from anyone.
