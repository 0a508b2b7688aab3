# PV1: On Python 3.13, `train` refuses steps that reach a bounded `lru_cache`

**State:** open.

**Found by.** `scripts/test-versions newest:3.13`, with Python 3.13.0 and the wheel of `e4acaa3e`.

**How it shows.** 48 tests of `train` were refused before their first step, since one of pytest's caches holds "a _lru_list_elem, whose state cannot be seen". No result was wrong. Whether `7b8df9d9` does the same is not known.
In two more, a snapshot that Python 3.11 had stored was kept but not loaded, since `step (code)` differs. The error names the remedy, `ignore`.

**Cause.** Not traced. The walk probably meets the cache's links as objects in this version.

**Test.** `test_train_internals.py` and `test_train_recipes.py`, on Python 3.13.
