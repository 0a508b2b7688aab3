# V8: A communicator that has ended for good comes back (other)

**State:** mended.

**Found by.** The testing of outcomes, shrinks and messages, at 7c2265bb.

**How it showed.** After two shrinks and regrowths, the first small communicator's `resync` succeeded, and shrank the job.

**Cause.** Only the present view was asked whether it had ended.

**Fix.** That is remembered before each new view.

**Test.** `crates/engine/tests/job/impasses.rs`, `a_communicator_that_has_ended_stays_so_through_later_views`.

**Cost.** None.
