# NB8: A reconfigure forgets `set_timeout`

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** A call outlasted the timeout that had been set.

**Cause.** Only the old members' group had it.

**Fix.** The reconfigurable group keeps it.

**Test.** `python/tests/test_left_groups.py`.

**Cost.** None.
