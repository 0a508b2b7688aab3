# PT3: Subgroups outlive `_reconfigure`, and break `new_group` and `recover`

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** Every later `recover` raised "it was closed".

**Cause.** A group marked only itself as closed, though its subgroups had lost their engine.

**Fix.** It closes them all, and stops their threads.

**Test.** `python/tests/test_left_groups.py`.

**Cost.** None.
