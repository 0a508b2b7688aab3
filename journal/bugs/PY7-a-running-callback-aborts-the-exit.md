# PY7: A running callback aborts the exit

**State:** mended.

**Found by.** The testing of the Python clients.

**How it showed.** The script ended while a future's callback had 4 s of work left. The rank got SIGABRT, and the callback's save was lost.

**Cause.** Each thread was given 1 s to end.

**Fix.** `destroy_process_group` and the exit wait for callbacks for the join timeout. `abort` leaves them to the exit. After an uncaught exception the exit still gives them only 1 s, since they may be waiting for the code that raised.

**Test.** `python/tests/test_exits.py`, `test_a_running_callback_is_waited_for`.

**Cost.** A callback that never returns holds the exit for 10 s, or for a join timeout if it keeps waking (CB3).
