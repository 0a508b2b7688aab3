# QA9: A spare disowns a second call's snapshot

**State:** mended.

**Found by.** The testing of the fix for J1.

**How it showed.** A global had the host's name, for log lines. One drain sent the script's second call back to step 0.

**Cause.** All of a later call's label had to match, on every rank.

**Fix.** A rank on a new host compares only what `build` made, unless all ranks have moved.

**Test.** `python/tests/test_snapshot_calls.py`, `test_a_spares_own_values_do_not_disown_a_snapshot`.

**Cost.** One more collective after a restart.
