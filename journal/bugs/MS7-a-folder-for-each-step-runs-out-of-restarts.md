# MS7: A folder for each step never begins the count of restarts again

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** With `--max-restarts 2` and a new folder for each save, the run ended at the third killed rank, ten saves after the second.

**Cause.** Only saves to the folder that had been loaded counted as progress.

**Fix.** A save to a new folder counts too, if its path differs from a loaded one's only in its numbers. Any new folder would not do: a script that loads a teacher, saves under the date and fails would restart for ever.

**Test.** `test_ms7_` in `python/tests/test_run_progress.py`.

**Cost.** Folders that are named in another way, as by a hash, still do not count.
