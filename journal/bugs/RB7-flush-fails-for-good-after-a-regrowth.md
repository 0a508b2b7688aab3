# RB7, VB1: `flush` fails for good after a regrowth

**State:** mended.

**Found by.** The testing of the record of errors.

**How it showed.** A message was lost with its receiver, in a shrunk job or a subgroup that was then dropped. Ten flushes of ten failed, each after a resync.

**Cause.** Only a resync of its own communicator gave the message up.

**Fix.** The job's resync gives up those whose receiver has ended. The first fix also gave up every overdue one, so with `retry_in_place` a `close` confirmed a message that a live rank still expected (VB1). Those now stay where the subgroup goes on.

**Test.** `crates/engine/tests/job/refusals.rs`, `the_jobs_resync_gives_up_messages_that_were_lost_elsewhere` and `a_message_that_is_only_overdue_is_still_owed_where_the_subgroup_goes_on`.

**Cost.** None.
