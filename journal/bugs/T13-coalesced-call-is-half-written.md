# T13: A coalesced call fails with part of its result written

**State:** mended.

**How it showed.** After `StepFailed` the first tensor of an in-place reduce-scatter was reduced, and a retry gave 5 for 3.

**Cause.** Each tensor was a call of its own, written as it committed.

**Fix.** Each part lands in a copy, and all are written when the last has committed. They stay separate calls, since their types may differ,
and each one's digest says which part of how many it is.

**Test.** `python/tests/test_torch_waits.py`, `test_a_coalesced_call_that_fails_in_its_last_part_writes_nothing`.

**Cost.** A copy of the outputs, for calls of more than one tensor.
