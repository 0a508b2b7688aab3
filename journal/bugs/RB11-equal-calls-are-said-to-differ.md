# RB11: Equal calls are said to differ

**State:** mended.

**Found by.** The testing of the record of errors.

**How it showed.** One rank heard an old error. The next was "rank 1 called X, but rank 0 called X".

**Cause.** Old errors are in a call's digest, and not in its words.

**Fix.** Where the words are equal, the error gives that cause and the remedy.

**Test.** `python/tests/test_message_waits.py`, `test_calls_that_differ_only_by_an_old_error_name_the_remedy`. It was not run on the old code.

**Cost.** None.
