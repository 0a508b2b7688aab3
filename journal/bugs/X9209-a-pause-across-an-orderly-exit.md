# X9209: A rank that is paused as another closes in good order has its other messages refused

**State:** mended.

**Found by.** An independent tester of messages, with real processes.

**How it showed.** One rank of four closed, and another was paused for 1.2 s just after. On waking, its sends and receives with the living ranks raised `StepFailed`, in 4 jobs of 20.

**Cause.** It took the epoch's close from a peer before the store had shown it the exit. The close did not say that the exit had been orderly, so the communicator had failed like any other.

**Fix.** A close says whether its writer knew of nothing but orderly exits. A member that has yet to read of the exit that it names takes it from there.

**Test.** `crates/engine/tests/job/messages.rs`, `nor_does_it_fail_others_where_the_close_comes_first`.

**Cost.** The log's entry for a close has one more byte.
