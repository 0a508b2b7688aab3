# CB3: A blocked callback holds the exit for a join timeout

**State:** mended.

**Found by.** The testing of the fixes for the clients' exits, which caused it.

**How it showed.** A program caught its error, and exited or destroyed its group. A callback was waiting for it, so that took 30 minutes, where it had taken 1 s.

**Cause.** PY7's fix could not tell that callback from one that is working.

**Fix.** The wait also ends once no callback has woken for 10 s. Nothing says what a thread waits for, so this is a timer.

**Test.** `python/tests/test_exits.py`, `test_a_callback_that_waits_for_the_program_does_not_hold_its_exit`.

**Cost.** A callback that sleeps for longer than that at the exit is lost. One that polls is waited for in full.
