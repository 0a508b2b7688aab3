# Z1202: A recovery with no step adds up different steps, with no rank replaced

**State:** mended.

**How it showed.** On a mesh of 2 by 2, each step summed a column and then a row. The loop caught `GraywireError`, called `graywire.torch.recover()` and tried its step again.
One rank was late for its row. That row's ranks retried step 1, while the other row's had gone on to step 2, and all got sums such as 310 for 40, with no error.

**Cause.** A resync with no step was believed unless a rank had been replaced. But ranks are stopped by one call only if they make nothing but one communicator's collectives.
Even then, a fenced rank may take a call to have failed from which the others have gone on.

**Fix.** Such a member marks its vote as a replacement does, so all get `ResyncNeeded` until they give one step. No message changed.

| A member needs a step if | Where |
|---|---|
| Its process has used messages, or another communicator, since the job's last resync. A shrunk one counts as its origin | `engine/usage.rs` |
| It has a fenced call that may have committed, and has not acknowledged it. Its vote waits for the record that says so | `group/joins.rs` |

To require the step always would have been simpler, but would have broken programs that are provably right. The first version also refused a job of one rank, which has nobody to differ from.

**Test.** `python/tests/test_steps.py`, `test_a_late_rank_of_a_mesh_leaves_the_ranks_at_different_steps`, and the three tests of resyncs in the engine's `fencing.rs`.

**Cost.** A program with subgroups or messages must give its step, after `shrink_group` too. One that agrees on the step afterwards may give a constant.
