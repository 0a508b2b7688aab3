# FE9: `state_of` gives every rank the first rank's shard

**State:** mended.

**Found by.** A tester, at 9fee6ddf.

**How it showed.** A sharded average of the weights, given as a named value, came back with the first rank's shard on every rank.

**Cause.** Named values are pickled by the first rank.

**Fix.** `state_of` refuses a sharded tensor in a named value's tables, lists and tuples, on every rank.

**Test.** `test_fe9_` in `python/tests/test_saved_states.py`.

**Cost.** The caller must gather it. A tensor inside an object of another class is not seen.
