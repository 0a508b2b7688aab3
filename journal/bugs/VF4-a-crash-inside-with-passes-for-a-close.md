# VF4: A crash inside `with` passes for an orderly end

**State:** open.

**Found by.** The testing of the last fixes, on `4745b510`. The fix of OF7 caused it, and `7c2265bb` says BLOCKED.

**How it showed.** A worker raised inside `with graywire.init()`, while its master waited in a receive from anyone. `status` called the worker closed and the job HEALTHY, and nothing paged before the deadline.

**Cause.** `with` closes in good order after an exception too, and a receive from anyone needs no rank in particular.

**Fix.** None was tried. OF7's fix stays, since without it every job pages whose first rank saves for 5 minutes after the others have closed.

**Test.** `test_known_issue_a_crash_inside_with_is_no_orderly_end` in `python/tests/test_status.py` is expected to fail.

**Cost.** None.
