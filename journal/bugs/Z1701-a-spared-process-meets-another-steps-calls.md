# Z1701: A process that needed no step meets another step's messages and sums

**State:** mended.

**How it showed.** Four loops got another step's value with no error, after the fix of [Z1204](Z1204-a-whole-step-is-retried-over-several-communicators.md).

- A sum of the whole job fails in the first step, or the first after a resync, and the loop skips that step. Rank 0 had sent a message in a subgroup, which rank 1 gets in the next step.
- The same, where rank 0 had started a sum in the subgroup. The result is 11 where 20 is right.
- The same, where the message is in the whole job's communicator.
- The ranks see `comm.failure` between calls, so that none raises. They resync only the whole job, to a later step, and a subgroup's message from before is received in that step.

**Cause.** A process that had used only the whole job's collectives was spared everywhere, on the grounds that its peers refuse for themselves. They refuse only their later calls.
And only errors were taken to move a caller, though a resync does too.

**Fix.** Only the communicator that failed is spared, and it gives no message until it has been joined again. A resync of the whole job has every subgroup need a step.

**Test.** `crates/engine/tests/job/whole_steps.rs`.
