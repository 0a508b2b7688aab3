# Z101: Survivors that close and join again are added to a restarted script's first step

**State:** mended.

**How it showed.** In an attack on the fix of [Y7](Y7-a-restarted-script-takes-the-survivors-place.md). The survivors answered `StepFailed` by `close` and `init`, and retried. The killed rank's script was started again
in the same launch. They got 201 and 2010, where 300 and 3000 are right.

**Cause.** No engine had a count, so the join took all the callers to be at their first call.

**Fix.** A process remembers, for each launch and rank, whether its last collective ended in an error (`communicator/lives.rs`). If so, its next engine in that launch is adrift, and all must give a step.
To ask that of every second `init` would have broken programs that close and join again in good order. A new launch, such as torchft's next quorum, is a new job, and its callers have said so.

*A mistake.* The memory was first kept by launch and rank alone. Tests that run several jobs of one launch in one process, with different keys, then took each other's errors, and one
timed out. It passed 150 times by itself. The key, the store and the port now count too.

**Test.** `python/tests/test_steps.py`, `test_so_is_it_if_the_survivors_close_and_join_again` and the test after it.

**Cost.** A program that joins again after an error, to start from a checkpoint, must give its step too.
