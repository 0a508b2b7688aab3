# PY4: `new_group` leaves a join behind, which ends the job

**State:** mended.

**Found by.** The testing of the Python client.

**How it showed.** A rank outside the new group closed in good order. One join timeout later, the group's calls failed.

**Cause.** `new_group` keeps joining the unused groups while it waits. One such join timed out, and that counted as the caller's error.

**Fix.** Nobody hears it, so it no longer counts. Those joins also have no timeout, since a withdrawal would fail the messages of the members that are left.

**Test.** `python/tests/test_errors.py`, `test_the_joins_that_new_group_leaves_behind_end_nothing`.

**Cost.** None.
