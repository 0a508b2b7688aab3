# FA3: A loop that resyncs until all agree never ends after a regrowth

**State:** mended.

**Found by.** A tester of the first fix of NA1.

**How it showed.** Every rank had the state and gave step 10, and got `StepMismatch` for ever.

**Cause.** The members doubted the copy until their step moved.

**Fix.** A rank doubts it only if no call has succeeded since, or an error has followed.

**Test.** `crates/engine/tests/job/histories.rs`, `they_copy_again_only_if_some_rank_has_had_an_error_in_that_step`.

**Cost.** None.
