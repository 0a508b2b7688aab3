# PY8: A chain of callbacks leaks two threads a call

**State:** open.

**Found by.** The testing of the Python client and the PyTorch backend, at `7c2265bb`, whose lines are cited. No fix has been tried.

- **Breaks** D63.
- **Trigger:** each all-reduce's callback starts the next and returns. 300 calls left 600 threads. With `--crash`, which allows 2 GB more of address space, the 17th raised "can't start new thread".
- **Cause:** `torch/_completer.py:178-181` makes a lane for each depth, and ends none.
- **Fix:** reuse the shallowest idle lane, or end idle ones.

**Test.** `audit/repros/clients/PY8-a-chain-of-callbacks-leaks-threads.py`.
