# G4: `drain` and `status --all` miss a job that shares a key

**State:** mended.

**Found by.** The testing of the operator's tools, at `7c2265bb`.

**How it showed.** Two launches ran with one key. Only the later was seen, so the earlier's only link was drained.

**Cause.** Jobs were grouped by name and key, and other launches dropped.

**Fix.** Each launch is a job. A rank on the link's machine asks every job there ([free-cables.md](../free-cables.md)).

**Test.** `tools/cli/tests/network/cables.rs`, `a_job_that_the_operators_machine_cannot_see_keeps_its_only_link`.

**Cost.** `--all` and a serving exporter also show the lingering ranks of an earlier launch.
