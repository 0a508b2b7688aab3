# MS11: A save waits for a lease for ever

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** With two hosts and no spare, one launcher was paused and its host then lost. The other's rank waited in its save, and its launcher never exited.

**Cause.** `Writer` always waited for the lease, while the launcher believed that these ranks need none.

**Fix.** The launcher puts that belief in the lease, and `Writer` waits only if it is needed.

**Test.** `test_ms11_` in `python/tests/test_run_last_copies.py`, and in `python/tests/test_run_rescues.py`.

**Cost.** None.
