# X9902: No replacement enters between a step back and its first collective

**State:** mended.

It was what was left of [X9206](X9206-no-replacement-after-going-back-a-step.md).

**Found by.** An independent tester of the fixes to shrinks, with real processes.

**How it showed.** A job shrank to four ranks and then to three, and the four resynced their communicator. One was killed before any collective had committed there. Its replacement's `init` and the survivors' `recover` all timed out. It showed in 5 of 159 random histories, and did so before that fix too.

**Cause.** A founder gives its word for an earlier winner only if it has the job's state (`has_state` in `enquiry.rs`): it comes straight from the last winner, or a call has committed since the return. Between the resync and that call, neither holds.

**Fix.** With [views](../views.md) a step back is a change like any other. The four are the job as soon as they are told so, and any of them admits a replacement.

**Test.** `crates/engine/tests/job/returns.rs`, `a_replacement_enters_between_a_step_back_and_its_first_call`.
