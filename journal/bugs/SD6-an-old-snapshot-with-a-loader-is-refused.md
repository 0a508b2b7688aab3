# SD6: An old snapshot with a loader is refused

**State:** mended.

**Found by.** The testing of starts and upgrades, on `f1905124`.

**How it showed.** A named run's snapshot from `7c2265bb` declared a loader and then its generator. It was refused, and `7c2265bb` could no longer open it either.

**Cause.** Loaders had come to be loaded last, which needs notes that such a snapshot lacks.

**Fix.** It is loaded in its own order. A snapshot that a later build has opened still cannot go back to `7c2265bb`.

**Test.** `test_sd6_` in `python/tests/test_snapshot_format.py`.

**Cost.** None.
