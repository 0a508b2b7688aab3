# CK2: A collective that raised `TimedOut` leaves its rank unfenced

**State:** mended.

**Found by.** The outside check, in 1 run of 6 with subgroups on etcd. The cause was traced by reading.

**How it showed.** A blocking collective's recovery timed out just as a replacement's join committed. The next call raised `ResyncNeeded`, where the documents promise `Fenced`. No sum was wrong.

**Cause.** The call was counted and then refused for want of a step, and only calls that had succeeded or failed were put on the fence's list.

**Fix.** Such a call is listed as one that did not commit.

**Test.** `crates/graywire/tests/errors.rs`, `a_call_that_was_refused_for_want_of_a_step_may_fence_its_caller_too`.

**Cost.** None.
