# XS5: `graywire.run` cannot start under conda's Python

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** `AttributeError: module 'os' has no attribute 'memfd_create'`.

**Cause.** That Python is built against glibc 2.17.

**Fix.** The launcher calls the C library's function.

**Test.** `python/tests/test_run_forks.py`, whose launcher has that function removed.

**Cost.** None.
