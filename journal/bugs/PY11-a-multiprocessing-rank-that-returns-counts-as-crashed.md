# PY11: A `multiprocessing` rank that returns counts as crashed

**State:** open.

**Found by.** The testing of the Python client and the PyTorch backend, at `7c2265bb`, whose lines are cited. No fix has been tried.

- **Breaks** D223, D224 ("may then exit in any way") and D65. It works on Gloo, and with `spawn`.
- **Trigger:** ranks started by `fork`. A pipeline's first stage returns from its function without destroying its group, and the second can no longer send to the third.
- **Cause:** such a process runs no `atexit`. `_communicator.py:88-89` gives its finalizer only `flush`, so the exit is not orderly.
- **Fix:** run `close`, and before it `torch/_job.py`'s `_leave`, from that finalizer.
- **Elsewhere:** by the code, open collectives (D64), and `forkserver`.

**Test.** `audit/repros/clients/PY11-a-multiprocessing-rank-that-returns-counts-as-crashed.py`.
