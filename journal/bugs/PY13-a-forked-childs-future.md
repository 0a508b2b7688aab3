# PY13: A forked child's future never ends

**State:** mended.

**Found by.** The testing of the Python client and the PyTorch backend.

**How it showed.** A child made an asynchronous call, and still waited for its future after five deadlines.

**Cause.** The future was queued in an inherited lane, which has no thread.

**Fix.** A child drops its lanes.

**Test.** `test_a_forked_childs_future_fails`.

**Cost.** None.
