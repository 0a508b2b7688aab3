# BU52: Two model checks of views were cut down when they did not end

**State:** partly mended. No model has the five ways in which the engine differs, and three tests of regrowth still promise less.

**Found by.** A reading of [the journal of views](../views.md).

**Cause.** The checks were given only 130 and 240 s.

**Fix.** Both are back, among the long tests, and hold. Three changes with calls and a new process have 19,666,583 states. Progress with a retry has 9,236,641.

The five differences are tried only at random, by `rivals.rs`. The tests of regrowth follow a rule that was changed for safety: such a job stops, where two sides could have gone on.

**Test.** `calls_go_through_three_changes` and `and_can_finish_after_a_retry`, in `crates/engine/tests/views/checks.rs`.

**Cost.** 14 and 21 minutes of processor time, outside the suite.
