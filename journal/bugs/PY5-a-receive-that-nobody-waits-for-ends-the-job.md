# PY5, CA7: A receive that nobody waits for ends the job, or stops the next

**State:** mended.

**Found by.** The testing of the Python client.

**How it showed.** A listener's `irecv` was never matched. When its source closed, or a timeout after its group was destroyed, other calls failed. A second job of the same script raised `ResyncNeeded`.

**Cause.** The receive's error counted though no caller had heard it.

**Fix.** Only an error that is handed over is written to [the record of errors](../record-of-errors.md).

**Test.** `python/tests/test_errors.py`, `test_a_receive_that_nobody_waits_for_ends_nothing`.

**Cost.** None.
