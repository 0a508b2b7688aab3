# X2409: Any collective's error passes for the news of a replacement

**State:** mended.

**How it showed.** A rank sent its first message, which was OK, and died before it had arrived. The receiver's collective failed because a third rank had abandoned it. It recovered, and was given the replacement's first message in the place of the lost one.
No error had told it that its sender was another process.

**Cause.** If nothing has come from a process, a collective's error stands for the receive's that would mark its end. Any error did, whatever its cause.

**Fix.** Only one that names that rank's exit or restart does.

**Test.** `crates/engine/tests/job/messages.rs`, `a_call_that_failed_for_another_cause_is_no_warning_of_a_replacement`.

**Cost.** When several ranks are lost at once, the first receive from each that was not named fails once, as it already did if something had come from it.

**Tried by another.** The random callers of `message_fuzz.rs` now make collectives too, and check that an error comes between a message that was lost with its sender and a replacement's first. That held in 5,500 seeds. One error does for all the processes that come and go during a recovery.
