# CA10: A look shortens a receive's timeout

**State:** open.

**Found by.** The testing of the Python client and the PyTorch backend, at `7c2265bb`, whose lines are cited. No fix has been tried.

- **Breaks** pytorch.md's "`is_completed()` only looks" and "As on Gloo"; D65. The same page says that the timeout runs from when it is first "asked about", but not that `wait(timeout)` is then ignored.
- **Trigger:** `if not work.is_completed(): work.wait(30 s)` on an `irecv` times out after the group's 3 s. Without the look, and on Gloo, it gets its message.
- **Cause:** `torch/_message.py:37` sets the group's deadline, and the `limit` at line 32 can only shorten it.
- **Fix:** let an explicit `wait(timeout)` replace a deadline that a look began.

**Test.** `audit/repros/clients/CA10-a-look-shortens-a-receives-timeout.py`.
