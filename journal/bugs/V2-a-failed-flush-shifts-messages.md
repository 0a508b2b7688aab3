# V2: A flush that fails shifts every later message

**State:** mended.

**Found by.** The testing of views and messages.

**How it showed.** A pipeline's step sent and flushed. The receiver was paused past the deadline, `flush` raised, and the step was repeated. The receiver got steps 5, 5, 6, 7 and 8 as steps 5 to 9, with no error.

**Cause.** The driver made that error, and only the engine counted errors.

**Fix.** It is written to [the record of errors](../record-of-errors.md). So are an interrupted flush and a refused `acknowledge`.

**Test.** `python/tests/test_errors.py`, `test_a_flush_that_fails_calls_for_a_step`.

**Cost.** A program that goes on after such an error must resync.
