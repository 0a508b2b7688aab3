# V6: Committed steps are lost unsaid if their last holder dies in a regrowth

**State:** mended.

**Found by.** The testing of views and messages.

**How it showed.** Two ranks shrank a third away at step 10, and committed up to 49. One was replaced, the job grew whole, and the other died before its broadcast. The job went on from step 10, with no `LeftOut`.

**Cause.** A rank that had been let in counted as having the state.

**Fix.** A process that joins a shrunk communicator's members remembers which of them were there before it (`Handover`, in `engine/views/outlived.rs`). If all of those are replaced it is warned, unless a call of its own has succeeded since, and it gives no lower step than theirs. A call alone would not do, since PyTorch's `recover` makes collectives of its own before any state moves.

**Test.** `crates/engine/tests/job/heard.rs`, `a_rank_that_has_come_back_is_warned_unless_it_has_taken_the_state`. The next test has a replacement in a shrunk job.

**Cost.** A rank that took its state from a file, and has made no call since, is warned needlessly. A program that gives a constant step is judged by its calls alone.
