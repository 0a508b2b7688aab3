# SC13: One rank's bad setting fails the others' start

**State:** mended.

**Found by.** The testing of the fixes for sweeps. The fix of ST7 caused it.

**How it showed.** A rank named a NIC that it lacked, and fell back on another. The other rank's sound `init` failed as too late.

**Cause.** Every failed start was counted.

**Fix.** One that is refused for its settings is not.

**Test.** `python/tests/test_identity_turns.py`, `test_a_rank_that_falls_back_on_other_settings_has_missed_no_start`. It was not run on the old code, on which the bug's script failed.

**Cost.** None.
