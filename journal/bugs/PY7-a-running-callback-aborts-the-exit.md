# PY7: A running callback aborts the exit

**State:** open.

**Found by.** The testing of the Python client and the PyTorch backend, at `7c2265bb`, whose lines are cited. No fix has been tried.

- **Breaks** D63 and D64. Gloo waits, and exits with 0.
- **Trigger:** the script ends while a future's callback has 4 s of work to do. The rank gets SIGABRT, and the callback's save is lost.
- **Cause:** `torch/_completer.py:47` gives up on a thread after 1 s.
- **Fix:** wait for callbacks for the group's timeout, as `recover` does.

**Test.** `audit/repros/clients/PY7-a-running-callback-aborts-the-exit.py`.
