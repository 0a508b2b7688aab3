# SC8: A side job closes the main one to replacements

**State:** mended.

**Found by.** The testing of the fixes for sweeps. The fix of X9405 caused it.

**How it showed.** A program made a second job while its first was open. A replacement for the first then went to the second's part.

**Cause.** Every later job closed all earlier parts.

**Fix.** The part of the earliest job that is still open, with no error, is marked as kept instead.

**Test.** `python/tests/test_identity_turns.py`, `test_a_job_takes_a_replacement_though_another_was_made_beside_it`. It was not run on the old code, on which the bug's script failed.

**Cost.** Two reads for a process that comes to an earlier part.
