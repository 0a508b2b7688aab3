# NB6: `recover` raises for ever if FSDP2 roots share a context

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** It raised PyTorch's error that another root owns the reduction.

**Cause.** The roots were reset in the order of a set.

**Fix.** The root whose reduction is open goes first.

**Test.** `python/tests/test_half_steps.py`.

**Cost.** None.
