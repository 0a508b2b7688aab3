# Z1201: A restarted stage of a pipeline is given a later step's messages

**State:** mended.

**How it showed.** Two ranks passed a value to and fro, and retried on `StepFailed`. One was killed before step 2, and its script was started again. Its step 0 then took the
other's step 2, and both went on with 101 where 2 and 200 are right, with no error.

**Cause.** The fix of [Y7](Y7-a-restarted-script-takes-the-survivors-place.md) refused only collectives. A survivor's receive failed once between the old process's messages and the new one's,
but that error was the `StepFailed` that the loop retries, and the replacement had no error at all.

**Fix.** While a communicator needs a step, nothing is sent and no receive waits (`point_to_point/admission.rs`). That also holds while messages go on after an orderly exit.
The resync discards all earlier messages, so the warnings at the end of a process's streams had nothing left to guard, and are deleted.
To refuse only the replacement's calls would have been enough for right answers, but the survivors would not have been told to resync.

**Test.** `python/tests/test_steps.py`, `test_so_is_a_stage_of_a_pipeline`, and in the engine's `messages.rs` those that call `assert_only_a_step_lets_messages_pass`.

**Cost.** A replacement is sent its state after the resync, and not before.
