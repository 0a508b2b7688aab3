# X9204: A refused receive hides its message for good, if the job then shrinks

**State:** mended.

**Found by.** An independent tester of messages, with real processes.

**How it showed.** A receive failed with its communicator while its message was on the way. The message arrived whole, and the job shrank. The next receive on the old communicator waited for a recovery that could not come.

**Cause.** A refused receive marks its stream, so that one which was posted behind it does not take its message. Only a join of that communicator took the mark away.

**Fix.** The end of a shrink takes it away too, whatever its result, in every communicator that the job has been. So does a recovery that is answered with `LeftOut`. The caller has then dealt with the failure, as it has when it recovers.

**Test.** `crates/engine/tests/job/messages.rs`, `a_refused_receives_message_can_be_received_after_a_shrink`.

**Cost.** None.
