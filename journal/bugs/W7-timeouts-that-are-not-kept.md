# W7: The timeouts of `monitored_barrier` and `new_group` are not kept

**State:** mended.

**How it showed.** With 1 s, both took the default group's timeout.

**Cause.** A barrier that was held back had no deadline yet, and a new group's timeout was applied after its join.

**Fix.** The stream keeps the deadline of a call that it holds back, and abandons the communicator when that passes. The join is given the
group's timeout.

**Test.** `python/tests/test_torch_waits.py`, `test_a_timeout_of_a_calls_own_is_kept`.

**Cost.** A barrier that times out while it is held back raises `Fenced`, and cannot name the missing rank.
