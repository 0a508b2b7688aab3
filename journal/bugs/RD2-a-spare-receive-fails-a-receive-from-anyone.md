# RD2: A spare receive fails later receives from anyone

**State:** mended.

**Found by.** The check of clients' records.

**How it showed.** Nobody waited for a receive from rank 1, which closed. Receives from anyone with that tag then raised `StepFailed`.

**Cause.** They might have taken the message of the receive that had failed unheard.

**Fix.** One that has failed because its own sender had exited has no such message, and does not stop them.

**Test.** `python/tests/test_errors.py`, `test_nor_does_it_stop_the_receives_from_anyone_once_its_sender_has_closed`.

**Cost.** None.
