# X4: A test reads PyTorch's flight recorder too soon

**State:** mended. It was the test's fault.

**How it showed.** `test_the_flight_recorder_tells_a_call_that_hangs_from_one_that_ended` found a broadcast still "scheduled" just after its future had completed: once in CI, and in 4 of 72 runs with 24 at once on eight cores.

**Cause.** PyTorch's recorder marks a call as completed in a callback on its future. A future wakes its waiters first, and runs its callbacks afterwards, so the test's thread could look in between.

**Fix.** The test waits for the record to change, and then asserts what it did before.

**Test.** The same one, in `python/tests/test_torch_extras.py`. It passed 144 of 144 runs under that load.

**Cost.** None.
