# BR12: A standalone launcher's store listens on every address

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** Another machine read and wrote PyTorch's store of a `--standalone` run.

**Cause.** `TCPStore` ignores its address when it binds.

**Fix.** If the ranks meet on the loopback, the launcher binds the socket itself.

**Test.** `python/tests/test_run_forks.py`, `test_a_lone_launchers_store_listens_only_on_the_loopback`.

**Cost.** None.
