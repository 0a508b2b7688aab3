# TC12: A finished trial's hosts displace the living run

**State:** mended.

**Found by.** The testing of the mended `train`.

**How it showed.** Hosts came late with the records of a sweep's finished trial, while the next was training. The fix of QA4 would end the job for them.

**Cause.** Their step was further, though of another call.

**Fix.** A launcher reports no step of a call that has returned.

**Test.** `test_tc12_` in `test_snapshot_calls.py`, which was not run on the old code. The tester's script held in the one run before this fix, and was not run after it.

**Cost.** None.
