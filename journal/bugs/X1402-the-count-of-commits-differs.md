# X1402: Ranks are told different counts of committed calls

**State:** mended.

**How it showed.** A rank whose call had been OK got `StepFailed` for the next with `committed` = 0, and `recover` returned 0. A caller that goes by that count sums a step twice. With a store that forgets,
ranks that had joined one epoch gave different counts at its end in 11 of the campaign's first 3,000 seeds, and the difference stayed for good.

**Cause.** The count added up what each epoch's close said. A close now says only what its writer could prove, and members may take different closes.

**Fix.** Each member adds what it knows itself, and a join agrees on the highest count. If all of a communicator's processes are lost together with its log, the count is alike on their replacements, and means nothing.

**Test.** `crates/engine/tests/job/forks.rs`, `the_count_of_committed_calls_is_the_most_that_any_member_knows`.

**Cost.** A join's messages have one more number.
