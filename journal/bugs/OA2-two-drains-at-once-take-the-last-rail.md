# OA2: Two drains at once take the last rail

**State:** mended.

**Found by.** The testing of the operator's tools, at `7c2265bb`.

**How it showed.** `node0:nic0` and `node1:nic1` were drained in parallel, on separate subnets. Both succeeded.

**Cause.** The check was made only before the order.

**Fix.** It is repeated after the order, which is withdrawn if a job then objects. At first both commands withdrew, so the earlier order now waits for the later to.

**Test.** `tools/cli/tests/network/cables.rs`, `two_drains_at_once_leave_a_rail`.

**Cost.** The later drain stands for some 0.3 s, in which the job keeps its last rail. A command that is killed then leaves it standing, unconfirmed.
