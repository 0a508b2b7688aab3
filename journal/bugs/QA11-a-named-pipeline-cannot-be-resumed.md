# QA11: A named pipeline cannot be resumed

**State:** mended.

**Found by.** The testing of the fix for J2.

**How it showed.** Under torchrun, `a.py && b.py` was killed in `b.py`. Every restart was refused, as having the name of another run.

**Cause.** The first program's folders were erased at its exit, so the second took itself for a first call.

**Fix.** They stay until the second has seen them, by [the fix for QA2](Q5-a-named-run-is-trained-twice.md).

**Test.** `python/tests/test_snapshot_calls.py`, `test_under_torchrun_one_ranks_good_exit_does_not_erase_a_named_run`, which shows the cause. The pipeline itself was run once, and has no test.

**Cost.** None.
