# FE10: A link to a folder that is yet to be made is refused

**State:** mended.

**Found by.** A tester, at 9fee6ddf.

**How it showed.** `MemoryTrainer` raised `FileExistsError` at its start if `latest` linked to such a folder.

**Cause.** The note's folder was made by its unresolved path.

**Fix.** The path is resolved first, as `Writer` does.

**Test.** `test_fe10_` in `python/tests/test_saved_states.py`.

**Cost.** None.
