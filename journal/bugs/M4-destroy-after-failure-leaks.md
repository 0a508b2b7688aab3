# M4: A process group that is destroyed after a failed call is never freed

**State:** mended.

**How it showed.** Each round kept the caller's model, six descriptors and 1 TiB of addresses, and the 126th start died.

**Cause.** `Communicator.failure` kept the exception that was raised. Its traceback held the frames, and those PyTorch's C++ group, through
which the collector cannot see.

**Fix.** `failure` is native state, of which each read makes a fresh exception. A call whose copy failed keeps its error without a
traceback, and raises a copy.

**Test.** `python/tests/test_torch_waits.py`, `test_a_group_that_is_destroyed_after_a_failure_holds_nothing_of_its_callers`.

**Cost.** None.
