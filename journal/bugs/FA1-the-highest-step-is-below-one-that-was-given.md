# FA1: After a regrowth, `.highest` is below a step that was given

**State:** mended.

**Found by.** A tester of the first fix of NA1.

**How it showed.** A rank gave 11 and was told "from 10 to 10", so its step was undone. With two restarts, 50 steps were.

**Cause.** Only the ranks that had worked apart counted for the highest step, and they kept that mark while their step stood.

**Fix.** The mark only breaks a tie.

**Test.** `crates/engine/tests/job/histories.rs`, `ranks_that_were_apart_copy_one_state_whatever_their_steps`.

**Cost.** None.
