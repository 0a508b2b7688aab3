# Y6: With `TMPDIR=` a job does not start

**State:** mended.

**How it showed.** "cannot make an empty path absolute".

**Cause.** An empty value was not taken as unset, and the store needed a directory.

**Fix.** It is taken as unset, and the store needs none. An error about that directory names it.

**Test.** `python/tests/test_starts.py`, `test_any_temporary_directory_will_do`.
