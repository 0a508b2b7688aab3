# PT2: A late rank aborts at its exit

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** 22 of 360 late ranks died of `SIGABRT`.

**Cause.** The thread that logs the stacks runs Python from Rust, and nothing waited for it. The interpreter's exit ended it in Rust's frames.

**Fix.** `close` waits for those threads, for 5 s at most.

**Test.** `python/tests/test_left_groups.py`.

**Cost.** None.
