# Z2903: Each job probes by itself, and forgets its verdicts and drains

**State:** mended.

**How it showed.** Four idle jobs took 46% of a core for each NIC. Under torchft, whose jobs have two servers each, healthy hosts called their own NICs dead. Nobody watched the link of a paused rank,
and a job that started again used a drained link.

**Cause.** A link's prober belonged to one rank of one job, and verdicts lived only in that job's ranks.

**Fix.** [One detector for a machine](../one-detector.md).

**Test.** `tools/cli/tests/network/jobs.rs`, `crates/probe/tests/duty.rs`, and `crates/graywire/src/machine/election/tests.rs`.
