# X9202: An interrupted `acknowledge` loses its list and lifts the fence

**State:** mended.

**Found by.** An independent tester of the core's promises, with real processes and aimed signals.

**How it showed.** A rank was fenced in a call that had committed, and recovered. A signal handler raised within `acknowledge`. The rank called it again, got an empty list, and repeated the call, so a sum mixed two steps.

**Cause.** The engine hands over the list and lowers the fence in one step. A signal that came meanwhile raised on the return to Python, and nothing put either back.

**Fix.** Python reads the list first, and gives it back to the engine if any exception leaves `acknowledge` (`undo_if_raises`). The rank is then fenced as before, and need not recover again.

**Test.** `python/tests/test_signals.py`, `test_an_acknowledge_that_is_interrupted_at_any_point_loses_no_call`.

**Cost.** One more turn of the engine in `acknowledge`.
