# V5: The first message or subgroup after a shrink fails

**State:** mended.

**Found by.** The testing of views and messages.

**How it showed.** A program of one communicator lost a rank, shrank, and made 100 good steps. Its first send then raised `StepFailed`.

**Cause.** An error that needs no step is remembered until the next join, and a shrink did not count as one.

**Fix.** It does. So does a later collective that succeeds.

**Test.** `crates/engine/tests/job/heard.rs`, `a_shrink_answers_the_error_before_it`.

**Cost.** None.
