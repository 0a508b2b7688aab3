# X3203: A few small calls leave a healthy link without payload

**State:** mended.

**How it showed.** In campaign seeds 31062 and 44637, and leisurely seed 12366, a healthy link with room got no payload for a whole step, which counts against P4. Seed 44637 did so with no fault at all.

**Cause.** A call used only as many channels as could give every owner a piece of 4 KiB, and all its owners used the same ones. A step with few such calls never came round to the others.

**Fix.** Each owner's pieces go on in the channels after the last owner's (`crates/plan/src/cut.rs`). The pieces, their owners and the order of the sums are as they were, and a call uses every link once it has a piece for each.
For a while the judge excused such steps, which mended nothing, and that was [taken back](../changed-tests.md).

**Test.** `crates/plan/tests/loads.rs`, `a_small_call_leaves_no_link_idle`; `lab/sim/tests/known_failures.rs`, `a_few_small_calls_leave_no_healthy_link_idle`.

**Cost.** Plans differ from earlier builds'. There are no more messages.
