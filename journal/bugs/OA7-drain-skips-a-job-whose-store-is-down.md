# OA7: `drain` silently skips a job whose store is down

**State:** mended.

**Found by.** The testing of the operator's tools, at `7c2265bb`.

**How it showed.** A job used only `nic1`, and its store was down. `drain node1:nic1` on node0 succeeded and never mentioned it.

**Cause.** Names came only from ranks that answered, and an unknown name passed for an unused link. A job with no rank on the operator's machine was missed even with its store up.

**Fix.** A rank on the link's machine asks every job there ([free-cables.md](../free-cables.md)).

**Test.** `tools/cli/tests/network/cables.rs`, `a_job_that_the_operators_machine_cannot_see_keeps_its_only_link`.

**Cost.** A drain takes two more questions.
