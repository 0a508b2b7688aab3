# X9902: No replacement enters between a step back and its first collective

**State:** open. It is what is left of [X9206](X9206-no-replacement-after-going-back-a-step.md).

**Found by.** An independent tester of the fixes to shrinks, with real processes.

**How it showed.** A job shrank to four ranks and then to three, and the four resynced their communicator. One was killed before any collective had committed there. Its replacement's `init` and the survivors' `recover` all timed out. It showed in 5 of 159 random histories, and did so before that fix too.

**Cause.** A founder gives its word for an earlier winner only if it has the job's state (`has_state` in `enquiry.rs`): it comes straight from the last winner, or a call has committed since the return. Between the resync and that call, neither holds.

**What to do.** The members `shrink` to the same ranks anew, which takes the replacement.

**Left to try.** No fix has been tried. A founder could remember that it came to that resync from the last winner. That condition is what keeps a rank that was left out from making a second job with replacements, so a wider one needs a campaign of its own.

**Test.** `crates/engine/tests/job/returns.rs`, `known_issue_no_replacement_enters_between_a_step_back_and_its_first_call`.
